#!/bin/bash
# A tight worker disk rolls nobody back. Here something other than Stet keeps it full for 45 s, while an actor writes to room that it had set aside.
# CONTROL=1 keeps it full for 3 s.
# Cause: onceThereIsRoom in host/volume/room.go gives up, since a volume that waits can be neither cut nor moved.
source "$(dirname "$0")/../lib.sh"
disk=$STET_DIR/nodes/worker-1
trap 'stet down --no-save >/dev/null 2>&1; umount -l "$disk"; finish' EXIT
mkdir -p "$disk" && truncate -s 256M "$WORK/disk" && mke2fs -q -t ext4 -m 0 "$WORK/disk" && mount -o loop "$WORK/disk" "$disk" || broken "no volume"
up --port 0 --workers 1 --lease 5s
stet run --name a --interval 0 -- sh -c 'fallocate -l 20M data; sleep 5; dd if=/dev/urandom of=data bs=1M count=20 conv=notrunc,fsync status=none; sleep 600' >/dev/null || broken run
within 20 stet exec a -- test -s data && stet checkpoint a >/dev/null || broken checkpoint
cat /dev/zero >"$disk/other" 2>/dev/null
sleep $((${CONTROL:-0} ? 3 : 45))
rm "$disk/other"
within 60 runs a || broken "it does not run: $(field a last_error)"
[[ $(field a epoch) == 1 ]] || wrong "it was rolled back"
right "it runs on"
