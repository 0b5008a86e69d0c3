#!/bin/bash
# Owed (cli.md, up --stores): "`stet node rm` takes a node out of the store", and `up` brings back what `down` has saved.
# Trigger: on a local cluster of four stores, `node rm store-4`, `down` and `up`.
# Got: `up` waits two minutes for the node that has left, fails, and stops all nodes again. `--stores 3` is refused.
# Cause: local.Up starts and awaits every store up to the remembered number (unready in up.go). CONTROL=1 removes no node.
source "$(dirname "$0")/../lib.sh"
up --port 0 --workers 1 --stores 4
stet run --name a -- sleep infinity >/dev/null && stet exec a -- sh -c 'echo work > note' || broken "run"
[[ -n ${CONTROL:-} ]] || timeout 60 "$STET" node rm store-4 >/dev/null || broken "node rm"
stet down >/dev/null || broken "down"
error=$(timeout 150 "$STET" up 2>&1) || wrong "$(head -1 <<<"$error"); then, with --stores 3: $(timeout 10 "$STET" up --stores 3 2>&1)"
[[ $(stet exec a -- cat note) == work ]] || wrong "a has lost its work"
right "the cluster is up"
