#!/bin/bash
# A WriteCommand with a request_id and no offset fails if its worker is killed, though the next worker knows what has arrived.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
eval "$(stet token create)"
api() { curl -sSm 90 --fail-with-body --cacert "$STET_CA" -H "Authorization: Bearer $STET_API_KEY" "${STET_API_URL%%,*}/stet.v1.$1" --json "$2"; }
# shellcheck disable=SC2317 # within calls it.
begun() { api CommandService/ListCommands '{"name": "a"}' | jq -e '.commands[0].stdinOffset'; }

stet run --name a -- sleep infinity >/dev/null || broken "run"
api CommandService/StartCommand '{"name": "a", "id": "job", "stdin": true, "args": ["sh", "-c", "until [ -e go ]; do sleep 0.1; done; wc -c"]}' >/dev/null || broken "start"
head -c 900000 /dev/zero | base64 -w0 | jq -R '{name: "a", id: "job", requestId: "r", stdin: .}' >"$WORK/write"
api CommandService/WriteCommand "@$WORK/write" >"$WORK/answer" 2>/dev/null &
within 30 begun || broken "the write has not begun"
(unset STET_API_KEY STET_API_URL STET_CA && stet fault restart worker-1 >/dev/null) || broken "crash"
within 60 stet exec a -- touch go || broken "the worker is not back"
wait $! || wrong "the write gave $(cat "$WORK/answer")"
right "the write gave $(cat "$WORK/answer")"
