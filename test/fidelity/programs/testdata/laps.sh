# shellcheck shell=bash
# Every main.sh sources this file. A program works in laps, each of which checks its own
# results, and prints "lap N" after each. When /app/stop appears it makes its last checks.
# Any exit code but 0 is a failure.
set -Eeuo pipefail
exec 2>&1 9>&1 # press.py writes to 9, since a function's redirection may have taken 1.
trap 'echo "FAIL line $LINENO: $BASH_COMMAND"' ERR
export HOME=/root PATH=$PATH:/usr/sbin:/usr/local/go/bin LC_ALL=C.UTF-8

# laps COMMAND runs it once a lap, with the lap's number in $lap.
laps() {
  lap=0
  while [[ ! -e /app/stop ]]; do
    lap=$((lap + 1))
    "$@"
    echo "lap $lap"
  done
}

# same GOT WANT
same() { [[ $1 == "$2" ]] || { echo "got '$1', want '$2'" && false; }; }

# await COMMAND tries it for up to two minutes of the actor's own time.
await() {
  for _ in {1..1200}; do
    "$@" >/dev/null 2>&1 && return
    sleep 0.1
  done
  "$@"
}
