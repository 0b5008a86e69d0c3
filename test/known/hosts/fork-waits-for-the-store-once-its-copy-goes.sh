#!/bin/bash
# An outage of the store alone stops no running actor.
# Two forks read from a whole copy of their parent's files. In an outage a neighbour fills the disk, the copy gives way, and their reads wait.
# The copy is deleted first, and only then do the forks load their blocks, from the store (node/actor/image.go).
source "$(dirname "$0")/../lib.sh"
disk=$STET_DIR/nodes/worker-1
trap 'stet down --no-save >/dev/null 2>&1; umount -l "$disk"; finish' EXIT
mkdir -p "$disk" && mount -t tmpfs -o size=1200m small "$disk" || broken "no disk"
[[ ${CONTROL:-} ]] && fill=20M || fill=500M
up --port 0 --workers 1
stet run --name parent --outbound none -- sleep infinity >/dev/null || broken "no actor"
sum=$(stet exec parent -- sh -c 'head -c 200M /dev/urandom >big && md5sum big') && stet suspend parent >/dev/null || broken "no parent"
for n in 1 2; do stet fork parent "fork-$n" >/dev/null || broken "no fork"; done
stet run --name neighbour --outbound none -- sleep infinity >/dev/null || broken "no neighbour"
copied() { find "$disk" -path '*/images/fork-*' -name stocked | grep -q .; }
gone() { ! copied; }
within 60 copied || broken "the forks have no copy"
for n in 1 2 3; do stet fault kill "store-$n" >/dev/null; done
timeout 30 "$STET" exec neighbour -- sh -c "head -c $fill /dev/urandom >f; sync f" 2>/dev/null
within 10 gone
got=$(timeout 15 "$STET" exec fork-1 -- md5sum big 2>&1)
[[ $got == "$sum" ]] || wrong "the fork cannot read its file for 15 s of the outage"
right "it reads its file in the outage"
