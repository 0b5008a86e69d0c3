#!/bin/bash
# connections.md: while its anchor lives, no loss of a worker ends a durable connection, so "a payment is posted once". A worker loses its way to controllers
# and gateway, but not to the store or the egress node. Stet takes the actor off it, the call under way is reset, and curl's retry pays again.
# Cause: that takeover is a suspension in the head, and receiveConnections (node/actor/connections.go) keeps no connection for life.Resume.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../outside.sh"
source "$(dirname "$0")/nodes.inc"

nsenter -t $far -n python3 -uc '
import http.server, os, socketserver, sys, time
class Bank(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        print("payment")
        while not os.path.exists(sys.argv[1]): time.sleep(0.1)
        self.send_response(200); self.send_header("Content-Length", "0"); self.end_headers()
server = socketserver.ThreadingTCPServer(("198.51.100.2", 8000), Bank)
print("listening"); server.serve_forever()
' "$WORK/answer" >"$WORK/mock" 2>/dev/null &
within 20 grep -q listening "$WORK/mock" || broken "the mock does not listen"

up_with_outside
stet run --name a --node worker-1 --durable-connections --port 8000 --outbound 198.51.100.2 -- sh -c '
  curl -sS --retry 3 --retry-all-errors -X POST http://198.51.100.2:8000/pay; echo "end: $?"; sleep 600' >/dev/null || broken "run"
within 30 grep -q payment "$WORK/mock" || broken "no payment"
epoch=$(field a epoch) url=$(field a 'urls["8000"]') worker=$(pid_of worker worker-1) || broken "no worker"
if [[ ${CONTROL:-} ]]; then
  stet fault isolate worker-1 >/dev/null  # The larger fault is harmless.
else
  for address in $(stet node ls | awk '$2 == "controller" {print $4}') $(awk '/^peer-advertise:/ {print $2}' "$STET_DIR/bundles/gateway-1.yaml"); do
    nsenter -t "$worker" -n ip route add blackhole "${address%:*}" || broken "no partition"
  done
fi
curl -s -m 60 "$url/" >/dev/null &  # A request shows the gateway that it cannot reach the worker.
within 120 runs_after a "$epoch" || broken "the actor was not taken off its worker"
sleep 3; touch "$WORK/answer"
said() { stet logs a 2>&1 | grep "^$1"; }
within 60 said end: || wrong "the call hangs"
payments=$(grep -c payment "$WORK/mock")
((payments == 1)) || wrong "the payment was posted $payments times: $(said curl: | head -1)"
right "one payment, $(said end:)"
