#!/bin/bash
# A copy's process is killed while it renames its files into an existing tree. CONTROL=1 sends it signal 0 instead.
source "$(dirname "$0")/../lib.sh"

up --port 0 --workers 1
tree='
import os, sys
for i in range(2000):
    os.makedirs(d := f"{sys.argv[1]}/d{i:04}")
    open(d + "/f", "w").write(sys.argv[2] + "\n")'
{ python3 -c "$tree" "$WORK/tree" new && stet run --name a -- sleep infinity && stet exec a -- python3 -c "$tree" tree old; } >/dev/null || broken "no trees"
[[ ${CONTROL:-} == 1 ]] && signal=0 || signal=9
timeout 90 "$STET" exec a -- python3 -c '
import glob, os, sys
open("watching", "w").close()
while open("tree/d0000/f").read() != "new\n": pass
for process in glob.glob("/proc/[0-9]*"):
    try:
        if b"STET_COPY_RECORD=" in open(process + "/environ", "rb").read(): os.kill(int(process[6:]), int(sys.argv[1]))
    except OSError: pass' "$signal" &
killer=$!
within 30 stet exec a -- test -e watching || broken "nothing watches the tree"
timeout 90 "$STET" cp "$WORK/tree" a:. 2>"$WORK/cp.log"
wait "$killer" || broken "the copy has not begun: $(<"$WORK/cp.log")"
ages() { stet exec a -- sh -c 'cat tree/d*/f' | sort | uniq -c | xargs; }
whole() { [[ $(ages) =~ ^2000\ (old|new)$ ]]; }
within 10 whole || wrong "the tree has $(ages) files: $(<"$WORK/cp.log")"
right "the tree has $(ages) files"
