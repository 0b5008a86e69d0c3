#!/bin/bash
# Owed (CHANGELOG, To upgrade; format.md): until the last node is upgraded any node can go back: "keep one node on the old version".
# Trigger: the upgrade in operate.md's order, with one worker kept on the previous release. Then a store node is taken back.
# Got: it refuses its disk, and exits. ORDER=back keeps a store node instead, and takes a worker back.
# Cause: the store's version and the cluster's rise apart, each without the other's nodes. CONTROL=1 keeps one of each.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/old.inc"
old_up --port 0 --workers 2
old run --name a --node worker-2 -- sleep infinity >/dev/null && old exec a -- sh -c 'echo work > note' && old checkpoint a >/dev/null || broken "run"
nodes=(store-2 store-3 controller-{1,2,3} gateway-1 egress-1 worker-1) back=store-2
if [[ -n ${CONTROL:-} ]]; then :
elif [[ ${ORDER:-} == back ]]; then nodes+=(worker-2) back=worker-1
else nodes=(store-1 "${nodes[@]}"); fi
replace stet "${nodes[@]}" || broken "upgrade"
sleep 5
replace old $back 2>"$WORK/err" || wrong "$back cannot go back, though one node was kept on the previous release: $(grep -a '^stet:' "$STET_DIR/logs/$back.log" | tail -1)"
error=$(timeout 60 "$STET" run --name b --node worker-1 -- sleep infinity 2>&1) || wrong "$back has gone back, and takes no actor: $error"
[[ $(stet exec a -- cat note) == work ]] && stet checkpoint a >/dev/null || wrong "the actor is harmed"
right "$back has gone back"
