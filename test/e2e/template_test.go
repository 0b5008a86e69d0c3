package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// The program keeps a connection to each database, one of which it has yet to write. For each request it has a new connection
// and another process try to write beside a transaction. It answers with how many were kept out, and the rows of each database.
// A thread opens connections all the while, so that some cuts fall inside that.
const databaseServer = `
import sqlite3, subprocess, sys, threading
def connect(path): return sqlite3.connect(path, timeout=0, isolation_level=None)
held = {path: connect(path) for path in ["/app/plain.db", "/app/wal.db", "/opt/overlay.db", "/app/empty.db"]}
held["/app/wal.db"].execute("pragma journal_mode=wal")
for db in list(held.values())[:3]:
    db.execute("create table rows(x)")
def reopen():
    while True: connect("/app/plain.db").close()
threading.Thread(target=reopen, daemon=True).start()
TRY = "import sqlite3, sys; sqlite3.connect(sys.argv[1], timeout=0).execute('begin immediate')"
print("ready", flush=True)
while open("ask").read():
    refused = 0
    for path, db in held.items():
        db.execute("create table if not exists rows(x)")
        db.execute("begin immediate")
        db.execute("insert into rows values (1)")
        second = connect(path)
        try: second.execute("insert into rows values (2)")
        except sqlite3.OperationalError: refused += 1
        second.close()
        refused += b"locked" in subprocess.run([sys.executable, "-c", TRY, path], capture_output=True).stderr
        db.execute("commit")
    with open("answer", "w") as f:
        print(refused, *(connect(path).execute("select sum(x) from rows").fetchone()[0] for path in held), file=f)
`

func TestCopiesOfATemplateWithDatabasesRunOnOneWorker(t *testing.T) {
	t.Parallel()
	admin := localtest.Start(t, "--workers", "1")
	networktest.Listen(t, admin.World.Outside, ":9000")
	admin.Run("run", "--name", "a", "--cpus", "0.3", "-e", "WHO=template", "-e", "KEPT=kept", "--", "sh", "-c", `mkfifo ask answer; exec python3 -c "$0"`, databaseServer)
	awaitOutput(admin, "ready")
	admin.Run("update", "a", "--shared")
	c := admin.Tenant("acme")
	write := func(name string, rows int) {
		t.Helper()
		if got := c.Run("exec", name, "--", "sh", "-c", "echo >ask; cat answer"); got != fmt.Sprintln(8, rows, rows, rows, rows) {
			t.Fatalf("%s answered %q, with %d rows to each database", name, got, rows)
		}
	}
	c.Run("fork", "--template", "a", "one")
	c.Run("fork", "--template", "a", "two", "--env", "WHO=two", "--memory", "200MiB", "--outbound", "none")
	write("one", 1)
	write("two", 1)
	c.Run("fork", "two", "three") // Its cut has the second number.
	c.Run("suspend", "two")
	c.Run("resume", "two")
	write("two", 2)
	write("three", 2)

	look := fmt.Sprintf(`echo $WHO $KEPT; free -m | awk '/Mem/ {print $2}'; bash -c ': >/dev/tcp/%s/9000'; echo $?`, networktest.Public)
	awaitScript(c, "one", look, "template kept 4096 0")
	awaitScript(c, "two", look, "two kept 200 1")
}

func TestForksShareTheirParentsFilesOnAWorker(t *testing.T) {
	t.Parallel()
	const size = 30 << 20
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "parent", "--", "sleep", "infinity")
	c.Run("exec", "parent", "--", "sh", "-c", fmt.Sprintf("head -c %d /dev/urandom >tools; sha256sum tools >sum", size))
	c.Run("suspend", "parent")
	forks := []string{"one", "two", "three"}
	for _, name := range forks {
		c.Run("fork", "parent", name)
		c.Checkpoint(name)
	}
	find := func(pattern string) []string {
		found, _ := filepath.Glob(filepath.Join(c.Dir, "nodes/worker-1", pattern)) // The pattern is sound.
		return found
	}
	c.Eventually(func() error {
		if copies := find("images/*/stocked"); len(copies) != 1 {
			return fmt.Errorf("the whole copies are %v", copies)
		}
		return nil
	})
	c.Run("rm", "parent")
	c.Run("fault", "restart", "worker-1")
	for _, name := range forks {
		awaitScript(c, name, "echo runs", "runs")
	}
	volumes := find("actors/*/volume/blocks")
	for _, path := range volumes {
		var st unix.Stat_t
		if unix.Stat(path, &st) == nil && st.Blocks*512 > size/2 { // A trial restore's may have gone.
			t.Errorf("an idle fork takes %d bytes", st.Blocks*512)
		}
	}
	if len(volumes) < len(forks) {
		t.Fatalf("the volumes are %v", volumes)
	}

	for _, store := range []string{"store-1", "store-2", "store-3"} {
		c.Run("fault", "kill", store)
	}
	awaitScript(c, "one", "sha256sum -c sum", "tools: OK")
	c.Up()
	c.Run("exec", "two", "--", "sh", "-c", "echo more >>tools; sha256sum tools >sum")
	c.Run("suspend", "two")
	c.Run("resume", "two")
	for _, name := range forks {
		awaitScript(c, name, "sha256sum -c sum", "tools: OK")
	}
}

func TestAForkKeepsTheProgramsOwnCopiesOfADatabasesNumbers(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "a", "--", "python3", "-uc", `
import os, signal, sqlite3, struct
db = sqlite3.connect("db"); db.execute("create table rows(x)"); s = os.stat("db")
seen = {struct.pack("QQ", s.st_dev, s.st_ino)}
os.mkfifo("go"); print("ready"); open("go").read()
print(struct.pack("QQ", s.st_dev, s.st_ino) in seen, file=open("found", "w")); signal.pause()`)
	awaitOutput(c, "ready")
	c.Run("fork", "a", "b")
	if got := c.Run("exec", "b", "--", "sh", "-c", "mkfifo found; : >go; cat found"); got != "True\n" {
		t.Errorf("the set has its key: %q", got)
	}
	// Whatever holds this lock, it is not SQLite.
	c.Run("exec", "-d", "a", "--", "python3", "-c", "import fcntl, os, signal; fcntl.lockf(os.open('db', os.O_RDWR), fcntl.LOCK_EX); os.mkdir('locked'); signal.pause()")
	awaitScript(c, "a", "ls -d locked", "locked")
	if out, err := c.Try("fork", "a", "c"); err == nil || !strings.Contains(out+err.Error(), "/app/db") {
		t.Errorf("a fork beside its parent gave %q, %v", out, err)
	}
}

// The server has 10 MiB of its own in memory. For each request it reads as much from a file, and adds a row.
const templateServer = `
import http.server, os, sqlite3
held = os.urandom(10 << 20)
open("data", "wb").write(os.urandom(10 << 20))
db = sqlite3.connect("rows.db", isolation_level=None)
db.executescript("pragma journal_mode=wal; create table rows(x)")
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        db.execute("insert into rows values (?)", [len(open("data", "rb").read()) >> 20])
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"%d" % db.execute("select sum(x) from rows").fetchone())
server = http.server.HTTPServer(("", 8000), Handler)
print("ready", flush=True)
server.serve_forever(3600)`

// BenchmarkAHundredCopies gives the milliseconds from asking for each copy of a template until its first answer, on one worker.
func BenchmarkAHundredCopies(b *testing.B) {
	for _, width := range []int{1, 10, 100} {
		b.Run(fmt.Sprint(width, "-at-once"), func(b *testing.B) {
			c := localtest.Start(b, "--workers", "1")
			c.Run("run", "--name", "a", "--port", "8000", "--", "python3", "-c", templateServer)
			awaitOutput(c, "ready")
			c.Run("suspend", "a")
			c.Run("update", "a", "--shared")
			var group errgroup.Group
			group.SetLimit(width)
			api, took := c.Client(), make([]time.Duration, 100*b.N)
			b.ResetTimer()
			for i := range took {
				group.Go(func() error {
					began := time.Now()
					a, err := api.ForkWith(b.Context(), &v1.ForkRequest{Template: "a", NewName: fmt.Sprint("copy-", i)})
					if err != nil {
						return err
					}
					answer, err := localtest.Fetch(b.Context(), a.Urls[8000]+"/")
					if took[i] = time.Since(began); err == nil && answer != "10" {
						err = fmt.Errorf("a copy answered %q", answer)
					}
					return err
				})
			}
			if err := group.Wait(); err != nil {
				b.Fatal(err)
			}
			b.StopTimer()
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2].Milliseconds()), "median-ms")
			b.ReportMetric(float64(took[len(took)-1].Milliseconds()), "worst-ms")
		})
	}
}

func TestATemplatesCopyAndItsBackupBeginWithTheirOwnLog(t *testing.T) {
	t.Parallel()
	admin, file := localtest.Start(t, "--workers", "1"), t.TempDir()+"/backup"
	admin.Run("run", "--name", "a", "--", "sh", "-c", "echo ready; exec sleep infinity")
	awaitOutput(admin, "ready")
	admin.Run("update", "a", "--shared")
	c := admin.Tenant("acme")
	c.Run("fork", "--template", "--suspended", "a", "copy")
	admin.Run("export", "acme/copy", file)
	c.Run("import", "back", file)
	c.Run("resume", "copy")
	for _, name := range []string{"copy", "back"} {
		if log := c.Run("logs", "-o", "json", name); strings.Count(log, `"data"`) != 1 || !strings.Contains(log, "restored generation") {
			t.Errorf("%s has the log %s", name, log)
		}
	}
}

// The database begins with random bytes at the fork, as SQLCipher's does. Another process writes them, since a close would end the locks.
func TestAnEncryptedDatabaseInWALModeIsForked(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "a", "--", "python3", "-uc", `
import os, signal, sqlite3
def connect(): return sqlite3.connect("db", timeout=0, isolation_level=None)
db = connect(); db.executescript("pragma journal_mode=wal; create table rows(x); begin immediate")
os.system("head -c16 db >head; head -c16 /dev/urandom 1<>db")
os.mkfifo("go"); print("ready"); open("go").read()
os.system("cat head 1<>db")
try: said = connect().execute("insert into rows values (1)")
except sqlite3.Error as e: said = e
print(said, file=open("found", "w")); signal.pause()`)
	awaitOutput(c, "ready")
	c.Run("fork", "a", "b")
	if got := c.Run("exec", "b", "--", "sh", "-c", "mkfifo found; : >go; cat found"); got != "database is locked\n" {
		t.Errorf("a second writer got %q", got)
	}
}
