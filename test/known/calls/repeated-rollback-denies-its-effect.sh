#!/bin/bash
# Promise: for an hour, a repetition gets the outcome of the work that was begun, and fails only if a later call has undone that.
# Trigger: a Rollback's caller times out, and repeats it with the same id 70 s later. CONTROL=1: it repeats it at once.
# Seen: `aborted`, "failed, or is too long ago to tell", though it has taken effect. A caller who then rolls back anew loses the work since.
# Cause: endRollback (control/service/rollback.go) looks for the rollback's generation in the head, which keeps it for a minute.
source "$(dirname "$0")/../lib.sh"
up --port 0 --workers 1 --lease 5s
source "$(dirname "$0")/api.inc"
stet run --name a -- sh -c 'while sleep 1; do date >now; done' >/dev/null || broken run
body="{\"name\": \"a\", \"requestId\": \"r1\", \"generation\": $(stet checkpoint a --label l -o json | jq .generation)}"
stet exec a -- touch later; stet fault hang worker-1 >/dev/null  # This only makes the call slow.
api $leader Rollback "$body" -m 1.5 2>/dev/null && broken "it was answered"
stet fault resume worker-1 >/dev/null
within 30 stet exec a -- test ! -e later || broken "no rollback"
[[ ${CONTROL:-} ]] || sleep 70
got=$(api $leader Rollback "$body")
[[ $(jq -r .code <<<"$got") == null ]] && right "the repetition succeeded"
wrong "it was rolled back, and the repetition gave $got"
