"""Reaches a state in a sandbox that no restore can make, once /app/enter exists, and leaves it once /app/leave does.

It raises a setting that is not saved, and a socket joins one more multicast group than the usual value allows.
Its argument is the MiB that it keeps rewriting. With "full" behind that, the socket has all the other groups from the start.
"""

import itertools
import os
import socket
import struct
import sys
import time
from pathlib import Path

memory = bytearray(int(sys.argv[1]) << 20)


def reach(step: str, following: str) -> None:
    Path("/app/step").write_text(step)
    while not Path(following).exists():
        memory[:] = os.urandom(len(memory))
        time.sleep(0.1)


def join(member: socket.socket, number: int) -> None:
    group = socket.inet_pton(socket.AF_INET6, f"ff05::1:{number:x}")
    member.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP, group + struct.pack("I", 1))


def fill(member: socket.socket) -> int:
    """Joins as many groups as the limit of a new namespace allows, and returns how many those are."""
    for number in itertools.count():
        try:
            join(member, number)
        except OSError:
            break
    return number


member = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
most = fill(member) if sys.argv[2:] == ["full"] else 0
reach("before", "/app/enter")
most = most or fill(member)
Path("/proc/sys/net/core/optmem_max").write_text(str(1 << 20))
join(member, most)
reach("inside", "/app/leave")
member.close()
reach("after", "/app/end")
