"""A self-checking agent. workloads.go describes what it does."""

import json
import os
import random
import ssl
import subprocess
import time
import zlib
from collections import deque
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

CHUNK, PER_MIB = 16384, 64
TEXT = b"ABCDEFGHIJKLMNOPQRSTUVWXYZ012345" * (CHUNK // 32)
TOOL = 'while read -r n; do [ "$(wc -c <transcript)" -ge "$n" ] || touch torn; done'


def setting(name: str, otherwise: int) -> int:
    return int(os.environ.get(name, otherwise))


def pick(n: int) -> int:
    """Choose one of n chunks, and a few far more often than the rest."""
    return int(n * random.random() ** 3) * 1000003 % n


class Agent:
    def __init__(self) -> None:
        self.set_pace(setting("RATE_KIB", 5120), setting("SLEEP_MS", 1))
        self.silent = setting("SILENT", 0)
        self.tool = subprocess.Popen(["sh", "-c", TOOL], stdin=subprocess.PIPE, bufsize=0)
        self.mask = None if setting("DENSE", 0) else bytes(b & 15 for b in range(256))
        self.memory_chunks = setting("MEMORY_MIB", 64) * PER_MIB
        self.file_chunks = setting("FILES_MIB", 64) * PER_MIB
        self.versions = [0] * (self.memory_chunks + self.file_chunks)
        self.sums = [0] * len(self.versions)
        self.context = [self.renew(i, bytearray(TEXT)) for i in range(self.memory_chunks)]
        os.mkdir("work")
        for f in range(self.file_chunks // PER_MIB):
            first = self.memory_chunks + f * PER_MIB
            Path(f"work/{f}").write_bytes(b"".join(self.renew(first + j, bytearray(TEXT)) for j in range(PER_MIB)))
        self.transcript = os.open("transcript", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.history: deque[dict[str, int]] = deque(maxlen=1000)
        self.marks = deque([{"ms": 0, "turn": 0}], maxlen=256)
        self.turn = self.writes = self.written = 0
        self.debt = self.gap = 0.0
        self.bad = ""
        self.last = self.last_tool = time.monotonic()

    def set_pace(self, rate_kib: int, rest_ms: int) -> None:
        self.rate = rate_kib / 16
        self.sleep = rest_ms / 1000

    def renew(self, i: int, chunk: bytearray) -> bytearray:
        """Make new content for chunk i, in the first half of each 64 bytes."""
        fresh = memoryview(ssl.RAND_bytes(CHUNK // 2).translate(self.mask)).cast("Q")
        words = memoryview(chunk).cast("Q")
        for w in range(4):
            words[w::8] = fresh[w::4]
        self.sums[i] = zlib.crc32(chunk, self.versions[i])
        return chunk

    def require(self, holds: bool, problem: str) -> None:
        if not holds and not self.bad:
            self.bad = problem

    def visit(self, i: int, rewrite: bool) -> None:
        """Check a chunk, and perhaps give it a new version."""
        file, slot = divmod(i - self.memory_chunks, PER_MIB)
        fd = -1 if file < 0 else os.open(f"work/{file}", os.O_RDWR)
        found = self.context[i] if fd < 0 else bytearray(os.pread(fd, CHUNK, slot * CHUNK).ljust(CHUNK))
        self.require(zlib.crc32(found, self.versions[i]) == self.sums[i], f"chunk {i} is wrong")
        if rewrite:
            self.versions[i] += 1
            self.writes += 1
            self.renew(i, found)
            if fd >= 0:
                os.pwrite(fd, found, slot * CHUNK)
        if fd >= 0:
            os.close(fd)

    def step(self) -> None:
        ms = time.time_ns() // 1_000_000
        if ms - self.marks[-1]["ms"] >= 200:
            self.marks.append({"ms": ms, "turn": self.turn})
        now = time.monotonic()
        self.gap = max(self.gap, now - self.last - self.sleep)
        self.debt = min(self.debt + (now - self.last) * self.rate, PER_MIB)
        self.last = now
        thought = sum(i * self.turn % 7 for i in range(2000))
        while self.debt >= 1:
            self.debt -= 1
            if self.writes % 8 == 7:
                self.visit(self.memory_chunks + pick(self.file_chunks), True)
            else:
                self.visit(pick(self.memory_chunks), True)
        self.turn += 1
        self.history.append({"turn": self.turn, "thought": thought})
        self.require(os.path.getsize("transcript") == self.written, "the transcript disagrees with memory")
        if not self.silent:
            self.written += os.write(self.transcript, b"%d\n" % self.turn)
        if self.rate > 0 and now - self.last_tool > 1 and self.tool.stdin:
            self.last_tool = now
            self.tool.stdin.write(b"%d\n" % self.written)

    def check(self) -> None:
        for i in range(len(self.versions)):
            self.visit(i, False)
        self.require(sum(self.versions) == self.writes, "the versions disagree with their count")
        self.require(not os.path.exists("torn") and self.tool.poll() is None, "the tool shell disagrees")
        self.last = time.monotonic()


agent = Agent()


class Handler(BaseHTTPRequestHandler):
    timeout = 1

    def do_GET(self) -> None:
        if self.path == "/check":
            agent.check()
        elif self.path.startswith("/pace/"):
            agent.set_pace(*map(int, self.path.split("/")[2:]))
        marks = list(agent.marks) if self.path == "/marks" else []
        body = json.dumps({"turn": agent.turn, "gap_ms": agent.gap * 1000, "bad": agent.bad, "marks": marks}).encode()
        agent.gap = 0
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


server = HTTPServer(("127.0.0.1", 8080), Handler)
while True:
    agent.step()
    server.timeout = agent.sleep
    server.handle_request()
