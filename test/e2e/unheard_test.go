package e2e

import (
	"bufio"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

//go:embed testdata/unheard.py
var unheardProgram string

// The names under which instances speak. The program exits with the length of its name.
const ghost, heir = "ghost", "heir"

// An outside keeps all that has come out of an actor, by any way.
type outside struct {
	mu    sync.Mutex
	heard []string
}

func (o *outside) note(words ...any) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.heard = append(o.heard, strings.TrimSpace(fmt.Sprintln(words...)))
}

func (o *outside) all() []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.heard)
}

func (o *outside) noteLines(way string, r io.Reader) {
	for lines := bufio.NewScanner(r); lines.Scan(); {
		o.note(way, lines.Text())
	}
}

func (o *outside) noteDatagrams(c net.PacketConn) {
	for packet := make([]byte, 1500); ; {
		n, _, err := c.ReadFrom(packet)
		if err != nil {
			return
		}
		o.note("datagram", string(packet[:n]))
	}
}

// listen hears all but the program's first connections.
func (o *outside) listen(t *testing.T, netns *os.File) {
	go o.noteDatagrams(networktest.ListenPacket(t, netns, ":9000"))
	web := &http.Server{
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { o.note("request", r.URL.Path) }), ReadHeaderTimeout: localtest.Patience,
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateNew {
				o.note("connection")
			}
		},
	}
	go web.Serve(networktest.Listen(t, netns, ":8080")) //nolint:errcheck // It ends with the test.
	t.Cleanup(func() { web.Close() })
}

// An unheardActor runs on worker-2 from its follower's cut, whose commit waits at the gate.
type unheardActor struct {
	outside
	t    *testing.T
	c    *localtest.Cluster
	gate *storeGate
	id   string
	// stream is the far end of a connection on which the program only reads.
	stream net.Conn
	before localtest.Actor
	// quiet is how much the outside had heard when the instance began to act.
	quiet int
}

// runUnheard takes the flags of 'stet up' and of 'stet run'. Last runs after the follower's last cut, with the far end of the program's idle connection.
func runUnheard(t *testing.T, up, run string, last func(a *unheardActor, pooled net.Conn)) *unheardActor {
	c := localtest.Start(t, "--workers=2", up)
	owner, a := gateStore(t, c, "worker-1"), &unheardActor{t: t, c: c, gate: gateStore(t, c, "worker-2")}
	c.AwaitReady()
	a.listen(t, c.World.Outside)
	l := networktest.Listen(t, c.World.Outside, ":8000")
	c.Run("run", "--name=a", "--node=worker-1", "--port=7000", run, "--", "python3", "-uc", unheardProgram)
	var made struct{ ID string }
	c.JSON(&made, "inspect", "a")
	a.id = made.ID
	far := acceptAll(t, l, 3)
	a.stream = far[0]
	go a.noteLines("talk", far[1])
	fmt.Fprintln(a.stream, "one")
	awaitOutput(c, "read one")
	awaitOutput(c, "ready")
	a.follow("command", "exec", "a", "--", "sh", "-c", "echo waits; until readlink /run/stet/act; do sleep 0.05; done")
	a.await("command waits")
	a.follow("log", "logs", "-f", "a")
	a.await("log ready")
	c.Checkpoint("a")

	owner.set(holdPacks)
	a.gate.set(holdHeads)
	a.before = awaitFollower(c, "a")
	if last != nil {
		c.Run("fault", "isolate", "worker-1", "--from=worker-2")
		last(a, far[2])
	}
	c.Run("fault", "wipe", "worker-1")
	a.awaitInside("restored from")
	return a
}

// follow runs stet until the test ends, and notes its output and its end.
func (a *unheardActor) follow(way string, args ...string) {
	cmd := a.c.Command(a.t.Context(), args...)
	out, err := cmd.StdoutPipe()
	must(a.t, errors.Join(err, cmd.Start()))
	go func() {
		a.noteLines(way, out)
		a.note(way, "ends:", cmd.Wait())
	}()
}

func (a *unheardActor) await(all ...string) {
	a.t.Helper()
	a.c.Eventually(func() error {
		for _, want := range all {
			if heard := a.all(); !slices.Contains(heard, want) {
				return fmt.Errorf("the outside has not heard %q, but %q", want, heard)
			}
		}
		return nil
	})
}

// dir returns the directory of the actor's instance on a worker. Trials and readers of its files have others beside that.
func (a *unheardActor) dir(worker string) string {
	return filepath.Join(a.c.Node(worker).Disk, "actors", a.id)
}

// cue gives the present instance those cues that it lacks.
func (a *unheardActor) cue(who string, names ...string) {
	a.t.Helper()
	for _, name := range names {
		if err := os.Symlink(who, a.dir("worker-2")+"/run/"+name); !errors.Is(err, fs.ErrExist) {
			must(a.t, err)
		}
	}
}

// replaced reports whether a new copy has taken the place of the instance that has acted.
func (a *unheardActor) replaced() bool {
	dir := a.dir("worker-2")
	cues, err := filepath.Glob(dir + "/run/act")
	_, errBuilt := os.Stat(dir + "/run/socket")
	return len(cues) == 0 && err == nil && errBuilt == nil
}

// hasPrinted reads the instance's output from its worker's disk, as no user can.
func (a *unheardActor) hasPrinted(want string) error {
	var printed []byte
	err := filepath.WalkDir(a.dir("worker-2")+"/log", func(path string, _ fs.DirEntry, err error) error {
		text, _ := os.ReadFile(path)
		printed = append(printed, text...)
		return err
	})
	if !strings.Contains(string(printed), want) {
		return errors.Join(err, fmt.Errorf("the instance has not printed %q, but %q", want, printed))
	}
	return nil
}

func (a *unheardActor) awaitInside(want string) {
	a.t.Helper()
	a.c.Eventually(func() error { return a.hasPrinted(want) })
}

// act has the instance try each way out that needs no answer, and calls it from outside. Nobody may hear anything.
func (a *unheardActor) act(who string) {
	a.t.Helper()
	a.quiet = len(a.all())
	fmt.Fprintln(a.stream, "two")
	a.follow("exec", "exec", "a", "--", "sh", "-c", "until readlink note; do sleep 0.05; done")
	a.follow("events", "events", "a")
	a.follow("cp", "cp", "a:/run/stet/epoch", a.t.TempDir())
	go func() {
		answer, err := localtest.Fetch(a.t.Context(), a.before.URLs[7000])
		a.note("port", answer, err)
	}()
	a.cue(who, "act")
	a.awaitInside(who + " asks for a checkpoint")
	a.awaitInside(who + " works on 10")
	a.expectSilence(who)
}

func (a *unheardActor) expectSilence(who string) {
	a.t.Helper()
	if now := a.c.Inspect("a"); now.State == "running" || now.State == "exited" || now.RestoredFrom > a.before.Generation || strings.Contains(a.c.Run("history", "a"), who) {
		a.t.Errorf("before the commit, it is %+v", now)
	}
	if news := a.all()[a.quiet:]; len(news) > 0 {
		a.t.Errorf("before the commit, the outside has heard %q", news)
	}
}

func (a *unheardActor) expectNoTrace(who string) {
	a.t.Helper()
	for _, verb := range []string{"logs", "events", "history"} {
		if shown := a.c.Run(verb, "a"); strings.Contains(shown, who) {
			a.t.Errorf("%s shows the %s:\n%s", verb, who, shown)
		}
	}
	if heard := a.all(); strings.Contains(strings.Join(heard, "\n"), who) {
		a.t.Errorf("the outside has heard the %s: %q", who, heard)
	}
}

// expectHeard has the instance that is heard do all as the heir that it has not done yet. Each thing must arrive once, and every call that has waited must work.
func (a *unheardActor) expectHeard(more ...string) localtest.Actor {
	a.t.Helper()
	now := awaitGone(a.c, "worker-1")
	a.gate.set(passAll)
	a.cue(heir, "act", "talk", "ask")
	want := append(more, "log heir works on 10", "log heir is answered HTTP/1.0 200", "log heir has asked: 0 0 0", fmt.Sprint("log restored from ", now.RestoredFrom),
		"request /heir/python", "request /heir/node", "request /heir/curl", "request /heir/socket", "port heir <nil>", "exec heir", "exec ends: <nil>", "command heir", "command ends: <nil>",
		"events ends: <nil>", "cp ends: <nil>")
	a.await(want...)
	for _, once := range want {
		if others := slices.DeleteFunc(a.all(), func(heard string) bool { return heard != once }); len(others) > 1 {
			a.t.Errorf("the outside has heard %q %d times", once, len(others))
		}
	}
	if history := a.c.Run("history", "a"); !strings.Contains(history, heir) {
		a.t.Errorf("its own checkpoint is missing:\n%s", history)
	}
	a.expectNoTrace(ghost)
	a.c.Run("fsck", "a")
	return now
}

// unheardModes has what the outside hears of the heir in each, besides what it always does.
var unheardModes = map[string]struct {
	up, run string
	hears   []string
}{
	"egress":  {"--direct=false", "--durable-connections=false", []string{"datagram heir", "talk heir", "log read two"}},
	"direct":  {"--direct", "--durable-connections=false", []string{"datagram heir"}},
	"durable": {"--direct=false", "--durable-connections", []string{"talk heir", "log read two"}},
}

// What it sends just before the commit is held, and then goes out. If the commit is slow, the next instance sends that instead.
func TestASuccessorRunsUnheardUntilItsCutIsCommitted(t *testing.T) {
	t.Parallel()
	for name, mode := range unheardModes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := runUnheard(t, mode.up, mode.run, nil)
			a.act(heir)
			a.cue(heir, "talk", "ask")
			a.c.Eventually(func() error {
				if a.replaced() {
					return nil
				}
				return a.hasPrinted(heir + " asks\n")
			})
			a.expectSilence(heir)
			a.gate.set(passAll)
			if now := a.expectHeard(mode.hears...); now.RestoredFrom <= a.before.Generation {
				t.Errorf("its follower was ahead of generation %d, and it is %+v", a.before.Generation, now)
			}
		})
	}
}

func TestAnUnheardInstanceThatWaitsForTheOutsideIsDiscardedAndItsCutKept(t *testing.T) {
	t.Parallel()
	for name, cue := range map[string]string{"direct": "ask", "durable": "talk"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mode := unheardModes[name]
			a := runUnheard(t, mode.up, mode.run, nil)
			a.act(ghost)
			a.cue(ghost, cue)
			a.c.Eventually(func() error {
				if !a.replaced() {
					return errors.New("no new copy has replaced the instance")
				}
				return nil
			})
			a.expectSilence(ghost)
			a.gate.set(passAll)
			if now := a.expectHeard(mode.hears...); now.RestoredFrom <= a.before.Generation {
				t.Errorf("its follower was ahead of generation %d, and it is %+v", a.before.Generation, now)
			}
		})
	}
}

func TestAnUnheardInstanceWhoseCommitFailsHasNeverRun(t *testing.T) {
	t.Parallel()
	mode := unheardModes["egress"]
	a := runUnheard(t, mode.up, mode.run, nil)
	a.act(ghost)
	a.gate.set(refusePacks)
	if now := a.expectHeard(mode.hears...); now.RestoredFrom != a.before.Generation {
		t.Errorf("generation %d was saved, and it is %+v", a.before.Generation, now)
	}
}

func TestNoLaterWorkerKeepsAnUnheardInstance(t *testing.T) {
	t.Parallel()
	mode := unheardModes["egress"]
	a := runUnheard(t, mode.up, mode.run, nil)
	a.act(ghost)
	a.c.Run("fault", "restart", "worker-2")
	a.gate.set(passAll)
	a.expectHeard(mode.hears...)
}

// The dead instance has used a connection after its last cut. A program must not find that one sound, and then send a request on it.
func TestAnUnheardInstanceKnowsWhichConnectionsAreLostAndItsExitWaits(t *testing.T) {
	t.Parallel()
	mode := unheardModes["egress"]
	a := runUnheard(t, mode.up, mode.run, func(a *unheardActor, pooled net.Conn) {
		must(t, os.Symlink("x", a.dir("worker-1")+"/run/use"))
		_, err := pooled.Read(make([]byte, 1))
		must(t, err)
		go func() { _, _ = pooled.Read(make([]byte, 1)); a.note("the pooled connection ends") }()
	})
	a.awaitInside("pool fails: ConnectionResetError")
	a.act(heir)
	a.cue(heir, "exit")
	a.awaitInside(heir + " exits")
	a.expectSilence(heir)
	a.gate.set(passAll)
	if now := a.c.Await("a", func(now localtest.Actor) bool { return now.State == "exited" }); *now.ExitCode != len(heir) || now.Unsent {
		t.Errorf("it is %+v", now)
	}
	a.await("datagram heir", "log heir works on 10", "the pooled connection ends")
}
