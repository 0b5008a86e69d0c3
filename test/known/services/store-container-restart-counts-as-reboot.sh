#!/bin/bash
# Promise (deploy "Containers"): the store serves while one node is down, unless another machine reboots. A node's container needs only a volume at /var/lib/stet.
# Trigger: one store node is down, and another's container is restarted as Kubernetes does it: the same kernel and volume, and a new writable layer.
# Seen: that node serves nothing, so the store has no quorum until the first is back. Cause: trust.MachineOf prefers /var/lib/stet-anchors,
# as it is on another device than the volume. In a container that is the layer which each restart throws away.
source "$(dirname "$0")/../lib.sh"
stet init --controllers 127.0.0.1 --stores 127.0.0.1,127.0.0.2,127.0.0.3 >/dev/null 2>&1 || broken "init"
unshare -n sleep 900 & net=$!
within 5 grep -qx sleep /proc/$net/comm && nsenter -t $net -n ip link set lo up || broken "no network namespace"
container() { # N LAYER: /var/lib is a file system of the container's own, with the files of LAYER
  mkdir -p "$WORK/volume-$1" "$WORK/$2"
  nsenter -t $net -n unshare -m sh -ec 'mount -t tmpfs layer /var/lib; cp -a "$2/." /var/lib; mkdir -p /var/lib/stet; mount --bind "$1" /var/lib/stet; shift 2; exec "$@"' - \
    "$WORK/volume-$1" "$WORK/$2" "$STET" store --config "$STET_DIR/bundles/store-$1.yaml" --listen 127.0.0.$1:7303 --peer-listen 127.0.0.$1:7304 2>>"$WORK/store-$1.log" &
  pids[$1]=$!
}
key=$(sed -n 's/^s3-access-key: //p' "$STET_DIR/cluster.yaml"):$(sed -n 's/^s3-secret-key: //p' "$STET_DIR/cluster.yaml")
put() { nsenter -t $net -n curl --noproxy '*' -fsS -m 12 --cacert "$STET_DIR/ca.pem" --aws-sigv4 aws:amz:us-east-1:s3 -u "$key" \
  -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X PUT -d "$RANDOM" "https://127.0.0.1:7303/stet/note"; }
for n in 1 2 3; do container $n empty; done
within 40 put || broken "the store does not form: $(put 2>&1)"
sleep 8
kill -9 ${pids[3]}
within 20 put || broken "the store does not serve with one node down"
sleep 3
kill -STOP ${pids[2]}
[[ ${CONTROL:-} ]] && mkdir "$WORK/next" && cp -a /proc/${pids[2]}/root/var/lib/stet-anchors "$WORK/next" 2>/dev/null # The layer stays, as on a host.
kill -9 ${pids[2]}; wait ${pids[2]} 2>/dev/null
container 2 next
began=$SECONDS
within 60 put && right "the store serves $((SECONDS - began)) s after the restart"
wrong "two of three nodes run, no machine has rebooted, and no put succeeds for $((SECONDS - began)) s: $(grep -m1 'no note' "$WORK/store-2.log" | cut -d' ' -f3- | cut -c-250)"
