#!/bin/bash
# An actor that uses no file, and whose cuts go to the spool, gets no further cut, and is not moved, once the file system of its worker's directory is frozen.
[[ ${OWN_MOUNTS:-} ]] || OWN_MOUNTS=1 exec unshare -m "$BASH" "$0" "$@"
source "$(dirname "$0")/../lib.sh"

disk=$STET_DIR/nodes/worker-1
trap 'fsfreeze -u "$disk" 2>/dev/null; stet down --no-save >/dev/null 2>&1; umount -l "$disk"; finish' EXIT
mkdir -p "$disk" && truncate -s 2G "$WORK/disk" && mke2fs -q -t ext4 "$WORK/disk" && mount -o loop,noinit_itable "$WORK/disk" "$disk" || broken "no disk"
up --port 0 --workers 2 --as-s3
stet run --name a --node worker-1 --outbound none -- python3 -c '
import time
while True: time.sleep(0.1)' >/dev/null && stet checkpoint a >/dev/null || broken "no actor"
[[ ${CONTROL:-} ]] || fsfreeze -f "$disk" || broken "no freeze"
sleep 20 # Its worker is due to move it at 10 s, and loses it at 30 s.
age=$(stet inspect a -o json | jq '[.checkpoint_age_ms, .follower_age_ms | values] | min')
((age <= 15000)) || wrong "its newest cut is $age ms old"
right "its newest cut is $age ms old"
