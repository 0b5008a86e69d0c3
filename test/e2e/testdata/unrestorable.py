"""Reaches a state in a sandbox that no restore can make, once /app/enter exists, and leaves it once /app/leave does.

It fills a socket's queue and then lowers the limit on that. Its argument is the MiB that it keeps rewriting.
"""

import os
import socket
import sys
import time
from pathlib import Path

memory = bytearray(int(sys.argv[1]) << 20)


def reach(step: str, following: str) -> None:
    Path("/app/step").write_text(step)
    while not Path(following).exists():
        memory[:] = os.urandom(len(memory))
        time.sleep(0.1)


def overfill() -> list[socket.socket]:
    limit = Path("/proc/sys/net/unix/max_dgram_qlen")
    limit.write_text("100")
    server, *clients = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(9))
    server.bind("\0queue")
    for client in clients:
        client.connect("\0queue")
        client.send(b"x")
    limit.write_text("2")
    return [server, *clients]


reach("before", "/app/enter")
sockets = overfill()
reach("inside", "/app/leave")
for s in sockets:
    s.close()
reach("after", "/app/end")
