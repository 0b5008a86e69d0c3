#!/bin/bash
# Promise: with two of three store nodes up, an actor whose host dies runs again within 60 s.
# Trigger: one store machine is dead, and another reboots or gets a new container; then a worker dies. CONTROL=1: only that node's process restarts.
# Seen: nothing is saved or restored, though two sound disks have everything. `node recover` and `node rm` refuse; only `node recover --vouch` helps.
# Cause: store/trust/doubt.go awaitMembers waits for every member after a reboot, as it cannot tell one from a snapshot.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/disks.inc"
up --port 0 --workers 2
stet run --name a -- sleep infinity >/dev/null || broken run
fault kill store-3
sleep 3; write a kept >/dev/null || broken write
fault kill store-2
[[ ${CONTROL:-} ]] || reboot_all
fault start store-2
epoch=$(field a epoch); fault kill "$(field a node)"
within 60 runs_after a "$epoch" && [[ $(note a) == kept ]] && right "a runs again"
said=$(states store-2; timeout 20 "$STET" node recover --accept-loss 2>&1 | sed -n 2p; timeout 20 "$STET" node rm store-3 2>&1)
within 10 runs_after a "$epoch" && right "a runs again after a command"
wrong "a is $(field a state): $said"
