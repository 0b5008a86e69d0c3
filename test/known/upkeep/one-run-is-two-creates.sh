#!/bin/bash
# Owed (controls.md): the feed has each request once, and a change of leader "loses and doubles nothing".
# Trigger: the leader dies between indexing a new actor and storing its head (forced by a short pause of the store). The client repeats the call with its request id.
# Got: two `create` records for the one `run`, the first for an id that never existed, which is then "removed" by stet.
# Cause (inferred): the note is kept with the Creating record; the next leader gives that up, and the repetition notes a new id. CONTROL=1 spares the leader.
source "$(dirname "$0")/../lib.sh"
OLD_STET=$STET; source "$(dirname "$0")/old.inc"
up --port 0 --workers 1 --lease 5s
stet run --name warm -- sleep infinity >/dev/null && within 30 find_leader || broken run
stet fault pause store-1 >/dev/null; stet fault pause store-2 >/dev/null
stet run --name a -- sleep infinity >"$WORK/said" 2>&1 & call=$!
sleep 1.5
[[ -n ${CONTROL:-} ]] || stet fault kill $leader >/dev/null
stet fault resume store-1 >/dev/null; stet fault resume store-2 >/dev/null
wait $call || broken "$(cat "$WORK/said")"
sleep 4
seen=$(stet feed -o json | jq -r 'select(.name == "a") | "\(.id[:6]):\(.kind)"' | xargs)
[[ $seen != *create*create* ]] || wrong "$seen"
right "$seen"
