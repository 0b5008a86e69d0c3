#!/bin/bash
# What is acknowledged can be restored. A sandbox has more datagrams queued than its limit now allows, and its worker's disk is too full for
# a trial restore. CONTROL=1 leaves the disk empty, and the checkpoint is refused.
# Cause: trials.judge lets a cut pass that could not be tried, so that sound actors can leave such a worker.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/sandbox.inc"
disk=$STET_DIR/nodes/worker-1
trap 'stet down --no-save >/dev/null 2>&1; umount -l "$disk"; finish' EXIT
mkdir -p "$disk" && truncate -s 256M "$WORK/disk" && mke2fs -q -t ext4 -m 0 "$WORK/disk" && mount -o loop "$WORK/disk" "$disk" || broken "no volume"
start --node worker-1 <<'PY'
sandbox(NET)
server, client = [socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(2)]
server.bind("\0log")
for _ in range(8):
    client.sendto(b"x", "\0log")
write("/proc/sys/net/unix/max_dgram_qlen", "2")
pause()
expect(server.recv(1), b"x")
PY
[[ ${CONTROL:-} ]] || fallocate -l "$(($(df -m --output=avail "$disk" | tail -1) - 40))M" "$disk/other" || broken fallocate
survives "a sandbox's queue of datagrams"
