#!/bin/bash
# Promise (store.md): after a recovery "no number is used twice". Trigger: a backup is recovered, the store then needs a second recovery, and at last the whole
# cluster goes back to the first backup and is recovered. CONTROL=1: no second recovery.
# Seen: the actor runs under a lower epoch than it has had, so a service that fences by epoch refuses it, and its generations are lower than acknowledged ones.
# Cause: snapshot/heads/recovery.go Skip adds a million (11.6 days of its clock) to a head that was skipped before.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/disks.inc"
up --port 0 --workers 1
stet run --name a -- sleep infinity >/dev/null && save a >/dev/null || broken run
stores=(store-{1,2,3})
recover() { fault start "${stores[@]}"; within 60 recovered && stet resume a >/dev/null || broken "recover: $(tail -1 "$WORK/recover.log")"; }
stet suspend a >/dev/null; fault kill "${stores[@]}"; back_up first "${stores[@]}"; put_back first "${stores[@]}"
recover
[[ ${CONTROL:-} ]] || { stet suspend a >/dev/null; fault kill "${stores[@]}"; back_up second "${stores[@]}"; put_back second "${stores[@]}"
  fault start "${stores[@]}"; within 60 recovered && stet resume a >/dev/null || broken "second recovery"; }
stet suspend a >/dev/null && stet resume a >/dev/null && acked=$(write a later) && epoch=$(field a epoch) || broken write
fault kill "${stores[@]}" worker-1; fault wipe controller-{1,2,3}; put_back first "${stores[@]}"
fault start controller-1 & fault start controller-2 & fault start controller-3 worker-1; wait
recover
now=$(write a other) || broken write
((now > acked && $(field a epoch) > epoch)) && right "epoch $epoch was followed by $(field a epoch)"
wrong "epoch $epoch and generation $acked were followed by epoch $(field a epoch) and generation $now"
