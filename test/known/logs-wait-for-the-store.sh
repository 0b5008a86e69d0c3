#!/bin/bash
# If all controllers restart while the store is down, `stet logs` waits without a word until it is back.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"
up --port 0 --workers 1
stet run --name a -- sleep 9999 >/dev/null || broken "a does not start"
for node in store-{2,3} controller-{1,2,3}; do stet fault kill "$node" >/dev/null; done
for node in controller-{1,2,3}; do stet fault start "$node" >/dev/null; done
timeout 100 "$STET" logs a
(($? != 124)) || wrong "logs has not ended after 100 s"
right "logs has ended"
