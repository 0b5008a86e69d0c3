#!/bin/bash
# Promise (controls.md): a fork outlives its ancestors, and one made with --suspended "keeps one instant for later forks"; an export is a backup.
# Trigger: an actor with --lifetime is kept as a suspended fork, and its export is imported. CONTROL=1: the actor has no lifetime.
# Seen: both copies remove themselves for good, and neither command has mentioned a lifetime. `import` has no flag against it.
# Cause: control/service/fork.go and import.go begin the source's lifetime again.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/disks.inc"
up --port 0 --workers 1
stet run --name a --lifetime "$([[ ${CONTROL:-} ]] && echo 0 || echo 12s)" -- sleep infinity >/dev/null && write a work >/dev/null || broken run
said=$(stet fork a kept --suspended 2>&1 && stet export a "$WORK/a.stet" 2>&1 && stet import restored "$WORK/a.stet" 2>&1) || broken "$said"
sleep 18
grep -qiE 'lifetime|expire' <<<"$said" && right "the commands tell of the lifetime: $said"
left=$(stet ls -q | grep -cE '^(kept|restored)$')
((left == 2)) && right "both copies are there"
wrong "$left of the two copies are left, after: $(paste -sd ';' <<<"$said")"
