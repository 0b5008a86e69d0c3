#!/bin/bash
# Tries, on a new local cluster, some promises that no record of the checker shows. It needs root, python3, curl and jq.
#
# usage: directed.sh STET
# shellcheck disable=SC2317 # The loop at the end calls the functions.
set -uo pipefail
binary=$(realpath "$1") work=$(mktemp -d) status=0
unset STET_CONFIG STET_API_KEY STET_API_URL STET_CA
export STET_DIR=$work/cluster
stet() { "$binary" "$@"; }
quiet() { stet "$@" >/dev/null; }
field() { stet inspect "$1" -o json | jq -r ".$2"; }
await() { quiet exec "$1" -- sh -c "until [ -e $2 ]; do sleep 0.1; done"; }
trap 'quiet down --no-save; rm -rf "$work"' EXIT

# A fork finds its parent's connection ended and MADV_WIPEONFORK memory empty, and has a boot id of its own. The parent keeps all three.
fork_stands_alone() {
  quiet run --name parent --port 8000 -- python3 -c '
import mmap, os, socket, time
boot = lambda: open("/proc/sys/kernel/random/boot_id").read()
first, secret, listener = boot(), mmap.mmap(-1, 4096, mmap.MAP_PRIVATE), socket.create_server(("", 8000))
secret.madvise(18), secret.write(b"x"), open("listening", "w")
c = listener.accept()[0]
c.recv(9999), open("connected", "w")
while not os.path.exists("go"):
    time.sleep(0.1)
try:
    c.sendall(b"HTTP/1.0 200 OK\r\n\r\n" + (b"parent" if boot() == first else b"fork")), c.close()
    sent = True
except OSError:
    sent = False
print(sent, secret[0] != 0, boot() == first, flush=True), open("done", "w"), time.sleep(9999)' && await parent listening || return
  curl -sS --noproxy '*' --max-time 180 "$(field parent 'urls["8000"]')" >"$work/reply" &
  await parent connected && quiet fork parent child || return
  for actor in child parent; do quiet exec "$actor" -- touch go && await "$actor" 'done' || return; done
  wait $! && [[ $(<"$work/reply") == parent && $(stet logs child) == "False False False" && $(stet logs parent) == "True True True" ]]
}

logs_say_what_they_skip() {
  quiet run --name loud -- sh -c 'seq 3500000; touch done; exec sleep infinity' && await loud 'done' && quiet move loud || return
  stet logs loud >"$work/log" 2>"$work/said" && grep -q '[0-9]' "$work/said" && [[ $(tail -1 "$work/log") == 3500000 ]]
}

a_rollback_can_be_undone() {
  local before after
  quiet run --name wavering --interval 100ms -- sh -c 'while sleep 0.05; do date +%N >now; done' || return
  quiet checkpoint wavering --label early && quiet exec wavering -- touch late || return
  before=$(stet checkpoint wavering -o json | jq .generation)
  quiet rollback wavering early && quiet exec wavering -- test ! -e late && sleep 15 || return
  after=$(stet rollback wavering "$before" -o json | jq .generation)
  ((after > before)) && quiet exec wavering -- test -e late
}

a_cordon_outlasts_restarts() {
  quiet run --name evicted --node worker-1 -- sleep infinity && quiet node drain worker-1 || return
  for node in controller-{1,2,3} worker-1; do quiet fault kill "$node" || return; done
  for node in controller-{1,2,3} worker-1; do quiet fault start "$node" || return; done
  quiet checkpoint evicted || return
  ! quiet move evicted --to worker-1 && ! quiet run --name refused --node worker-1 -- sleep infinity || return
  quiet node uncordon worker-1 && quiet move evicted --to worker-1
}

# A copy of the binary in which one instruction set has another name stands for a host with another processor.
a_worker_must_fit_the_processor() {
  local worker
  LC_ALL=C sed 's/lahf_lm/lahf_xx/g' "$binary" >"$work/odd-stet" && chmod +x "$work/odd-stet" || return
  quiet run --name particular --node worker-1 -- sleep infinity && quiet exec particular -- touch note && quiet checkpoint particular || return
  for worker in $(stet node ls -o json | jq -r '.[] | select(.role == "worker" and .name != "worker-1") | .name'); do
    quiet node drain "$worker" && quiet fault kill "$worker" && "$work/odd-stet" fault start "$worker" >/dev/null && quiet node uncordon "$worker" || return
  done
  ! quiet move particular --to worker-2 2>"$work/said" && grep -q lahf_lm "$work/said" && quiet fault kill worker-1 || return
  for _ in {1..600}; do if [[ $(field particular reason) == *lahf_lm* ]]; then break; fi; sleep 0.1; done
  [[ $(field particular reason) == *lahf_lm* ]] && quiet fault start worker-1 && quiet exec particular -- test -e note && [[ $(field particular node) == worker-1 ]]
}

a_removal_frees_the_store() {
  local id
  quiet run --name brief -- sh -c 'head -c 9M /dev/urandom >data; touch done; exec sleep infinity' && await brief 'done' && quiet checkpoint brief || return
  id=$(field brief id)
  keys() (
    eval "$(stet s3-env)"
    curl -fsS --noproxy '*' --cacert "$STET_DIR/ca.pem" --aws-sigv4 aws:amz:any:s3 -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
      --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "$AWS_ENDPOINT_URL/stet?list-type=2&prefix=data%2F$id"
  )
  [[ $(keys) == *'<Key>'* ]] && quiet rm brief && [[ $(keys) == *'<KeyCount>0<'* ]]
}

# An O_PATH descriptor of an eventfd cannot be saved. This one stops the cluster.
down_names_what_it_cannot_save() {
  quiet run --name odd -- python3 -c '
import os, time
os.open(f"/proc/self/fd/{os.eventfd(0)}", os.O_PATH), open("done", "w"), time.sleep(9999)' && await odd 'done' || return
  ! quiet checkpoint odd 2>"$work/said" && grep -q "without a path" "$work/said" && [[ $(field odd state) == running ]] || return
  ! quiet down 2>"$work/said" && grep -q odd "$work/said"
}

quiet up --port 0 || exit
for promise in fork_stands_alone logs_say_what_they_skip a_rollback_can_be_undone a_cordon_outlasts_restarts a_removal_frees_the_store \
  a_worker_must_fit_the_processor down_names_what_it_cannot_save; do
  if $promise; then echo "kept      $promise"; else echo "BROKEN    $promise" && status=1; fi
done
exit $status
