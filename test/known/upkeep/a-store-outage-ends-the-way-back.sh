#!/bin/bash
# Promise: while one store node is kept on the earlier release, any node can go back.
# Trigger: a new leader hears no store node for over a minute. CONTROL=1 brings the store back at once.
# Cause: control/leader/versions.go then goes on without the store's version.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/old.inc"
each() { local node; for node in "${@:2}"; do stet fault "$1" "$node" >/dev/null || broken "$1 $node"; done; }
risen() { grep -qs 6 "$STET_DIR/nodes/worker-1/cluster-version"; }
old_up --port 0 --workers 1
replace stet store-{1,2} controller-{1,2,3} gateway-1 egress-1 worker-1 || broken upgrade
! risen || broken "the version has risen already"
leader=$(stet node ls | awk '/leader/ {print $1}')
each kill store-{1,2,3} "$leader"
each start "$leader"
[[ ${CONTROL:-} ]] || within 75 risen
each start store-{1,2}
old fault start store-3 >/dev/null && within 60 all_ready || broken "not ready"
! within 10 risen || wrong "store-3 is still of the earlier release, and the version has risen"
right "the version waits"
