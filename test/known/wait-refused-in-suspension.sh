#!/bin/bash
# A WaitCommand waits through a suspension. If it loses its controller meanwhile, the repetition that clients send is refused.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
eval "$(stet token create)"
api() { curl -sSm 90 --fail-with-body --cacert "$STET_CA" -H "Authorization: Bearer $STET_API_KEY" "${STET_API_URL%%,*}/stet.v1.$1" --json "${@:2}"; }
await() { api CommandService/WaitCommand '{"name": "a", "id": "job"}' "$@" >"$WORK/answer" 2>/dev/null; }

stet run --name a -- sleep infinity >/dev/null || broken "run"
api CommandService/StartCommand '{"name": "a", "id": "job", "args": ["sh", "-c", "until [ -e go ]; do sleep 0.1; done"]}' >/dev/null || broken "start"
began=$SECONDS
await &
sleep 2
stet suspend a >/dev/null || broken "suspend"
(unset STET_API_KEY STET_API_URL STET_CA && stet fault restart controller-1 >/dev/null) || broken "restart"
wait $! && broken "the call has not lost its controller"
within 60 api StetService/Inspect '{"name": "a"}' || broken "the controller is not back"
await -H "Stet-Waited: $(((SECONDS - began) * 1000))" &
sleep 3
{ stet resume a && stet exec a -- touch go; } >/dev/null || broken "resume"
wait $! || wrong "the repeated call gave $(cat "$WORK/answer")"
right "the repeated call has outlasted the suspension"
