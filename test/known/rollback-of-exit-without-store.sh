#!/bin/bash
# A program exits on a worker that alone cannot reach the store, and its user rolls it back to a label.
# Owed: it is stopped all the same, and runs again elsewhere. This fails only now and then.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0
stet run --name a --node worker-1 -- sh -c 'while [ ! -e stop ]; do sleep 0.2; done' >/dev/null || broken "run"
stet checkpoint a --label start >/dev/null || broken "checkpoint"
stet fault isolate worker-1 --from store >/dev/null
stet exec a -- touch stop
sleep 3
said=$(timeout 170 "$STET" rollback a start 2>&1)
within 40 runs_after a 1 && right "it runs again on $(field a node)"
wrong "the rollback said '$said', and a is $(field a state) in epoch $(field a epoch)"
