#!/bin/bash
# On one machine, an actor with a POSIX lock on its disk does not fail over while its old worker hangs.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --workers 2
stet run --name a -- python3 -c '
import fcntl, time
f = open("/app/locked", "w+"); fcntl.lockf(f, fcntl.LOCK_EX); open("/app/ready", "w").close(); time.sleep(1000)' >/dev/null || broken "stet run"
within 30 stet exec a -- test -e /app/ready || broken "it took no lock"
stet checkpoint a >/dev/null || broken "stet checkpoint"
node=$(field a node) epoch=$(field a epoch)
stet fault hang "$node" >/dev/null
within 60 runs_after a "$epoch" && right "it runs on $(field a node)"
wrong "it is $(field a state) after 60 s: $(field a last_error)"
