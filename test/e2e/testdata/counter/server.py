"""Counts in memory, and never syncs a file."""

import http.server
import itertools
import os
import time

count = itertools.count(1)


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        verb, _, arg = self.path[1:].partition("/")
        if verb == "slow":
            time.sleep(float(arg))
        body = bytes(range(256)) * int(arg) if verb == "bytes" else str(next(count)).encode()
        if verb == "add":
            with open("last", "wb") as f:
                f.write(body)
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
        if verb == "exit":
            os._exit(0)

    def log_message(self, *args):
        pass


http.server.ThreadingHTTPServer.request_queue_size = 128
http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Handler).serve_forever()
