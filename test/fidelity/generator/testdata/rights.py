"""A seeded family whose members take hold of things, give up rights, and fork, in random order.

Most things could not be made again with the rights that their holder has left. Each line of input
has every member compare all that it holds with what it saw at the end of its steps.
"""

import ctypes
import errno
import fcntl
import mmap
import os
import random
import select
import signal
import socket
import struct
import sys
import termios
import threading
import traceback
from collections.abc import Callable
from pathlib import Path

Look = Callable[[], object]

USER, MOUNT, PID, NET, IPC = 0x10000000, 0x20000, 0x20000000, 0x40000000, 0x8000000
RDONLY, REMOUNT, BIND, REC = 1, 32, 4096, 16384
SHMGET, SHMAT, SEMGET, SEMOP, SEMCTL, PTRACE, CAPSET, PRCTL, MOUNT_CALL = 29, 30, 64, 65, 66, 101, 126, 157, 165
MQ_OPEN, INOTIFY_INIT, INOTIFY_ADD_WATCH, UNSHARE, RULESET, ADD_RULE, RESTRICT = 240, 253, 254, 272, 444, 445, 446
SET_DUMPABLE, NO_NEW_PRIVS, SEIZE = 4, 38, 0x4206
ONLY_FOR_OPEN = 0x8000 | os.O_NOFOLLOW

libc = ctypes.CDLL(None, use_errno=True)
libc.syscall.restype = ctypes.c_long
chance = random.Random(int(sys.argv[1]))
kept: list[object] = []


def call(number: int, *args: int | str | bytes | None) -> int:
    result: int = libc.syscall(number, *(ctypes.c_long(a) if isinstance(a, int) else a.encode() if isinstance(a, str) else a for a in args))
    if result == -1:
        raise OSError(ctypes.get_errno(), "")
    return result


def attempt(look: Look) -> object:
    try:
        return look()
    except OSError as e:
        return errno.errorcode[e.errno or errno.EINVAL]


def name() -> str:
    return f"n{chance.getrandbits(48)}"


def path() -> str:
    return chance.choice(["/app/d/", "/tmp/", "/dev/shm/", "/usr/local/"]) + name()


def new_file() -> str:
    made = path()
    Path(made).write_bytes(chance.randbytes(8192))
    os.chmod(made, chance.choice([0o600, 0o644]))
    return made


def describe(fd: int) -> Look:
    return lambda: (fcntl.fcntl(fd, fcntl.F_GETFL) & ~ONLY_FOR_OPEN, os.fstat(fd).st_mode)


def hold_file() -> Look:
    made = new_file()
    fd = os.open(made, chance.choice([os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND, os.O_RDONLY | os.O_NOATIME]))
    attempt(chance.choice([
        lambda: None, lambda: os.unlink(made), lambda: fcntl.flock(fd, fcntl.LOCK_EX), lambda: fcntl.lockf(fd, fcntl.LOCK_SH),
        lambda: fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_RDLCK),
    ]))
    return lambda: (describe(fd)(), os.pread(fd, 16, 0), fcntl.fcntl(fd, fcntl.F_GETLEASE))


def hold_mapping() -> Look:
    made = new_file()
    with open(made, "r+b") as f:
        pages = mmap.mmap(f.fileno(), 0, chance.choice([mmap.MAP_SHARED, mmap.MAP_PRIVATE]))
    pages[0] = 1
    if chance.random() < 0.3:
        os.unlink(made)
    return lambda: pages[:8] + pages[-8:]


def hold_proc() -> Look:
    return describe(os.open("/proc/" + chance.choice(["self/maps", "self/environ", "self/mem", "self/status", "self/mounts", "self", "1/stat", "meminfo"]), os.O_RDONLY))


def hold_directory() -> Look:
    made = path()
    os.mkdir(made, chance.choice([0o700, 0o755]))
    os.chdir(chance.choice([made, made, "/proc/self", "/proc", "/dev"]))
    if chance.random() < 0.2:
        os.rmdir(made)
    return os.getcwd


def hold_fifo() -> Look:
    made = path()
    os.mkfifo(made, 0o600)
    fd = os.open(made, os.O_RDWR)
    os.write(fd, b"data")
    return lambda: (describe(fd)(), fcntl.ioctl(fd, termios.FIONREAD, b"    "))


def hold_terminal() -> Look:
    _, slave = os.openpty()
    if chance.random() < 0.5:
        os.setsid()
        fcntl.ioctl(slave, termios.TIOCSCTTY, 0)
        slave = os.open("/dev/tty", os.O_RDWR)
        return lambda: (termios.tcgetattr(slave), os.tcgetpgrp(slave))  # It may come back under its other name.
    return lambda: (describe(slave)(), os.isatty(slave))


def hold_connection() -> Look:
    addresses: list[str | tuple[str, int]] = [path(), "\0" + name(), ("127.0.0.1", chance.randrange(1, 2000))]
    address = chance.choice(addresses)
    family = socket.AF_UNIX if isinstance(address, str) else socket.AF_INET
    kind = chance.choice([socket.SOCK_STREAM, socket.SOCK_DGRAM])
    server, client = socket.socket(family, kind), socket.socket(family, kind)
    kept.extend([server, client])
    server.bind(address)
    if kind == socket.SOCK_STREAM:
        server.listen()
    client.connect(address)
    client.send(b"data")
    if kind == socket.SOCK_STREAM and chance.random() < 0.5:
        server, _ = server.accept()
    select.select([server], [], [])
    return lambda: (server.getsockname(), client.getpeername(), len(select.select([server], [], [], 0)[0]))


def hold_segment() -> Look:
    address = call(SHMAT, call(SHMGET, 0, 8192, 0o600), 0, 0)
    ctypes.memmove(address, b"data", 4)
    return lambda: ctypes.string_at(address, 4)


def hold_semaphore() -> Look:
    semaphore, undo, get_value = call(SEMGET, 0, 1, 0o600), 0x1000, 12
    call(SEMOP, semaphore, struct.pack("Hhh", 0, 1, undo), 1)
    return lambda: call(SEMCTL, semaphore, 0, get_value)


def hold_queue() -> Look:
    return describe(call(MQ_OPEN, name(), os.O_RDWR | os.O_CREAT, 0o600, struct.pack("8q", 0, 1, 16, 0, 0, 0, 0, 0)))


def hold_watch() -> Look:
    fd = call(INOTIFY_INIT)
    call(INOTIFY_ADD_WATCH, fd, new_file(), 2)
    return lambda: fcntl.ioctl(fd, termios.FIONREAD, b"    ")


def hold_owner() -> Look:
    fd, _ = os.pipe()
    fcntl.fcntl(fd, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(fd, fcntl.F_SETFL, os.O_ASYNC)
    return lambda: fcntl.fcntl(fd, fcntl.F_GETOWN)


def hold_child() -> Look:
    """The child is a zombie, or traced, or neither."""
    fate = chance.randrange(3)
    if (child := os.fork()) == 0:
        while fate:
            signal.pause()
        os._exit(3)
    if fate == 0:
        os.waitid(os.P_PID, child, os.WEXITED | os.WNOWAIT)
    elif fate == 1:
        call(PTRACE, SEIZE, child, 0, 0)
    fd = os.pidfd_open(child)
    return lambda: select.select([fd], [], [], 0)


def hold_thread() -> Look:
    thread = threading.Thread(target=threading.Event().wait)
    thread.start()
    return thread.is_alive


def enter_namespaces() -> None:
    user, group = os.geteuid(), os.getegid()
    kinds = sum(kind for kind in (MOUNT, NET, IPC, PID) if chance.random() < 0.5)
    call(UNSHARE, USER | kinds)
    for file, text in ("setgroups", "deny"), ("uid_map", f"0 {user} 1"), ("gid_map", f"0 {group} 1"):
        attempt(lambda: Path("/proc/self", file).write_text(text))
    if kinds & PID and os.fork():
        os.wait()
        os._exit(1)
    if kinds & PID and kinds & MOUNT and chance.random() < 0.7:
        call(MOUNT_CALL, "proc", "/proc", "proc", 0, None)
    if kinds & NET:
        set_loopback()


def set_loopback() -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as s:
        fcntl.ioctl(s, 0x8914, struct.pack("16sH22x", b"lo", chance.random() < 0.7))


def change_mounts() -> None:
    place = os.path.dirname(path())
    if chance.random() < 0.5:
        call(MOUNT_CALL, "tmpfs", place, "tmpfs", 0, None)
    elif chance.random() < 0.5:
        call(MOUNT_CALL, place, place, None, BIND | REC, None)
    else:
        call(MOUNT_CALL, None, place, None, REMOUNT | BIND | RDONLY | os.statvfs(place).f_flag & 14, None)


def enter_landlock() -> None:
    handled = chance.choice([0x2, 0x4002, 0x7FFF, 0xFFFF])
    rules = call(RULESET, struct.pack("3Q", handled, chance.choice([0, 3]), chance.choice([0, 0, 1, 3])), 24, 0)
    for allowed in chance.sample(["/app", "/tmp", "/dev", "/usr", "/proc"], 3):
        fd = os.open(allowed, os.O_PATH)
        call(ADD_RULE, rules, 1, struct.pack("=Qi", handled, fd), 0)
        os.close(fd)
    call(PRCTL, NO_NEW_PRIVS, 1, 0, 0, 0)
    call(RESTRICT, rules, 0)
    os.close(rules)


def become_user() -> None:
    os.setresgid(1000, 1000, 1000)
    os.setresuid(1000, 1000, 1000)
    call(PRCTL, SET_DUMPABLE, 1, 0, 0, 0)


def drop_capabilities() -> None:
    call(CAPSET, struct.pack("Ii", 0x20080522, 0), bytes(24))


def change_root() -> None:
    os.chroot(chance.choice(["/app", "/tmp"]))


HOLDS = [value for key, value in list(globals().items()) if key.startswith("hold_")]
LOSSES = [enter_namespaces, enter_namespaces, set_loopback, change_mounts, change_mounts, enter_landlock, enter_landlock, become_user, drop_capabilities, change_root]


def live(requests: int, answers: int) -> None:
    """Takes the steps of a member. A child takes all of its own before its parent goes on, so the seed decides everything."""
    looks: list[tuple[str, Look]] = []
    story: list[str] = []
    children: list[tuple[int, int]] = []
    steps = 12
    while (steps := steps - 1) > 0:
        if chance.random() < 0.15:
            down, up, seed = os.pipe(), os.pipe(), chance.random()
            if os.fork():
                children.append((down[1], up[0]))
                os.read(up[0], 3)
            else:
                requests, answers, children = down[0], up[1], []
                story.append("fork")
                chance.seed(seed)
            continue
        step = chance.choice(HOLDS if chance.random() < 0.6 else LOSSES)
        if callable(result := attempt(step)):
            looks.append((step.__name__, result))
        if not isinstance(result, str):
            story.append(step.__name__)
    print(*story, flush=True)
    os.write(answers, b"ok\n")
    first = None
    while os.read(requests, 1):
        seen = [attempt(look) for _, look in looks]
        first = first or seen
        for (what, _), was, now in zip(looks, first, seen):
            if was != now:
                print("FAIL", what, "was", was, "and is", now, "after", *story, flush=True)
        for ask, hear in children:
            os.write(ask, b"\n")
            os.read(hear, 3)
        os.write(answers, b"ok\n")


signal.signal(signal.SIGIO, signal.SIG_IGN)
os.makedirs("/app/d", exist_ok=True)
try:
    live(0, 1)
except Exception:
    print("FAIL", traceback.format_exc(), flush=True)
