#!/bin/bash
# A file in a sandbox's tmpfs has another device number in a fork whose parent keeps the old one taken.
source "$(dirname "$0")/../lib.sh"

up --port 0 --workers 1
said=$(fork_says bwrap --unshare-all --bind / / --tmpfs /tmp python3 -uc '
import os
f = open("/tmp/f", "w"); before = os.stat("/tmp/f")
os.mkfifo("go"); open("go").read()
print(os.path.samestat(before, os.stat("/tmp/f")))') || broken "no fork"
[[ $said == True ]] || wrong "the file is the same: $said"
right "the file is the same"
