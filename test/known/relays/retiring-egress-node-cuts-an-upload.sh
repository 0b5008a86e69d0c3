#!/bin/bash
# connections.md: until its stop-timeout an egress node ends a connection only at "a further request ... before any of that has left".
# A connection's first and only request, an upload of HTTP/2 that would end in time, is stalled at half the timeout and then reset in its middle.
# Cause: farSocket.Deliver (relay/retire.go) takes the server's window updates for a reply, and the upload's next bytes for a further request.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../outside.sh"
source "$(dirname "$0")/nodes.inc"

nsenter -t $far -n node -e '
require("http2").createServer((req, res) => {
  let n = 0; console.log("request")
  req.on("data", d => n += d.length).on("end", () => res.end()).on("close", () => console.log("got", n))
}).listen(8000, "198.51.100.2", () => console.log("listening"))' >"$WORK/mock" 2>&1 &
within 20 grep -q listening "$WORK/mock" || broken "the mock does not listen"

up_with_outside
stop_timeout egress-1 30s
sleep 2
stet run --name a --durable-connections --outbound 198.51.100.2 -- sh -c '
  head -c 4600000 /dev/zero >file
  curl -sS --http2-prior-knowledge --limit-rate 200000 -T file http://198.51.100.2:8000/; echo "end: $?"; sleep 600' >/dev/null || broken "run"
within 30 grep -q request "$WORK/mock" || broken "the upload did not begin"
began=$SECONDS
[[ ${CONTROL:-} ]] || kill -TERM "$(pid_of egress egress-1)" || broken "no egress node"
said() { stet logs a 2>&1 | grep "^$1"; }
within 60 said end: || wrong "the upload hangs"
[[ $(said end:) == "end: 0" ]] && right "the upload ended after $((SECONDS - began)) s"
((SECONDS - began < 28)) || broken "the upload was too slow for the stop-timeout"
wrong "reset $((SECONDS - began)) s into a stop-timeout of 30 s, and the server $(grep ^got "$WORK/mock") of 4600000 bytes: $(said curl:)"
