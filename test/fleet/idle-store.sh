#!/bin/bash
# Measures the processor time of an idle store, whose nodes are processes in three zones on loopback.
#
# usage: idle-store.sh STET NODES [FOUNDERS]
set -euo pipefail
stet=$1 nodes=$2 founders=${3:-$2} work=$(mktemp -d) net=127.79.$((RANDOM % 250)) stores=()
unset STET_CONFIG STET_API_KEY STET_API_URL STET_CA
export STET_DIR=$work/cluster GOMAXPROCS=2
trap '{ jobs -p | xargs kill -9; wait; } 2>/dev/null; rm -rf "$work"' EXIT

"$stet" init --controllers "$net.251" --stores "$(seq -s, -f "$net.%g" "$founders")" >/dev/null
"$stet" controller -c "$STET_DIR/bundles/controller-1.yaml" --dir "$work/controller" --listen "$net.251:7301" --peer-listen "$net.251:7302" 2>/dev/null &
for i in $(seq "$nodes"); do
  ((i <= founders)) || "$stet" issue store "store-$i" "$net.$i" >/dev/null
  "$stet" store -c "$STET_DIR/bundles/store-$i.yaml" --dir "$work/$i" --zone "zone-$((i % 3))" --listen "$net.$i:7303" --peer-listen "$net.$i:7304" 2>"$work/$i.log" &
  stores+=("/proc/$!/stat")
done
for ((calm = 0, ready = 0; calm < 3 && SECONDS < 90; calm = ready == nodes ? calm + 1 : 0)); do
  sleep 1.5
  ready=$(timeout 10 "$stet" node ls 2>/dev/null | grep -c '^store.* ready' || true)
done
took=$SECONDS
sleep 2
ticks() { awk '{ sum += $14 + $15 } END { print sum }' "${stores[@]}"; }
before=$(ticks)
sleep 8
echo "$ready of $nodes nodes, from $founders, ready after $took s; $(grep -o 'groups=[0-9]*' "$work/1.log" | tail -1);" \
  "$((($(ticks) - before) * 1000 / $(getconf CLK_TCK) / 8 / nodes)) millicores each; $(cat "$work"/*.log | grep -c 'WARN\|ERROR') warnings"
