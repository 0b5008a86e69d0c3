"""An actor with two open connections. It has its count echoed by the address in its arguments, and streams it to whoever asks on port 8080."""

import itertools
import socket
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

PAUSE = 0.5


class Stream(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        for n in itertools.count(1):
            self.wfile.write(b"%d\n" % n)
            time.sleep(PAUSE)


def talk() -> None:
    with socket.create_connection((sys.argv[1], int(sys.argv[2]))) as far, far.makefile("rb") as echoes:
        print("connected", flush=True)
        for n in itertools.count(1):
            far.sendall(b"%d\n" % n)
            if echoes.readline() != b"%d\n" % n:
                return
            time.sleep(PAUSE)


threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 8080), Stream).serve_forever).start()
while True:
    try:
        talk()
    except OSError as error:
        print(error, flush=True)
    time.sleep(PAUSE)
