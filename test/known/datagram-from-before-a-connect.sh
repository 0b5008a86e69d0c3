#!/bin/bash
# A SO_REUSEPORT socket holds a datagram from before it connected to another peer, and an unconnected
# socket on its port has a lower number. CONTROL=1 takes a checkpoint in place of the move.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

mkdir "$WORK/app"
cat >"$WORK/app/p.py" <<'END'
import os, select, time
from socket import *
servers, sessions, client = [], [], socket(AF_INET, SOCK_DGRAM)
for port in range(7000, 7024):
    server, session, address = socket(AF_INET, SOCK_DGRAM), socket(AF_INET, SOCK_DGRAM), ('127.0.0.1', port)
    for s in server, session: s.setsockopt(SOL_SOCKET, SO_REUSEPORT, 1)
    session.bind(address); client.sendto(b'early', address); select.select([session], [], [])
    session.connect(('127.0.0.1', 9)); server.bind(address)
    servers.append(server); sessions.append(session)
print('ready', flush=True)
while not os.path.exists('go'): time.sleep(.05)
print('moved', len(select.select(servers, [], [], 0)[0]), flush=True)
time.sleep(99)
END

up --port 0
says() { stet logs a 2>/dev/null | grep "$1"; }
stet run --name a --copy "$WORK/app" -- python3 p.py >/dev/null || broken run
within 20 says ready || broken "no start"
stet "$([[ ${CONTROL:-} ]] && echo checkpoint || echo move)" a >/dev/null || broken move
stet exec a -- touch /app/go
within 20 says moved || broken "no result"
says 'moved 0' >/dev/null || wrong "$(says moved) of 24 datagrams to another socket"
right "each datagram is in its socket"
