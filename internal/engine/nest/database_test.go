package nest_test

import "testing"

// SQLite knows a file by device and inode, and a restore gives a tmpfs another device. The last database also gets another inode.
// One that is encrypted begins with random bytes, as one of these does during each restore.
const databases = `
import os, sqlite3
def connect(path): return sqlite3.connect(path, timeout=0, isolation_level=None)
held = {path: connect(path) for path in ["plain", "wal", "large", "encrypted"]}
for _ in range(263000): os.close(os.open(".", os.O_TMPFILE | os.O_RDWR))
held["late"] = connect("late")
held["wal"].execute("pragma journal_mode=wal")
for db in held.values(): db.execute("create table rows(x)")
held["large"].execute("insert into rows values (randomblob(2000000))")
def begin_with(head):
    with open("encrypted", "r+b") as f: f.write(head)
while True:
    begin_with(os.urandom(16))
    if input("ready\n"): break
    begin_with(b"SQLite format 3\0")
    for path, db in held.items():
        db.execute("begin immediate")
        try:
            connect(path).execute("insert into rows values (1)")
            exit("two connections write to " + path)
        except sqlite3.OperationalError: db.execute("commit")`

func TestADatabaseInATmpfsKeepsItsConnectionsApart(t *testing.T) {
	t.Parallel()
	a := withRealTmpfs(t)
	out := a.Start(append(inBubblewrap(`exec python3 -uc "$0"`), databases)...)
	out.Expect("ready\n")
	for round := 1; round <= 2; round++ {
		a.Move()
		a.Move() // Its cut has what the first restore changed.
		out.Send("\n")
		out.ExpectCount("ready\n", round+1)
	}
	out.Send("end\n")
	out.Succeed()
}
