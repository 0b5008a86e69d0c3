#!/bin/bash
# A sandbox comes back with its capabilities. Root of `unshare -Ur` may inspect a process there that makes itself undumpable.
# If that comes after a restore it gives EACCES: the process got its memory before it entered the user namespace, and the kernel
# judges by the namespace of the memory (task/route.go). The control has no restore.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/sandbox.inc"

start <<'PY'
sandbox()
if (child := os.fork()) == 0:
    os.setsid(), os.execvp("python3", ["python3", "-c", "import ctypes, os; os.mkfifo('/app/hide'); open('/app/hide').read(); ctypes.CDLL(None).prctl(4, 0, 0, 0, 0); os.mkdir('/app/in'); os.read(os.pipe()[0], 1)"])
while not os.path.exists("/app/hide"):
    time.sleep(0.1)
pause()
write("/app/hide", "")
while not os.path.exists("/app/in"):
    time.sleep(0.1)
expect(attempt(os.readlink, f"/proc/{child}/cwd"), "/app")
PY
same "a link in /proc of an undumpable process"
