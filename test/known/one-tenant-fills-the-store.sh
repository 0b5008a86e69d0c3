#!/bin/bash
# A tenant's running actor grows far beyond the tenant's quota, until the store is full.
# Owed: no actor can make another lose work, so another tenant's checkpoint still succeeds.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

disks=("$STET_DIR"/nodes/store-{1,2,3})
trap 'stet down --no-save >/dev/null 2>&1; umount -l "${disks[@]}"; finish' EXIT
for disk in "${disks[@]}"; do
  mkdir -p "$disk"
  mount -t tmpfs -o size=600m,mode=700 small "$disk" || broken "no tmpfs"
done
up --port 0 --workers 1
for tenant in greedy modest; do
  (eval "$(stet token create --tenant $tenant 2>/dev/null)" && stet run --name a --interval 0 -- sleep infinity >/dev/null) || broken "run"
done
stet quota set greedy --stored 8MiB >/dev/null || broken "quota"
grow() { stet exec "$1" -- sh -c 'head -c 32M /dev/urandom >>file' && timeout 20 "$STET" checkpoint "$1" >/dev/null 2>&1; }
for _ in {1..30}; do grow greedy/a || break; done
grow modest/a || wrong "a tenant with a quota of 8 MiB has filled the store, and another's checkpoint fails"
right "the other tenant was saved"
