#!/bin/bash
# connections.md: when a program exits the far end "gets all that was sent, and the end. The exit is recorded after that".
# A job sends 2.5 MB to a busy server, closes and exits. Its host dies while Stet flushes. The actor is then "exited" with code 0, and the server gets half.
# Cause: routine cuts go on during Set.Flush (relay/flush.go), and commit the exit without the bytes that have yet to leave. Without an egress node the connection dies with the host.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../outside.sh"

nsenter -t $far -n python3 -uc '
import os, socket, sys, time
l = socket.create_server(("198.51.100.2", 8000)); print("listening")
while True:
    s, n = l.accept()[0], 0
    while not os.path.exists(sys.argv[1]): time.sleep(0.1)
    try:
        while data := s.recv(65536): n += len(data)
        print("got", n); s.close()
    except OSError as e: print("got", n, e)
' "$WORK/go" >"$WORK/mock" 2>&1 &
within 20 grep -q listening "$WORK/mock" || broken "the mock does not listen"

up --port 0 --workers 2 --direct --egress-netns /proc/$near/ns/net --resolvers 198.51.100.2
stet run --name a --outbound 198.51.100.2 -- python3 -uc '
import os, socket, time
while not os.path.exists("begin"): time.sleep(0.1)
s = socket.create_connection(("198.51.100.2", 8000))
s.sendall(bytes(2500000)); s.close(); print("sent")
' >/dev/null || broken "run"
node=$(field a node)
stet exec a -- touch begin
within 30 sh -c "'$STET' logs a | grep -q sent" || broken "the job did not send"
sleep 7  # A routine checkpoint is due.
runs a || broken "the exit was recorded before the server had read"
[[ ${CONTROL:-} ]] || stet fault kill "$node" >/dev/null
sleep 8; touch "$WORK/go"
exited() { [[ $(field a state) == exited ]]; }
within 90 exited || wrong "the actor is $(field a state)"
within 15 grep -qx 'got 2500000' "$WORK/mock"
grep -qx 'got 2500000' "$WORK/mock" || [[ $(field a exit_code) != 0 ]] || wrong "exit code 0 for 2500000 bytes, and the server $(grep ^got "$WORK/mock" || echo waits)"
right "the server $(grep ^got "$WORK/mock")"
