#!/bin/bash
# A worker is killed while its read of an output waits for the lock that an actor's splice(2) holds on that pipe.
# The process cannot end until the fence freezes that actor, and so its neighbours fail over although it is started again at once.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 2
stet run --name neighbour --node worker-1 -- sleep infinity >/dev/null || broken "run"
stet run --name a --node worker-1 -- python3 -c '
import os, socket, threading, time
near, far = socket.socketpair()
def feed():
    while True:
        far.send(b"line\n" * 12000)
        time.sleep(2)
threading.Thread(target=feed).start()
while True:
    os.splice(near.fileno(), 1, 65536)' >/dev/null || broken "run"
stet checkpoint neighbour >/dev/null || broken "checkpoint"
sleep 6 # The first grant of a lease is a long one.

while read -r pid; do
  grep -qsaP '^stet\x00worker\x00--config' "/proc/$pid/cmdline" && worker=$pid
done <"$(jq -r .cgroup.Unified "$STET_DIR/local.json")/worker-1/cgroup.procs"
for ((end = SECONDS + 60; ; )); do
  grep -qsE "pipe_read|splice" /proc/"${worker:?}"/task/*/wchan && break
  ((SECONDS < end)) || right "no read of the worker's has waited for the splice"
done
kill -KILL "$worker"
sleep 10
within 60 runs neighbour || broken "the neighbour does not run"
[[ $(field neighbour epoch) == 1 ]] || wrong "the neighbour has failed over"
right "the neighbour ran on"
