#!/bin/bash
# Owed (connections.md): with --durable-connections no failover ends a connection or repeats an effect; in an upgrade the flag is refused.
# Trigger: all nodes of operate.md's list are upgraded. That list lacks the egress node, and `node ls` does not show an old one.
# Got: the flag is accepted, and a host's death resets the connection, so the program posts its payment again.
# Cause: the cluster's version counts only egress nodes that announce themselves (leader/members.go). CONTROL=1 upgrades it too.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../outside.sh"
source "$(dirname "$0")/old.inc"
nsenter -t $far -n python3 -uc '
import http.server, os, socketserver, sys, time
class Bank(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        print("paid")
        while not os.path.exists(sys.argv[1]): time.sleep(0.1)
        self.send_response(200); self.end_headers()
server = socketserver.ThreadingTCPServer(("198.51.100.2", 8000), Bank)
print("listening"); server.serve_forever()
' "$WORK/answer" >"$WORK/mock" 2>/dev/null &
within 20 grep -q listening "$WORK/mock" || broken "the mock does not listen"
old_up --port 0 --workers 2 --egress-netns /proc/$near/ns/net --resolvers 198.51.100.2
replace stet store-{1,2,3} controller-{1,2,3} gateway-1 ${CONTROL:+egress-1} worker-{1,2} || broken "upgrade"
start() {
  stet run --name a --durable-connections -- sh -c '
    until curl -sS -X POST http://198.51.100.2:8000/pay; do sleep 1; done; touch done; sleep infinity' 2>"$WORK/err"
}
if ! within 20 start; then
  [[ -z ${CONTROL:-} ]] && grep -qiE 'upgrade|egress' "$WORK/err" && right "refused: $(cat "$WORK/err")"
  broken "run: $(cat "$WORK/err")"
fi
if ! within 30 grep -q paid "$WORK/mock"; then
  [[ -z ${CONTROL:-} ]] && stet inspect a | grep -qi egress && right "it waits for an egress node, and says so"
  wrong "the flag was accepted, and the actor cannot connect: $(stet logs a 2>&1 | tail -1)"
fi
host_dies a
sleep 3; touch "$WORK/answer"
within 60 stet exec a -- test -e 'done' || wrong "the program has not finished"
paid=$(grep -c paid "$WORK/mock")
((paid == 1)) || wrong "one payment was posted $paid times: $(stet logs a 2>&1 | grep curl); listed egress nodes: $(stet node ls | grep -c egress)"
right "the payment was posted once"
