#!/bin/bash
# No acknowledged work is lost. Trigger: store-3 goes away while store-2 is stopped for a snapshot. That is later put back, and store-1 starts
# without its volume. CONTROL=1: store-1 has its volume at once. Seen: acknowledged work is gone, with no --vouch or --accept-loss.
# Cause: trust.needsWordOf takes a node in lastContacts for one that "would have seen the original go on", though it need not have run since.
source "$(dirname "$0")/../lib.sh"; source "$(dirname "$0")/disks.inc"
up --port 0 --workers 1
stet run --name a --interval 0 -- sleep infinity >/dev/null && write a old >/dev/null || broken run
sleep 2; fault kill store-2; sleep 1; fault kill store-3
snapshot s store-2; fault start store-2
acked=$(write a acknowledged) && stet suspend a >/dev/null || broken write
fault kill store-{1,2}
revert s store-2; rm "$NODES"/stet-anchors/*  # All three come up on other machines.
[[ ${CONTROL:-} ]] || mv "$NODES/store-1" "$WORK/volume"
fault start store-{1,2,3}
within 20 ready store 3
if [[ -z ${CONTROL:-} ]]; then
  fault kill store-1; rm -rf "$NODES/store-1"; mv "$WORK/volume" "$NODES/store-1"; fault start store-1
fi
within 60 ready store 3 && stet resume a >/dev/null || wrong "stuck: $(states store)"
[[ $(note a) == acknowledged ]] && right "generation $acked is there"
wrong "generation $acked was acknowledged, and a reads '$(note a)'; all stores are ready"
