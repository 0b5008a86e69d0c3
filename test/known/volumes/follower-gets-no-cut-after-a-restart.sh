#!/bin/bash
# A hot actor whose worker dies goes on from its follower's cut, a second or so old. Here the worker was restarted while the store
# did not answer, and the follower gets no cut from then on. CONTROL=1 has the outage and no restart.
# Cause: Writer.MayRunAhead is false until the new writer's first commit.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/hot.inc"
stores() { for i in 1 2 3; do stet fault "$1" "store-$i" >/dev/null || broken "$1"; done; }
up --port 0 --workers 2 --bandwidth 20000 --lease 5s
run_hot a --node worker-1
within 60 is_ahead a || broken "not ahead"
stores hang
[[ ${CONTROL:-} ]] || stet fault restart worker-1 >/dev/null || broken restart
sleep 10
written=$(date +%s)
sleep 10
stet fault kill worker-1 >/dev/null
stores resume
within 60 runs_after a 1 || broken "it does not run: $(field a last_error)"
kept=$(date -d "$(field a last_loss.cut_time)" +%s) || broken "no loss is reported"
((kept >= written)) || wrong "it has lost its last $((written + 10 - kept)) s"
right "it went on from a recent cut"
