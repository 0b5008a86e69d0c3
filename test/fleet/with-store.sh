#!/bin/bash
# Runs a command beside a new store, whose nodes are processes in three zones on loopback. STET_DIR leads to it, and has each node's log and process ID.
# CORES, as taskset takes them, confines the nodes.
#
# usage: with-store.sh STET NODES COMMAND
set -euo pipefail
stet=$1 nodes=$2 work=$(mktemp -d) net=127.79.$((RANDOM % 250))
unset STET_CONFIG STET_API_KEY STET_API_URL STET_CA
export STET_DIR=$work/cluster
trap '{ jobs -p | xargs kill -9 || true; wait; } 2>/dev/null; rm -rf "$work"' EXIT

"$stet" init --controllers "$net.251" --stores "$(seq -s, -f "$net.%g" "$nodes")" >"$work/init.log" 2>&1 || cat "$work/init.log"
for i in $(seq "$nodes"); do
  ${CORES:+taskset -c "$CORES"} "$stet" store -c "$STET_DIR/bundles/store-$i.yaml" --dir "$work/$i" --zone "zone-$((i % 3))" \
    --listen "$net.$i:7303" --peer-listen "$net.$i:7304" 2>"$STET_DIR/store-$i.log" &
  echo $! >"$STET_DIR/store-$i.pid"
done
bash -euc "$3"
