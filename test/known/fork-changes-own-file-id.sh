#!/bin/bash
# A fork beside its parent changes a program's own copy of a database's device and inode, which is then no longer found as a key.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
said=$(fork_says python3 -uc '
import os, sqlite3, struct
db = sqlite3.connect("db"); db.execute("create table rows(x)"); s = os.stat("db")
seen = {struct.pack("QQ", s.st_dev, s.st_ino)}
os.mkfifo("go"); open("go").read()
print(struct.pack("QQ", s.st_dev, s.st_ino) in seen)') || broken "no fork"
[[ $said == True ]] || wrong "the set has its key: $said"
right "the set has its key"
