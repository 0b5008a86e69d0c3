#!/bin/bash
# An HTTP client that shuts down its sending side after its request gets the gateway's 502 in place of the actor's reply.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

ask() {
  python3 - "$(field a 'urls["8000"]')" "$1" <<'PYTHON'
import socket, sys, urllib.parse
url = urllib.parse.urlsplit(sys.argv[1])
client = socket.create_connection((url.hostname, url.port), 30)
client.sendall(f"GET {url.path}/ HTTP/1.0\r\n\r\n".encode())
if sys.argv[2] == "half-closed":
    client.shutdown(socket.SHUT_WR)
print(client.makefile().readline().strip())
PYTHON
}

up --port 0 --workers 1
stet run --name a -p 8000 -- python3 -m http.server 8000 >/dev/null || broken run
[[ $(ask open) == *200* ]] || broken "a client that stays open got no 200"
reply=$(ask half-closed)
[[ $reply == *200* ]] || wrong "a half-closed client got '$reply'"
right "a half-closed client got '$reply'"
