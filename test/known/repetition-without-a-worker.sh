#!/bin/bash
# The start of a command is repeated after a suspension, while no worker is up to read the actor's saved commands.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
eval "$(stet token create)"; key=$STET_API_KEY url=${STET_API_URL%%,*} ca=$STET_CA; unset STET_API_KEY STET_API_URL STET_CA
start() { curl -sS --noproxy '*' -m 30 --cacert "$ca" -H "Authorization: Bearer $key" "$url/stet.v1.CommandService/StartCommand" --json '{"name":"a","id":"job","args":["true"],"requestId":"r"}' 2>&1; }
# shellcheck disable=SC2317 # within calls it.
down() { stet node ls -o json | jq -e 'any(.name == "worker-1" and .state == "down")'; }
{ stet run --name a -- sleep infinity && start | grep started && stet suspend a && stet fault kill worker-1 && within 30 down; } >/dev/null || broken "the first try"
again=$(start)
[[ $again == *failed_precondition* ]] && wrong "the command has run, and the repetition was refused for good: $again"
right "the repetition gave $again"
