#!/bin/bash
# Has an earlier release store actors on a new local cluster, and requires the present one to open them whole.
# It does so twice: after `down`, and after every node was killed. It needs root, python3 and jq.
#
# usage: earlier.sh EARLIER_STET PRESENT_STET
set -euo pipefail
old=$(realpath "$1") new=$(realpath "$2") work=$(mktemp -d)
unset STET_CONFIG STET_API_KEY STET_API_URL STET_CA
trap '"$new" down --no-save >/dev/null 2>&1 || "$old" down --no-save >/dev/null 2>&1; rm -rf "$work"' EXIT

# Each line on its FIFO is a turn, in which it compares and then changes its heap, a database, a mapping, a deleted file and a child.
program='
import mmap, os, random, sqlite3, tempfile
noise = lambda seed, size: random.Random(seed).randbytes(size)
(ask, asking), (told, telling) = os.pipe(), os.pipe()
if not os.fork():
    for n in range(1, 1000):
        os.read(ask, 1), os.write(telling, b"%4d" % n)
heap, turns, deleted, db = bytearray(noise(0, 48 << 20)), 0, tempfile.TemporaryFile(dir=".", buffering=0), sqlite3.connect("db")
open("bulk", "wb").write(noise(1, 16 << 20)), open("mapped", "wb").write(bytes(1 << 20)), db.execute("create table t(n)")
mapped = mmap.mmap(os.open("mapped", os.O_RDWR), 0)
os.mkfifo("out"), os.mkfifo("in")
for _ in open("in", "r+b", buffering=0):
    done, want = bytes(range(1, turns + 1)), bytearray(noise(0, 48 << 20))
    want[:turns << 16:1 << 16] = done
    same = dict(heap=heap == want, bulk=open("bulk", "rb").read() == noise(1, 16 << 20), deleted=os.pread(deleted.fileno(), 999, 0) == done,
                mapped=open("mapped", "rb").read(turns) == mapped[:turns] == done, db=bytes(n for n, in db.execute("select n from t")) == done)
    heap[turns << 16] = mapped[turns] = turns + 1
    turns += 1
    deleted.write(bytes([turns])), db.execute("insert into t values(?)", [turns]), db.commit(), os.write(asking, b".")
    same["child"] = int(os.read(told, 4)) == turns
    print(turns, flush=True)
    with open("out", "w") as out:
        print(turns, *[part for part in same if not same[part]], file=out)
'

fail() { echo "$end: $*"; exit 1; }
turn() { # ACTOR COUNT
  local got
  got=$("$stet" exec "$1" -- sh -c 'until [ -p in ]; do sleep 0.1; done; echo >in; cat out')
  [[ $got == "$2" ]] || fail "$1 said '$got' at turn $2"
}
quiet() { "$stet" "$@" >/dev/null; }

for end in down kill; do
  export STET_DIR=$work/$end
  stet=$old
  quiet up --port 0
  for actor in running parked removed; do
    quiet run --name $actor -- python3 -c "$program"
    turn $actor 1
    quiet checkpoint $actor --label first
    turn $actor 2
  done
  quiet move running
  turn running 3
  quiet suspend removed # A fork with an open database cannot run on its parent's machine.
  quiet fork removed orphan
  quiet rm removed
  turn orphan 3
  quiet suspend parked
  quiet run --name exited -- sh -c 'sleep 1; echo bye; exit 7'
  until [[ $("$stet" inspect exited -o json | jq -r .state) == exited ]]; do sleep 0.2; done
  if [[ $end == kill ]]; then
    quiet checkpoint running
    quiet checkpoint orphan
    for node in $("$stet" node ls -o json | jq -r 'sort_by(.role != "store") | .[].name'); do quiet fault kill "$node"; done
    quiet down --no-save
  else
    quiet down
  fi

  stet=$new
  quiet up
  "$stet" fsck
  quiet fork parked copy --generation first
  turn copy 2
  quiet rm copy
  quiet resume parked
  turn running 4
  turn orphan 4
  turn parked 3
  [[ $("$stet" logs running 2>/dev/null | xargs) == "1 2 3 4" ]] || fail "a log is not whole"
  [[ $("$stet" inspect exited -o json | jq -r .exit_code) == 7 && $("$stet" logs exited 2>/dev/null) == bye ]] || fail "an exit is not as it was"
  quiet rollback running first
  turn running 2
  quiet checkpoint orphan
  quiet fault wipe "$("$stet" inspect orphan -o json | jq -r .node)"
  turn orphan 5
  "$stet" fsck
  quiet down --no-save
  rm -rf "$STET_DIR" # It holds gigabytes.
  echo "$end: all opened whole"
done
