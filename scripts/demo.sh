#!/bin/bash
# Runs a busy program on a throwaway cluster, kills its host, and shows it carrying on elsewhere.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$PWD/bin:$PATH
STET_DIR=$(mktemp -d /var/tmp/stet-demo.XXXXXX)
export STET_DIR
trap 'stet down >/dev/null && rm -rf "$STET_DIR"' EXIT

show() {
  printf '\n$ %s\n' "$*"
  "$@"
}
field() { stet inspect agent -o json | jq -r "$1"; }
ask() { curl --silent --fail --max-time "$2" --retry 120 --retry-delay 1 --retry-all-errors "$url/$1"; }

show stet up
show stet run --name agent --copy test/workloads/python --env MEMORY_MIB=256 --port 8080 -- python3 agent.py
url=$(field '.urls["8080"]')
ask status 2 >/dev/null
echo "The agent rewrites 5 MiB of its memory and files each second, and is saved more than once a second."
show stet checkpoint agent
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
awk -v cut="$cut" -v died="$died" -v back="$back" 'BEGIN {
  printf "Seconds lost: %.1f (a cut %.1f s old, then %.1f s until it answered again).\n", back - cut, died - cut, back - died }'
