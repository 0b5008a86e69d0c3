#!/bin/bash
# Promise: no actor is forgotten, and `fsck` names damage. Trigger: a tenant's suspended actor has a damaged head, and the controllers lose their disks.
# Seen: its tenant's `ls` lacks it, and `inspect` says that it does not exist. Only `fsck` tells. CONTROL=1: the controllers only restart.
# Cause: only the head holds the name and tenant, and control/leader/rebuild.go calls the index complete without the damaged ones.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/disks.inc"
up --port 0 --workers 1
token=$(stet token create --tenant acme) || broken token
tenant() (eval "$token"; STET_CA=$STET_DIR/ca.pem timeout 30 "$STET" "$@")
tenant run --name a -- sleep infinity >/dev/null && tenant suspend a >/dev/null && id=$(field acme/a id) || broken run
s3 heads/$id -o "$WORK/head" && head -c -9 "$WORK/head" >"$WORK/short" && s3 heads/$id -X PUT --data-binary "@$WORK/short" || broken "cannot damage the head"
fault "$([[ ${CONTROL:-} ]] && echo kill || echo wipe)" controller-{1,2,3}
up
within 30 stet node ls; sleep 3
tenant ls -q 2>&1 | grep -qiE '^a$|damaged|cannot' && right "the tenant sees it, or is told"
wrong "ls is empty; inspect: $(tenant inspect a 2>&1)"
