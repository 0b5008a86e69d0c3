"""Stops the actor's programs and leaves them nothing to spare, so that a restore has nothing either.

It takes all blocks, inodes and memory, lowers the limits on descriptors, and changes the modes, owners
and names of the files in use. It then says so in the actor's log, and undoes all that at SIGUSR1.
"""

import contextlib
import errno
import glob
import os
import resource
import signal
import stat
import sys
import time
from collections.abc import Iterator

SPARE_MEMORY = 48 << 20  # for the kernel's own, the files in use, and the command that ends the pressure
undo = contextlib.ExitStack()


def others() -> list[int]:
    return [int(name) for name in os.listdir("/proc") if name.isdigit() and int(name) not in (1, os.getpid())]


def read(path: str) -> str:
    with contextlib.suppress(OSError), open(path) as f:
        return f.read()
    return ""


def stop() -> None:
    undo.callback(os.kill, -1, signal.SIGCONT)
    calm = 0
    while calm < 3:
        os.kill(-1, signal.SIGSTOP)
        time.sleep(0.05)
        states = {read(path).rpartition(") ")[2][:1] for pid in others() for path in glob.glob(f"/proc/{pid}/task/*/stat")}
        calm = 0 if "R" in states else calm + 1


def limit_descriptors() -> None:
    for pid in others():
        with contextlib.suppress(OSError):  # It is another user's.
            soft, hard = resource.prlimit(pid, resource.RLIMIT_NOFILE)
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (len(os.listdir(f"/proc/{pid}/fd")), hard))
            undo.callback(resource.prlimit, pid, resource.RLIMIT_NOFILE, (soft, hard))


def files_in_use() -> Iterator[str]:
    for pid in others():
        for link in glob.glob(f"/proc/{pid}/fd/*") + [f"/proc/{pid}/cwd", f"/proc/{pid}/exe"]:
            with contextlib.suppress(OSError):
                yield os.readlink(link)
        yield from (line[line.find("/") :] for line in read(f"/proc/{pid}/maps").splitlines() if "/" in line)


def change_files() -> None:
    own = {path for path in files_in_use() if path.startswith(("/app/", "/tmp/", "/dev/shm/", "/var/")) and os.path.exists(path)}
    for path in sorted(own, reverse=True):  # Each comes before its directory.
        was = os.stat(path)
        undo.callback(os.chmod, path, stat.S_IMODE(was.st_mode))
        undo.callback(os.chown, path, was.st_uid, was.st_gid)
        os.chown(path, 4242, 4242)
        os.chmod(path, 0)
        os.rename(path, path + ".pressed")
        undo.callback(os.rename, path + ".pressed", path)


def fill_disk() -> None:
    os.mkdir("/srv/pressure")
    undo.callback(os.rmdir, "/srv/pressure")
    ballast = undo.enter_context(open("/srv/pressure/ballast", "wb"))
    os.unlink(ballast.name)
    end, size, files = 0, 1 << 30, 0
    with contextlib.suppress(OSError):
        while True:
            os.mknod(f"/srv/pressure/{files}")
            undo.callback(os.unlink, f"/srv/pressure/{files}")
            files += 1
    while size >= 4096:
        try:
            os.posix_fallocate(ballast.fileno(), end, size)
            end += size
        except OSError as e:
            assert e.errno == errno.ENOSPC, e
            size //= 2
    room = os.statvfs("/")
    assert room.f_bavail == room.f_favail == 0, room


def fill_memory(limit: int) -> bytes:
    used = 0
    for pid in [*others(), os.getpid()]:
        text = read(f"/proc/{pid}/smaps_rollup") or read(f"/proc/{pid}/status")  # Of another user's, only that can be read.
        used += sum(int(line.split()[1]) << 10 for line in text.splitlines() if line.startswith(("Pss_Anon:", "Pss_Shmem:", "RssAnon:", "RssShmem:")))
    return b"x" * max(0, limit - used - SPARE_MEMORY)


def main() -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    sys.stdout = sys.stderr = open(f"/proc/{min(others())}/fd/9", "w")  # A command that asked would be stopped too.
    with undo:
        stop()
        limit_descriptors()
        change_files()
        fill_disk()
        held = fill_memory(int(sys.argv[1]))
        print("\npressed", sys.argv[2], os.getpid(), flush=True)
        signal.sigwait([signal.SIGUSR1])
        del held


main()
