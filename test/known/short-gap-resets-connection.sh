#!/bin/bash
# The host of an egress node answers nothing for 4 s. A connection through it is reset, although TCP would have kept it.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

unshare -n sleep 200 &
near=$!
unshare -n sleep 200 &
far=$!
within 5 grep -qx sleep "/proc/$near/comm" || broken "no network namespace"
within 5 grep -qx sleep "/proc/$far/comm" || broken "no network namespace"
nsenter -t $near -n sh -ec "ip link add out type veth peer name out netns $far; ip addr add 198.51.100.1/24 dev out; ip link set out up" || broken "link"
nsenter -t $far -n sh -ec 'ip addr add 198.51.100.2/24 dev out; ip link set out up' || broken "link"
nsenter -t $far -n python3 -c '
import socket
c = socket.create_server(("", 8000)).accept()[0]
while c.send(c.recv(1)):
    pass' 2>/dev/null &
up --port 0 --workers 1 --egress-netns "/proc/$near/ns/net"
stet run --name a -- python3 -uc '
import socket, time
c = socket.create_connection(("198.51.100.2", 8000))
while c.send(b"x") and c.recv(1):
    print("echo")
    time.sleep(0.1)' >/dev/null || broken "run"
within 20 sh -c "\"$STET\" logs a | grep -q echo" || broken "no echo"
stet fault isolate egress-1 >/dev/null || broken "isolate"
sleep 4
stet fault heal egress-1 >/dev/null
sleep 5
runs a || wrong "after a gap of 4 s: $(stet logs a 2>&1 | tail -1)"
right "the connection has lasted"
