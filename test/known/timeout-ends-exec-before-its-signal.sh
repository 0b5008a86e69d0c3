#!/bin/bash
# `timeout` signals its child and then its group. The second signal can end `stet exec` before it has passed on the first.
# This shows on a busy machine. CONTROL=1 has it signal only once.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"
up --port 0 --workers 1
stet run --name a -- sleep infinity >/dev/null || broken "cannot run an actor"
for _ in {1..5}; do
  for _ in {1..20}; do
    # shellcheck disable=SC2016 # The actor's shell expands it.
    timeout ${CONTROL:+--foreground} 1.5 "$STET" exec a -- sh -c 'trap "echo >>got; exit" TERM; echo >>began; sleep 100 & wait'
  done &
done
wait
sleep 2
began=$(stet exec a -- cat began | wc -l) got=$(stet exec a -- cat got | wc -l)
((got >= began)) || wrong "$((began - got)) of $began commands never got the signal"
right "all $began commands got the signal"
