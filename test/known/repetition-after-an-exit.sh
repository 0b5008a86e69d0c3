#!/bin/bash
# The start of a command is repeated after its actor has exited.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
eval "$(stet token create)"; key=$STET_API_KEY url=${STET_API_URL%%,*} ca=$STET_CA; unset STET_API_KEY STET_API_URL STET_CA
start() { curl -sS --noproxy '*' -m 30 --cacert "$ca" -H "Authorization: Bearer $key" "$url/stet.v1.CommandService/StartCommand" --json '{"name":"a","id":"job","args":["sh","-c","sleep 2; touch end"],"requestId":"r"}' 2>&1; }
# shellcheck disable=SC2317 # within calls it.
exited() { [[ $(field a state) == exited ]]; }
{ stet run --name a -- sh -c 'until [ -e end ]; do sleep 0.1; done' && start | grep started && within 30 exited; } >/dev/null || broken "the first try"
again=$(start)
[[ $again == *failed_precondition* ]] && wrong "the command has run, and the repetition was refused for good: $again"
right "the repetition gave $again"
