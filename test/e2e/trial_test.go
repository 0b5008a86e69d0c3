package e2e

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/engine"
)

//go:embed testdata/unrestorable.py
var unrestorable string

// startUnrestorable runs that program as the actor a, on the first of two workers, and saves it.
func startUnrestorable(t *testing.T, how, hotMiB string, flags ...string) *localtest.Cluster {
	t.Helper()
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	c := localtest.Start(t, append(flags, "--workers=2")...)
	run := []string{"run", "--name=a", "--node=worker-1"}
	if hotMiB == "0" {
		run = append(run, "--interval=0")
	}
	c.Run(append(run, "--", "unshare", "--map-root-user", "--net", "python3", "-c", unrestorable, how, hotMiB)...)
	awaitStep(c, "before")
	c.Checkpoint("a")
	return c
}

func awaitStep(c *localtest.Cluster, want string) {
	c.Eventually(func() error {
		if step, _ := c.Try("exec", "a", "--", "cat", "/app/step"); step != want {
			return fmt.Errorf("it is at the step %q, and not %q", step, want)
		}
		return nil
	})
}

func awaitTrialCopies(c *localtest.Cluster, pattern string, want int) {
	c.Eventually(func() error {
		if copies, _ := filepath.Glob(filepath.Join(c.Node("worker-1").Disk, "actors", "trial-*", pattern)); len(copies) != want {
			return fmt.Errorf("the trials' copies are %v, and should be %d", copies, want)
		}
		return nil
	})
}

func TestACutThatCannotBeRestoredIsRefused(t *testing.T) {
	t.Parallel()
	c := startUnrestorable(t, "fails", "0", "--lease=5s")
	before := c.Inspect("a")
	c.Run("exec", "a", "--", "touch", "/app/enter")
	awaitStep(c, "inside")
	for _, verb := range []string{"checkpoint", "suspend", "move"} {
		if _, err := c.Try(verb, "a"); err == nil || !strings.Contains(err.Error(), "cannot save a state whose restore fails") || !strings.Contains(err.Error(), "queue") {
			t.Fatalf("%s: %v", verb, err)
		}
	}
	if now := c.Inspect("a"); now.State != "running" || now.Epoch != before.Epoch || now.Generation != before.Generation {
		t.Fatalf("it was %+v, and is %+v", before, now)
	}
	c.Run("exec", "a", "--", "touch", "/app/leave")
	awaitStep(c, "after")
	c.Run("suspend", "a")
	c.Run("resume", "a")
	awaitStep(c, "after")
	awaitTrialCopies(c, "", 0)
}

func TestAFollowerIsSentNoCutThatCannotBeRestored(t *testing.T) {
	t.Parallel()
	c := startUnrestorable(t, "fails", "12", "--bandwidth", starved)
	awaitFollower(c, "a")
	c.Run("exec", "a", "--", "touch", "/app/enter")
	awaitStep(c, "inside")
	before := c.Await("a", func(a localtest.Actor) bool { return strings.Contains(a.LastError, "restore fails") })
	c.Run("fault", "wipe", before.Node)
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Epoch > before.Epoch })
}

func TestAWorkersDeathInATrialLeavesOnlyTheActor(t *testing.T) {
	t.Parallel()
	c := startUnrestorable(t, "blocks", "0", "--lease=5s")
	before := c.Inspect("a")
	c.Run("exec", "a", "--", "touch", "/app/enter")
	awaitStep(c, "inside")
	awaitTrialCopies(c, "", 0)
	checkpoint := c.Command(t.Context(), "checkpoint", "a")
	must(t, checkpoint.Start())
	awaitTrialCopies(c, "run/socket", 1)
	awaitStep(c, "inside") // It runs meanwhile.
	must(t, checkpoint.Process.Kill())
	_ = checkpoint.Wait()
	c.Run("fault", "restart", "worker-1")
	awaitTrialCopies(c, "", 0)
	c.Eventually(func() error { _, err := c.Try("exec", "a", "--", "touch", "/app/leave"); return err })
	awaitStep(c, "after")
	if c.Checkpoint("a"); c.Inspect("a").Epoch != before.Epoch {
		t.Errorf("it was %+v, and is %+v", before, c.Inspect("a"))
	}
}

func TestOnlyNewKindsOfSandboxedWorkAreTried(t *testing.T) {
	t.Parallel()
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	const cuts, work = 40, `touch /app/step; for ((i = 0; ; i++)); do seq $i | sort | gzip >f$i; rm f$i; done`
	c.Run("run", "--name=plain", "--", "bash", "-c", work)
	c.Run("run", "--name=a", "--", "unshare", "--map-root-user", "--mount", "bash", "-c", "mount -t tmpfs none /tmp; cd /tmp; "+work)
	c.Eventually(func() error { _, err := c.Try("exec", "a", "--", "cat", "/app/step"); return err })
	for range cuts {
		c.Checkpoint("plain")
		c.Checkpoint("a")
	}
	log, err := os.ReadFile(c.Node("worker-1").Log)
	must(t, err)
	trials := func(name string) int { return strings.Count(string(log), `"tried a restore" actor=`+name+" ") }
	if t.Log(trials("a"), "trials"); trials("plain") > 0 || trials("a") == 0 || trials("a") > cuts*3/4 {
		t.Errorf("of %d cuts, %d were tried in a sandbox and %d without", cuts, trials("a"), trials("plain"))
	}
}

// awaitUnrestorable returns once the status and the alerts' metric count so many actors that cannot be restored.
func awaitUnrestorable(c *localtest.Cluster, want int) {
	c.Eventually(func() error {
		shown, _ := c.Try("status")
		var metrics string
		for i := range 3 {
			own, _ := c.Try("node", "metrics", fmt.Sprint("controller-", i+1))
			metrics += own
		}
		if strings.Contains(shown, "that cannot be restored") != (want > 0) || !strings.Contains(metrics, fmt.Sprintln("\nstet_actors_unrestorable", want)) {
			return fmt.Errorf("%d actors cannot be restored, and the status and the metrics are:\n%s%s", want, shown, metrics)
		}
		return nil
	})
}
