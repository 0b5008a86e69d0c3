#!/bin/bash
# With --durable-replies, a server sends its last reply and exits. A client that takes more than a second to read it is reset.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
stet run --name a --port 8000 --durable-replies -- python3 -c '
import socket
c = socket.create_server(("", 8000)).accept()[0]
c.recv(65536)
c.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 3000000\r\n\r\n" + bytes(3000000))
c.close()' >/dev/null || broken "run"
got=$(curl -sm 60 "$(field a 'urls["8000"]')" | (sleep 8 && wc -c))
((got == 3000000)) || wrong "the client got $got of 3000000 bytes, and the actor is $(field a state)"
right "the client got all"
