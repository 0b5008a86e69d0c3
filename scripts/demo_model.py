"""Stands in for a model in the demo: it streams 200 words in 20 s, and prints a line for each request."""

import http.server
import socketserver
import time


class Model(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        print("asked")
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n")
        for n in range(200):
            self.wfile.write(b"word%d " % n)
            time.sleep(0.1)


server = socketserver.ThreadingTCPServer(("", 8000), Model)
print("listening")
server.serve_forever()
