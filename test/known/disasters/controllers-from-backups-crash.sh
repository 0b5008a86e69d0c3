#!/bin/bash
# Two controllers are put back from backups while the third stands still, and elect a leader. The third then tells it of
# committed entries that its log lacks, and Raft panics. If the third still leads as they start, both are outdated and no quorum is left.
# The control puts nothing back.
source "$(dirname "$0")/../lib.sh"

both() { stet fault "$1" controller-1 >/dev/null && stet fault "$1" controller-2 >/dev/null; }
up --port 0 --workers 1
stet run --name a -- sleep infinity >/dev/null || broken "run"
both kill || broken "kill"
cp -a "$STET_DIR"/nodes/controller-[12] "$WORK" || broken "backup"
both start || broken "start"
for i in $(seq 100); do stet update a --label "n=$i" >/dev/null || broken "update"; done
stet fault pause controller-3 >/dev/null || broken "pause"
both kill || broken "kill"
if [[ -z ${CONTROL:-} ]]; then
  rm -r "$STET_DIR"/nodes/controller-[12]
  cp -a "$WORK"/controller-[12] "$STET_DIR/nodes"
fi
for _ in 1 2 3; do # Their term passes the third's.
  both kill || broken "kill"
  both start || broken "start"
  stet node ls >/dev/null || broken "no leader"
done
stet fault resume controller-3 >/dev/null || broken "resume"
for _ in $(seq 40); do
  grep -qs '^panic: ' "$STET_DIR"/logs/controller-*.log && wrong "$(grep -hm1 '^panic: ' "$STET_DIR"/logs/controller-*.log)"
  sleep 0.5
done
right "no controller has crashed"
