#!/bin/bash
# Runs a busy program on a throwaway cluster, kills its host, and shows it carrying on elsewhere, with the reply that it was reading.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$PWD/bin:$PATH
STET_DIR=$(mktemp -d /var/tmp/stet-demo.XXXXXX)
export STET_DIR
trap 'jobs -p | xargs -r kill; stet down >/dev/null && rm -rf "$STET_DIR" "$STET_DIR.calls"' EXIT

show() {
  printf '\n$ %s\n' "$*"
  "$@"
}
field() { stet inspect agent -o json | jq -r "$1"; }
ask() { curl --silent --fail --max-time "$2" --retry 120 --retry-delay 1 --retry-all-errors "$url/$1"; }

# Actors' connections leave from one private network namespace, and a stand-in for a model listens in another.
unshare -n sleep infinity & near=$!
unshare -n python3 -u scripts/demo_model.py >"$STET_DIR.calls" & far=$!
until [[ -s $STET_DIR.calls ]] && grep -qx sleep "/proc/$near/comm"; do sleep 0.05; done
nsenter -t "$near" -n sh -ec "ip link add out type veth peer name out netns $far; ip addr add 198.51.100.1/24 dev out; ip link set out up"
nsenter -t "$far" -n sh -ec 'ip addr add 198.51.100.2/24 dev out; ip link set out up'

show stet up --egress-netns "/proc/$near/ns/net"
show stet run --name agent --copy test/workloads/python --env MEMORY_MIB=256 --port 8080 -- python3 agent.py
url=$(field '.urls["8080"]')
ask status 2 >/dev/null
echo "The agent rewrites 5 MiB of its memory and files each second, and is saved more than once a second."
show stet checkpoint agent
echo "It now asks a model, which takes 20 s to stream its reply."
show stet exec -d --session reply agent -- curl -sSN http://198.51.100.2:8000/
sleep 8
show stet ls

node=$(field .node)
before=$(ask status 2 | jq .turn)
died=$(date +%s.%N)
show stet fault kill "$node"
after=$(ask status 30 | jq .turn)
back=$(date +%s.%N)
show stet ls

generation=$(field .restored_from)
cut=$(date +%s.%N -d "$(stet history agent -o json | jq -r ".[] | select(.generation == $generation).time")")
[[ $(jq -n "$cut > $died") == false ]] || cut=$died # The last cut can come while the kill is on its way.
problem=$(ask check 60 | jq -r .bad)
[[ -z $problem ]] || { echo "The agent's own check failed: $problem" >&2; exit 1; }
printf '\n%s died at turn %s. The agent carried on at turn %s on %s, from generation %s.\n' "$node" "$before" "$after" "$(field .node)" "$generation"
echo "It has compared all its memory and files, and they agree."
words=$(stet command logs agent reply | wc -w)
echo "Its reply carried on through the death: $words of 200 words arrived, and the model had $(grep -c asked "$STET_DIR.calls") request."
awk -v cut="$cut" -v died="$died" -v back="$back" 'BEGIN {
  printf "Seconds lost: %.1f (a cut %.1f s old, then %.1f s until it answered again).\n", back - cut, died - cut, back - died }'
