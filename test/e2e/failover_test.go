package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/test/workloads"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startAgent runs a small agent under its language's name.
func startAgent(t *testing.T, c *localtest.Cluster, language, node string, interval time.Duration) *bench.Agent {
	t.Helper()
	l, err := workloads.Find(language)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*localtest.Patience)
	defer cancel()
	load := workloads.Load{MemoryMiB: 16, FilesMiB: 16, RateMiB: 2, SleepMs: 5}
	a, err := bench.StartAgent(ctx, c.Client(), language, node, interval, bench.Member{Language: l, Load: load})
	must(t, err)
	return a
}

func turnOf(t *testing.T, a *bench.Agent) uint64 {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
	defer cancel()
	must(t, a.FirstAnswer(ctx))
	report, err := a.Status(ctx)
	must(t, err)
	return report.Turn
}

func TestEveryWorkloadSurvivesHostDeathsInARow(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	var agents []*bench.Agent
	for _, l := range workloads.Languages {
		agents = append(agents, startAgent(t, c, l.Name, "worker-1", 2*time.Second))
	}
	for round, node := range []string{"worker-1", "worker-2", "worker-1"} {
		turns, acknowledged := map[string]uint64{}, map[string]uint64{}
		for _, a := range agents {
			turns[a.Name] = turnOf(t, a)
			acknowledged[a.Name] = c.Checkpoint(a.Name)
		}
		c.Run("fault", "wipe", node)
		for _, a := range agents {
			now := c.Await(a.Name, func(now localtest.Actor) bool { return now.State == "running" && now.Node != node })
			if now.RestoredFrom < acknowledged[a.Name] || now.Epoch != uint64(round+2) {
				t.Errorf("round %d: generation %d was acknowledged, and now: %+v", round, acknowledged[a.Name], now)
			}
			if turn := turnOf(t, a); turn < turns[a.Name] {
				t.Errorf("round %d: %s is at turn %d, and %d was saved", round, a.Name, turn, turns[a.Name])
			}
			must(t, a.Check(t.Context()))
		}
		c.Run("fault", "start", node)
	}
	for _, a := range agents {
		c.Run("fsck", a.Name)
	}
}

func TestADrainedHostCanLoseItsPowerAtOnce(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	a := startAgent(t, c, "python", "worker-1", time.Hour)
	c.Run("exec", a.Name, "--", "sh", "-c", "echo unsynced > note; echo shared > /dev/shm/note")
	before := turnOf(t, a)
	c.Run("node", "drain", "worker-1")
	c.Run("fault", "wipe", "worker-1")
	if after := turnOf(t, a); after < before {
		t.Errorf("went back from turn %d to %d", before, after)
	}
	if got := c.Run("exec", a.Name, "--", "cat", "note", "/dev/shm/note"); got != "unsynced\nshared\n" {
		t.Errorf("the notes hold %q", got)
	}
	must(t, a.Check(t.Context()))
}

func TestActorsOutliveTheirWorkerTheirStoreAndTheCluster(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	a := startAgent(t, c, "c", "worker-1", 200*time.Millisecond)
	for range 3 {
		before := c.Checkpoint(a.Name)
		c.CrashWorker("worker-1")
		c.Await(a.Name, func(now localtest.Actor) bool { return now.Generation > before+3 })
	}
	c.Run("fault", "kill", "store-2")
	c.Checkpoint(a.Name)
	if now := c.Inspect(a.Name); now.Epoch != 1 {
		t.Errorf("the actor was restarted: %+v", now)
	}
	before := turnOf(t, a)
	c.Run("down")
	c.Up()
	if after := turnOf(t, a); after < before {
		t.Errorf("went back from turn %d to %d", before, after)
	}
	must(t, a.Check(t.Context()))
}

func TestAFailoverGoesToTheFollowerAndDoesNotTrustItsCopy(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "3")
	a := startAgent(t, c, "c", "worker-1", 0)
	var follower string
	var packs []string
	c.Eventually(func() error {
		for _, follower = range []string{"worker-2", "worker-3"} {
			if packs, _ = filepath.Glob(c.Node(follower).Disk + "/warm/*/*"); len(packs) > 2 {
				return nil
			}
		}
		return errors.New("no worker follows the actor")
	})
	for _, pack := range packs {
		if f, err := os.OpenFile(pack, os.O_WRONLY, 0); err == nil { // It may have been dropped.
			_, err = f.WriteAt(bytes.Repeat([]byte("damage"), 1000), 100)
			must(t, errors.Join(err, f.Close()))
		}
	}
	turn := turnOf(t, a)
	c.Checkpoint(a.Name)
	c.Run("fault", "wipe", "worker-1")
	now := c.Await(a.Name, func(now localtest.Actor) bool { return now.State == "running" && now.Node != "worker-1" })
	if now.Node != follower || turnOf(t, a) < turn {
		t.Errorf("%s followed it to turn %d, and now: %+v", follower, turn, now)
	}
	must(t, a.Check(t.Context()))
}
