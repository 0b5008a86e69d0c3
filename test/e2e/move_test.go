package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/test/workloads"
)

// spoil leaves a worker alive and unable to build any actor, until mend is called.
func spoil(t *testing.T, c *localtest.Cluster, node string) (mend func()) {
	dir := filepath.Join(c.Node(node).Disk, "actors")
	must(t, os.Remove(dir))
	must(t, os.WriteFile(dir, nil, 0o600))
	return func() {
		must(t, os.Remove(dir))
		must(t, os.Mkdir(dir, 0o700))
	}
}

func TestAMoveWhoseTargetFailsLeavesTheActorRunning(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "sh", "-c", "i=0; while :; do echo $((i += 1)); sleep 0.002; done")
	mend := spoil(t, c, "worker-2")
	fails(t, c, "worker-2 could not take it", "move", "a", "--to", "worker-2")
	c.Run("exec", "a", "--", "touch", "written-after")
	if now := c.Inspect("a"); now.State != "running" || now.Node != "worker-1" || now.Epoch != 1 {
		t.Errorf("after the failed move: %+v", now)
	}
	mend()
	c.Run("move", "a", "--to", "worker-2")
	c.Run("exec", "a", "--", "test", "-e", "written-after")
	c.Run("suspend", "a")
	countsFromOne(t, c.Run("logs", "a"))
}

func TestAnActorThatWasNeverSavedShowsItsAgeAndItsRestart(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "0", "--", "sleep", "600")
	c.Await("a", func(now localtest.Actor) bool { return now.Generation == 0 && now.CheckpointAgeMS > 500 })
	failOver(c, "a")
	if got := c.Run("events", "a"); !strings.Contains(got, "from scratch") {
		t.Errorf("its events say only: %s", got)
	}
	if got := c.Run("inspect", "a"); !strings.Contains(got, "lost its instance on worker-1, and started again from scratch") {
		t.Errorf("inspect says only: %s", got)
	}
}

func TestAWorkerThatIsKilledDuringALoadOnDemandKeepsItsOtherActors(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	language, err := workloads.Find("c")
	must(t, err)
	load := workloads.Load{MemoryMiB: 512, FilesMiB: 8, RateMiB: 2, SleepMs: 5}
	a, err := bench.StartAgent(t.Context(), c.Client(), "a", "worker-1", time.Hour, bench.Member{Language: language, Load: load})
	must(t, err)
	c.Run("run", "--name", "neighbour", "--interval", "0", "--", "sleep", "600")
	c.Run("exec", "neighbour", "--", "touch", "unsaved")
	c.Run("suspend", "a")
	_, err = c.Client().Resume(t.Context(), "a")
	must(t, err)
	c.Run("fault", "restart", "worker-1")
	must(t, a.Check(t.Context()))
	c.Run("exec", "neighbour", "--", "test", "-e", "unsaved")
}

func TestAnActorThatNoGatewayReachesMoves(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	url := runCounter(c, "a", "--node", "worker-1")
	c.Run("run", "--name", "private", "--node", "worker-1", "--", "sleep", "600")
	expect(t, url+"/add", 1)
	c.Run("fault", "isolate", "worker-1", "--from", "gateway")
	time.Sleep(100 * time.Millisecond) // The gateway trusts its last probe for less than that.
	expect(t, url+"/add", 2)
	if a, private := c.Inspect("a"), c.Inspect("private"); a.Node != "worker-2" || private.Epoch != 1 {
		t.Errorf("got %+v and %+v", a, private)
	}
}

func TestFilesAreCopiedOutOfAnActorThatDoesNotRun(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "0", "--", "sh", "-c",
		"echo draft >result; until [ -e go ]; do sleep 0.05; done; (while :; do date >noise; done) & echo final >result")
	holds := func(want string) {
		t.Helper()
		path := filepath.Join(t.TempDir(), "result")
		c.Run("cp", "a:result", path)
		if got, err := os.ReadFile(path); string(got) != want {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	}
	c.Eventually(func() error { _, err := c.Try("exec", "a", "--", "test", "-s", "result"); return err })
	c.Run("suspend", "a")
	holds("draft\n")
	c.Run("resume", "a")
	_, _ = c.Try("exec", "a", "--", "touch", "go") // The actor may end before the command is seen to.
	c.Await("a", func(now localtest.Actor) bool { return now.State == "exited" })
	c.Run("fault", "kill", "worker-1")
	holds("final\n")
	if got, err := c.Client().Files("a").Read(t.Context(), "result"); string(got) != "final\n" {
		t.Errorf("the API reads %q, %v", got, err)
	}
	if _, err := c.Client().Files("a").Stat(t.Context(), "missing"); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("a missing file gives %v", err)
	}
	fails(t, c, "No such file", "cp", "a:missing", t.TempDir())
	fails(t, c, "has exited", "exec", "a", "--", "true")
}

func TestAnIdleActorThatFailsOverIsRightAndSavedAgain(t *testing.T) {
	c := localtest.Start(t, "--workers", "2")
	language, err := workloads.Find("c")
	must(t, err)
	load := workloads.Load{MemoryMiB: 64, FilesMiB: 4, SleepMs: 100}
	a, err := bench.StartAgent(t.Context(), c.Client(), "a", "worker-1", 100*time.Millisecond, bench.Member{Language: language, Load: load})
	must(t, err)
	for range 2 { // The second restore shows that the cuts after a load on demand are whole.
		filled := c.Checkpoint("a")
		c.Await("a", func(now localtest.Actor) bool { return now.Generation > filled+10 })
		failOver(c, "a")
		must(t, a.Check(t.Context()))
	}
}

// A move's round waits for the store without end, which must not keep its instance from being ended.
func TestAForcedDrainEndsAMoveThatWaitsForTheStore(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	c.Run("run", "--name=a", "--node=worker-1", "--interval=1h", "--", "sleep", "infinity")
	c.Checkpoint("a")
	c.Run("fault", "isolate", "worker-1", "--from=store")
	_, _ = c.Try("node", "drain", "--force", "--timeout=1s", "worker-1") // It may tell of lost work.
	awaitGone(c, "worker-1")
}
