"""Tries every way out of an actor, on cues that a test puts into one instance's /run/stet.

A cue is a link whose target is the name under which the instance then speaks.
"""

import os
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable

FAR = "198.51.100.2"


def say(*words: object) -> None:
    sys.stdout.write(" ".join(map(str, words)) + "\n")


def read(name: str) -> str:
    with open("/run/stet/" + name) as file:
        return file.read().strip()


def cue(name: str) -> str:
    while not os.path.islink("/run/stet/" + name):
        time.sleep(0.01)
    return os.readlink("/run/stet/" + name)


def background(work: Callable[[], None]) -> None:
    def run() -> None:
        try:
            work()
        except OSError as error:
            say(work.__name__, "fails:", type(error).__name__)

    threading.Thread(target=run, daemon=True).start()


stream, talk, pooled = (socket.create_connection((FAR, 8000)) for _ in range(3))
server = socket.create_server(("", 7000))


@background
def churn() -> None:
    """Makes every cut too large to travel with its swap."""
    ballast = bytearray(4 << 20)
    while True:
        ballast[:] = os.urandom(len(ballast))
        time.sleep(0.05)


@background
def notice() -> None:
    while read("epoch") == "1":
        time.sleep(0.01)
    say("restored from", read("generation"))


@background
def reader() -> None:
    for line in stream.makefile():
        say("read", line.strip())


@background
def user() -> None:
    pooled.sendall(cue("use").encode())


@background
def pool() -> None:
    pooled.recv(1)


@background
def serve() -> None:
    while True:
        with server.accept()[0] as client:
            client.recv(9999)
            client.sendall(b"HTTP/1.0 200 OK\r\n\r\n" + cue("act").encode())


@background
def checkpoint() -> None:
    who = cue("act")
    with socket.socket(socket.AF_UNIX) as own:
        own.connect("/run/stet/socket")
        own.sendall(f"POST /checkpoint?label={who} HTTP/1.0\r\n\r\n".encode())
        say(who, "asks for a checkpoint")
        say(who, "is answered", own.recv(12).decode())


@background
def act() -> None:
    who = cue("act")
    os.symlink(who, "note")
    socket.socket(type=socket.SOCK_DGRAM).sendto(who.encode(), (FAR, 9000))
    for step in range(1, 11):
        say(who, "works on", step)
        time.sleep(0.1)


@background
def speak() -> None:
    who = cue("talk")
    talk.sendall(who.encode() + b"\n")


clients = {
    "python": ["python3", "-c", "import sys, urllib.request as r; r.urlopen(input())"],
    "node": ["node", "-e", "fetch(require('fs').readFileSync(0, 'utf8'))"],
    "curl": ["sh", "-c", 'read url; curl -sf "$url"'],
}
waiting = {name: subprocess.Popen(args, stdin=subprocess.PIPE) for name, args in clients.items()}


@background
def ask() -> None:
    who = cue("ask")
    for name, client in waiting.items():
        assert client.stdin
        with client.stdin:
            client.stdin.write(f"http://far.example:8080/{who}/{name}\n".encode())
    say(who, "asks")
    direct = socket.create_connection((FAR, 8080))
    direct.sendall(f"GET /{who}/socket HTTP/1.0\r\n\r\n".encode())
    say(who, "has asked:", *(client.wait() for client in waiting.values()))


say("ready")
say(cue("exit"), "exits")
os._exit(len(cue("exit")))
