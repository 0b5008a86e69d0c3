#!/bin/bash
# `wait` succeeds only if the far end has all that the program sent.
# On a cluster of `stet up --direct`, a job uploads to a reader of 1 kB/s, and exits. The hub takes the bytes, and keeps only the connection's end back.
# The worker gives up after 30 s, and takes an end alone for nothing that could be missed (node/relay/flush.go). `down` would then drop the rest.
source "$(dirname "$0")/../lib.sh"
[[ ${CONTROL:-} ]] && pause=0 || pause=0.1
unshare -n sleep 300 & near=$!
unshare -n sleep 300 & far=$!
apart() { grep -qx sleep "/proc/$near/comm" && grep -qx sleep "/proc/$far/comm"; }
within 20 apart || broken "no network namespaces"
nsenter -t $near -n sh -ec "ip link add out type veth peer name out netns $far; ip addr add 198.51.100.1/24 dev out; ip link set out up" || broken "no link"
nsenter -t $far -n sh -ec 'ip addr add 198.51.100.2/24 dev out; ip link set out up' || broken "no link"
nsenter -t $far -n python3 -uc '
import socket, sys, time
server = socket.socket()
server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
server.bind(("198.51.100.2", 9000))
server.listen()
reader, count = server.accept()[0], 0
while data := reader.recv(100):
    count += len(data)
    print(count)
    time.sleep(float(sys.argv[1]))' $pause >"$WORK/read" &
up --port 0 --workers 1 --direct --egress-netns "/proc/$near/ns/net" --resolvers 198.51.100.2
stet run --name job -- python3 -c 'import socket; socket.create_connection(("198.51.100.2", 9000)).sendall(bytes(70000))' >/dev/null || broken "no actor"
timeout 90 "$STET" wait job >/dev/null 2>&1 || right "wait fails"
within 2 grep -qx 70000 "$WORK/read" || wrong "wait has succeeded, and the reader has $(tail -1 "$WORK/read") of 70000 bytes"
right "all has arrived"
