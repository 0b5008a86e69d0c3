#!/bin/bash
# Places in directories come back. A sandbox keeps a place from telldir in a directory of its tmpfs.
# After a restore seekdir leads to another name: mounts.fill keeps the order of names, and not their positions.
# The control has no restore.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/sandbox.inc"

start <<'PY'
sandbox(), tmpfs()
for i in range(100):
    write(f"file-{i}", "")
libc.opendir.restype = libc.readdir.restype = libc.telldir.restype = ctypes.c_void_p
stream = ctypes.c_void_p(libc.opendir(b"."))
read = lambda: (entry := libc.readdir(stream)) and ctypes.string_at(entry + 19)
for _ in range(50):
    read()
place, name = libc.telldir(stream), read()
pause()
libc.seekdir(stream, ctypes.c_void_p(place))
expect(read(), name)
PY
same "the name at a place from telldir"
