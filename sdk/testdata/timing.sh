#!/bin/bash
# Prints how many milliseconds each call takes through the command line or curl, and checks its answer.
set -euo pipefail
cd "$1"
way=$2

timed() {
  local began=${EPOCHREALTIME/[.,]/}
  "${way}_$2" "${@:3}" >out
  echo "$1 $((${EPOCHREALTIME/[.,]/} - began))e-3"
}

cli_create() { stet run --name a --label k=v -- sleep infinity; }
cli_write() { stet cp "$1" a:f; }
cli_read() { stet cp a:f got; }
cli_inspect() { stet inspect a; }
cli_publish() { stet publish a "$1"; }
cli_list() { stet ls --label k=v; }
cli_command() { stet exec a -- sh -c "$1"; }
cli_output() { cat out; }
cli_pause() { stet suspend a; }
cli_resume() { stet resume a; }
cli_fork() { stet fork a b; }
cli_kill() { stet rm b; }
cli_verb() { stet "$@"; }

back_up() {
  timed "export$1" verb export a export
  timed "import$1" verb import b export
  stet inspect b >out
  grep -q running out
  stet rm b >out
}

api() { curl -sS --fail --cacert "$STET_CA" -H "Authorization: Bearer $STET_API_KEY" "${STET_API_URL%%,*}/stet.v1.$1" "${@:2}"; }
call() { api "StetService/$1" --json "{$2, \"requestId\": \"$$-$RANDOM\"}"; }
curl_create() { call Run '"spec": {"name": "a", "args": ["sleep", "infinity"], "labels": {"k": "v"}}'; }
curl_write() { api 'FileService/Content?name=a&path=f' -T "$1"; }
curl_read() { api 'FileService/Content?name=a&path=f' -o got; }
curl_inspect() { call Inspect '"name": "a"'; }
curl_publish() { call Update "\"name\": \"a\", \"publish\": [$1]"; }
curl_list() { call List '"labels": {"k": "v"}'; }
curl_command() {
  local request="{\"name\": \"a\", \"args\": [\"sh\", \"-c\", \"$1\"]}" length
  printf -v length '\\x%02x' "${#request}"
  printf '\0\0\0\0%b%s' "$length" "$request" | api CommandService/RunCommand -H 'Content-Type: application/connect+json' --data-binary @-
}
curl_output() { LC_ALL=C grep -ao '"stdout": *"[^"]*' out | cut -d'"' -f4 | base64 -d; }
curl_pause() { call Suspend '"name": "a"'; }
curl_resume() { call Resume '"name": "a"'; }
curl_fork() { call Fork '"name": "a", "newName": "b"'; }
curl_kill() { call Remove '"name": "b"'; }

timed create create
for size in 1KB{,,,,,,,,} 200MB; do
  rm -f got
  timed "write-$size" write "$size"
  timed "read-$size" read
  cmp got "$size"
done
[[ $way == curl ]] || back_up -200MB
stet exec a -- rm f
for port in {8000..8008}; do
  timed publish publish "$port"
  grep -q "$port" out
  timed list-labelled list
  grep -q running out
  timed inspect inspect
  grep -q running out
  timed command command "echo hi"
  [[ $("${way}_output") == hi ]]
done
timed output-100MB command "yes 123456789 | head -c 100000000"
"${way}_output" | cmp - <(yes 123456789 | head -c 100000000)
stet checkpoint a >out
timed pause pause
grep -q suspended out
timed resume resume
grep -q running out
timed fork fork
grep -q running out
timed kill kill
if [[ $way == cli ]]; then
  back_up ""
  timed update verb update a --memory 2GiB
  timed restart verb restart a
  stet inspect a >out
  grep -q running out
  stet rm a >out
  timed template verb fork --template template a
  last=$(stet feed -o json | wc -l)
  timed feed verb feed -o json --after $((last - 1))
  grep -q cursor out
fi
stet rm a >out
[[ -z $(stet ls -q) ]]
