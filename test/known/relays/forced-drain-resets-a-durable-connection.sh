#!/bin/bash
# connections.md: connections carry on through a drain, a drain names each that it ends, durable ones wait "while the actor waits for a worker", and only an anchor's
# death, a rollback or a recovery repeats an effect. `node drain --force` saves the actor, resets its durable call without a word, and curl's retry pays again.
# CONTROL=1 kills the host instead, which is harmless. Cause: the leader's ForceStop (placement/reconcile.go) is not Unasked, so lastCut (worker/steps.go) packs nothing.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../outside.sh"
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
stet run --name a --node worker-1 --durable-connections --outbound 198.51.100.2 -- sh -c '
  curl -sS --retry 3 --retry-all-errors -X POST http://198.51.100.2:8000/pay; echo "end: $?"; sleep 600' >/dev/null || broken "run"
within 30 grep -q payment "$WORK/mock" || broken "no payment"
epoch=$(field a epoch)
stet node drain worker-2 >/dev/null  # There is no room for now.
if [[ ${CONTROL:-} ]]; then stet fault kill worker-1; else stet node drain worker-1 --force --timeout 2s; fi
stet node uncordon worker-2 >/dev/null
within 120 runs_after a "$epoch" || broken "the actor has not left"
sleep 3; touch "$WORK/answer"
said() { stet logs a 2>&1 | grep "^$1"; }
within 60 said end: || wrong "the call hangs"
payments=$(grep -c payment "$WORK/mock")
((payments == 1)) || wrong "the payment was posted $payments times: $(said curl: | head -1)"
right "one payment"
