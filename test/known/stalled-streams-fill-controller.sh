#!/bin/bash
# Each stream that a tenant leaves unread holds memory of a controller, and nothing bounds their number.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
heap() { stet node metrics controller-1 | awk '$1 == "go_memstats_heap_inuse_bytes" { printf "%d", $2 / 1048576 }'; }
token=$(stet token create --tenant noisy 2>/dev/null) || broken "token"
(eval "$token" && stet run --name chatty -- sh -c 'head -c 16000000 /dev/urandom; sleep infinity' >/dev/null) || broken "run"
sleep 2
before=$(heap)
(eval "$token" && exec python3 -uc '
import os, socket, ssl, time
from urllib.parse import urlsplit
url, key = urlsplit(os.environ["STET_API_URL"].split(",")[0]), os.environ["STET_API_KEY"].encode()
tls, held, body = ssl.create_default_context(cafile=os.environ["STET_CA"]), [], b"\0\0\0\0\x11{\"name\":\"chatty\"}"
for _ in range(150):
    held.append(tls.wrap_socket(socket.create_connection((url.hostname, url.port)), server_hostname="controller.stet"))
    held[-1].sendall(b"POST /stet.v1.StetService/Logs HTTP/1.1\r\nHost: stet\r\nAuthorization: Bearer %s\r\n" % key
        + b"Content-Type: application/connect+json\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
print("held")
time.sleep(120)' >"$WORK/readers" 2>&1) &
within 60 grep -q held "$WORK/readers" || broken "readers: $(tail -1 "$WORK/readers")"
sleep 20
grown=$(($(heap) - before))
((grown < 100)) || wrong "150 unread streams hold $grown MiB of the controller"
right "150 unread streams hold $grown MiB"
