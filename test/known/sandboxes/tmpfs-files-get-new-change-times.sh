#!/bin/bash
# A tmpfs comes back with its files' times (fidelity.md, "What is saved of them"). After a restore each file in a
# sandbox's real tmpfs has a new change time, so tar says "file changed as we read it" and git must read all again.
# mounts.Node has only Atime and Mtime. The control has no restore.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/sandbox.inc"

start <<'PY'
sandbox(), tmpfs(options="size=1m")
write("file", "text")
before = os.stat("file").st_ctime_ns
pause()
expect(os.stat("file").st_ctime_ns, before)
PY
same "the change time of an untouched file"
