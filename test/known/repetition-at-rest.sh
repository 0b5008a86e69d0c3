#!/bin/bash
# A start of a command and a PUT that have taken effect are refused when they are repeated after a suspension.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
eval "$(stet token create)"; key=$STET_API_KEY url=${STET_API_URL%%,*} ca=$STET_CA; unset STET_API_KEY STET_API_URL STET_CA
api() { curl -sS --noproxy '*' --fail-with-body --cacert "$ca" -H "Authorization: Bearer $key" "$url/stet.v1.$1" "${@:2}" 2>/dev/null; }
start() { api CommandService/StartCommand --json '{"name":"a","id":"job","args":["sh","-c","echo ran >>runs"],"requestId":"r1","durable":true}'; }
put() { echo put >"$WORK/body"; api 'FileService/Content?name=a&path=note&request_id=r2&durable=true' -T "$WORK/body"; }
{ stet run --name a -- sleep infinity >/dev/null && start >/dev/null && put; } || broken "the first tries"
stet suspend a >/dev/null || broken suspend
n=0; one=$(start) || n=$((n + 1)); two=$(put) || n=$((n + 1))
stet resume a >/dev/null; held=$(stet exec a -- cat runs note | xargs)
((n)) && wrong "$n of 2 repetitions were refused for good, though the actor holds '$held': $one $two"
right "both repetitions got the first outcome"
