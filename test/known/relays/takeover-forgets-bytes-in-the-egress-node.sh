#!/bin/bash
# Promise (connections.md, Last bytes): code 0 becomes 74 if over 128 bytes of a closed connection were waiting when its egress node was lost.
# Trigger: the end of a closed upload waits in the egress node. MODE=move|restart|failover, and then that node dies; both: they die together;
# speaks: the server's greeting came after the write. CONTROL=1: only the egress node dies.
# Cause: newSocket and Deliver set keptAtInput to kept, so conn.owed forgets what the egress node still holds.
SIZE=${SIZE:-200000} MODE=${MODE:-move}; [[ ${CONTROL:-} ]] && MODE=none
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../outside.sh"
nsenter -t $far -n python3 -uc '
import os, socket, sys, time
l = socket.create_server(("198.51.100.2", 8000)); l.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096); print("listening")
s, n = l.accept()[0], 0
if sys.argv[2] == "speaks": time.sleep(1); s.send(b"hello")
while not os.path.exists(sys.argv[1]): time.sleep(0.1)
s.settimeout(20)
try:
    while data := s.recv(65536): n += len(data)
    print("got", n)
except OSError as e: print("got", n, "and then:", e)
s.close()' "$WORK/go" "${MODE:-}" >"$WORK/mock" 2>&1 &
within 20 grep -q listening "$WORK/mock" || broken "the mock does not listen"
nsenter -t $near -n sysctl -qw net.ipv4.tcp_wmem="4096 4096 4096" # Or the local uplink takes it all.
up_with_outside
stet run --name a --node worker-1 --outbound 198.51.100.2 -- python3 -uc '
import os, socket, sys
os.mkfifo("go")
s = socket.create_connection(("198.51.100.2", 8000))
os.mkfifo("more"); more = os.open("more", os.O_RDWR)
while os.read(more, 1) == b"y": s.sendall(bytes(100000))
if sys.argv[2] == "speaks": s.recv(5)
s.close(); print("sent"); open("go").read()' $SIZE "${MODE:-}" >/dev/null || broken run
sent() { stet logs a | grep -q sent; }
exited() { [[ $(field a state) == exited ]]; }
leave() { stet exec a -- sh -c ': >go' >/dev/null 2>&1; within 45 exited || broken "no exit"; code=$(field a exit_code); }
source "$(dirname "$0")/../relays/nodes.inc"
queued() { nsenter -t "$(pid_of egress egress-1)" -n ss -Htn dport = 8000 | awk '{n += $3} END {print n+0}'; }
within 10 stet exec a -- test -p more; SIZE=0 # Send until the local cluster's uplink is full, and the rest waits in the egress node.
until (($(queued) > 1000)) && sleep .4 && (($(queued) > 1000)); do stet exec a -- sh -c 'printf y >more'; ((SIZE += 100000, SIZE < 12000000)) || broken "nothing waits"; sleep .02; done
stet exec a -- sh -c 'printf n >more'
within 30 sent || broken "the actor did not send"
sleep 0.5; stet checkpoint a >/dev/null
case $MODE in
move) stet move a >/dev/null || broken move;;
restart) stet fault restart worker-1 >/dev/null; within 20 stet exec a -- true;;
failover) host_dies a;;
both) stet fault kill worker-1 >/dev/null;;
esac
[[ $MODE == both ]] || sleep 1
stet fault restart egress-1 >/dev/null
within 30 stet exec a -- true; sleep 2; touch "$WORK/go"; within 30 grep -q ^got "$WORK/mock"; leave
grep -qx "got $SIZE" "$WORK/mock" || [[ $code == 74 ]] || wrong "$MODE: of $SIZE the server $(grep ^got "$WORK/mock"); exit code $code, $(stet events a | grep -c unsent) unsent events"
right "$MODE: $(grep ^got "$WORK/mock"); exit code $code"
