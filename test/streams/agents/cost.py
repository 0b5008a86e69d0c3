"""Prints what a connection to the outside costs."""

import http.client
import os
import socket
import statistics
import subprocess
import time
from collections.abc import Callable

URL = os.environ["MODEL_URL"]
HOST, PORT = URL.removeprefix("https://").split(":")


def timed(count: int, action: Callable[[], object]) -> str:
    took = []
    for _ in range(count):
        began = time.perf_counter()
        action()
        took.append((time.perf_counter() - began) * 1000)
    percentiles = statistics.quantiles(took, n=100)
    return f"{percentiles[49]:.2f} ms at p50 and {percentiles[98]:.2f} at p99"


def ping() -> None:
    kept.request("GET", "/ping")
    kept.getresponse().read()


kept = http.client.HTTPSConnection(HOST, int(PORT))
connect = timed(300, lambda: socket.create_connection((HOST, int(PORT))).close())
request = timed(2000, ping)
curl = ["curl", "-fsS", "--http1.1", "--cacert", os.environ["SSL_CERT_FILE"], "-o", "/dev/null", "-w", "%{speed_download}", URL + "/bulk"]
speeds = [round(float(subprocess.check_output(curl)) / 1e6) for _ in range(3)]
print(f"connect {connect}; request {request}; download {speeds} MB/s", end="")
