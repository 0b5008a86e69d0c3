#!/bin/bash
# A program reads a directory's mount id before a cut, and looks for it in mountinfo after the restore, as Codex can.
source "$(dirname "$0")/../lib.sh"

up --port 0 --workers 1
said=$(fork_says python3 -uc '
import os, re
mount = re.search(r"mnt_id:\s*(\d+)", open("/proc/self/fdinfo/%d" % os.open("/tmp", 0)).read())[1]
os.mkfifo("go"); open("go").read()
print(any(line.split()[0] == mount for line in open("/proc/self/mountinfo")))') || broken "no fork"
[[ $said == True ]] || wrong "the mount is found: $said"
right "the mount is found"
