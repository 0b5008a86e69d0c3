#!/bin/bash
# D22, D29, and thresholds.md's "the follower cannot rebuild the cut: that cut too". A hot actor's host dies, and the follower's EARLY rebuild
# fails once on a passing disk fault (its actors directory takes no new entry until then). The sound cut is deleted. CONTROL=1 has no disk fault.
# Cause: a failed Prepare ends the instance with its error, and node/actor/instance.go then calls dropWarm.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/hot.inc"
up --port 0 --workers 2 --bandwidth 20000
run_hot a --node worker-1
within 40 is_ahead a || broken "not ahead"
stet exec a -- touch /app/written || broken exec
sleep 8
dir=$(find "$STET_DIR" -maxdepth 4 -type d -name actors | grep worker-2) log=$(find "$STET_DIR" -maxdepth 3 -name '*.log' | grep worker-2)
is_ahead a && [[ -d $dir ]] || broken "no cut, or no directory: $dir"
trap 'chattr -i "$dir"; finish' EXIT
[[ ${CONTROL:-} ]] || chattr +i "$dir" || broken chattr
stet fault kill worker-1 >/dev/null &
if [[ ! ${CONTROL:-} ]]; then
  for ((end = SECONDS + 15; SECONDS < end; )); do grep -q 'WARN.*kind=rebuild' $log && break; sleep .01; done
  chattr -i "$dir"
fi
within 40 runs_after a 1 || wrong "it does not run: $(field a last_error)"
grep 'WARN.*kind=' $log
stet exec a -- test -e /app/written || wrong "a file that was written 8 s before is gone; restored from $(field a restored_from | xargs)"
right "it went on from the follower's cut"
