#!/bin/bash
# Promise: generations only rise, and `last_loss` tells of every loss. Trigger: after a power cut of the site, the store's machines
# come back from snapshots, and nobody deletes `mark`. Controllers and workers keep their disks. CONTROL=1: `mark` is deleted, and `node recover` is run.
# Seen: acknowledged work is gone, there is no `last_loss`, and an epoch and a generation are used again for other contents.
# Cause: store/trust takes that for a power cut. The index has no numbers of running actors, and index/serial.go ignores that the store's count has gone back.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/disks.inc"
up --port 0 --workers 2
stet run --name a --interval 0 -- sleep infinity >/dev/null && write a old >/dev/null && stet suspend a >/dev/null || broken run
fault kill store-{1,2,3}; snapshot s store-{1,2,3}; fault start store-{1,2,3}
within 60 ready store 3 && stet resume a >/dev/null && stet move a >/dev/null && acked=$(write a acknowledged) || broken "no later work"
epoch=$(field a epoch)
stet down --no-save >/dev/null
revert s store-{1,2,3}; cp "$WORK"/s/stet-anchors/* "$NODES/stet-anchors"; reboot_all
[[ ${CONTROL:-} ]] && rm "$NODES"/store-*/mark
stet up >/dev/null 2>&1 || within 60 recovered || broken "recover: $(tail -1 "$WORK/recover.log")"
within 60 note a || wrong "a does not run"
[[ $(note a) == acknowledged ]] && right "nothing is lost"
now=$(write a other) || broken write
((now > acked && $(field a epoch) > epoch)) && [[ $(field a last_loss) != null ]] && right "a has gone back, and goes on in epoch $(field a epoch) with generation $now"
wrong "generation $acked of epoch $epoch was acknowledged; now a has epoch $(field a epoch) and commits generation $now; last_loss: $(field a last_loss | jq -c .)"
