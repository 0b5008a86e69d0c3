#!/bin/bash
# Promise: controls.md: a record's `by` is who asked, and its `cause` is empty for a move that Stet chose.
# Trigger: a `move` that was refused (or that named the actor's own worker), and later a move off a strained worker.
# Cause: feed/record.go follow keeps Asked until the next state or usage record; nothing notes that a request is over.
source "$(dirname "$0")/../lib.sh"
up --port 0 --workers 2 --lease 5s
sed -i '1i memory: 256MiB' "$(find "$STET_DIR" -maxdepth 2 -type f -name "worker-1.*" | grep -v logs/)"; stet fault restart worker-1 >/dev/null; sleep 2
stet run --name a --node worker-1 -- sleep infinity >/dev/null || broken run
[[ ${CONTROL:-} ]] || stet move a --to no-such-worker
sleep 3
stet exec -d a -- python3 -c "import time; held=b'stet'*(70<<20); time.sleep(1e6)" >/dev/null </dev/null
within 90 runs_after a 1 || broken "it was not relieved"
sleep 4; last=$(stet feed | grep ' running ' | tail -1)
grep -q 'by stet' <<<"$last" && right "$last"; wrong "$last"
