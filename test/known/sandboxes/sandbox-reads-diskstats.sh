#!/bin/bash
# A proc that a sandbox mounts lacks the actor's covers, and so counts each volume's reads and writes. CONTROL=1: the actor's own proc.
source "$(dirname "$0")/../lib.sh"
up --port 0 --workers 1
stet run --name a -- sleep infinity >/dev/null || broken "run"
mount=(--mount-proc)
[[ ${CONTROL:-} ]] && mount=()
seen=$(stet exec a -- unshare -Urpf "${mount[@]}" cat /proc/diskstats </dev/null) || broken "unshare"
[[ $seen == *loop* ]] || right "no volume shows"
wrong "it reads the counts of $(grep -c loop <<<"$seen") loop devices"
