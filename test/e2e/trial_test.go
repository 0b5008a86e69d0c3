package e2e

import (
	_ "embed"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/engine"
)

//go:embed testdata/unrestorable.py
var unrestorable string

// startUnrestorable runs that program with the arguments as the actor a, on the first of two workers, and saves it.
func startUnrestorable(t *testing.T, args string, flags ...string) *localtest.Cluster {
	t.Helper()
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	c := localtest.New(t)
	smallDisk(t, c)
	resizeDisk(t, c, 2<<30)
	c.Up(append(flags, "--workers=2")...)
	run := []string{"run", "--name=a", "--node=worker-1"}
	if strings.HasPrefix(args, "0") {
		run = append(run, "--interval=0")
	}
	c.Run(slices.Concat(run, []string{"--", "unshare", "--map-root-user", "--net", "python3", "-c", unrestorable}, strings.Fields(args))...)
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

func trialCopies(c *localtest.Cluster, entry string) string {
	return filepath.Join(c.Node("worker-1").Disk, "actors", "trial-*", entry)
}

func awaitNoTrialCopy(c *localtest.Cluster) {
	c.Eventually(func() error {
		if copies, _ := filepath.Glob(trialCopies(c, "")); len(copies) > 0 {
			return fmt.Errorf("trials have left %v", copies)
		}
		return nil
	})
}

// The cut differs from one that has passed its trial only by one more group.
func TestACutThatCannotBeRestoredIsRefused(t *testing.T) {
	t.Parallel()
	c := startUnrestorable(t, "0 full", "--lease=5s")
	before := c.Inspect("a")
	c.Run("exec", "a", "--", "touch", "/app/enter")
	awaitStep(c, "inside")
	for _, verb := range []string{"checkpoint", "suspend", "move"} {
		if _, err := c.Try(verb, "a"); err == nil || !strings.Contains(err.Error(), "cannot save a state whose restore fails") || !strings.Contains(err.Error(), "join") {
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
	awaitNoTrialCopy(c)
}

func TestANeighbourThatHasFilledItsShareOfTheDiskStopsNoTrial(t *testing.T) {
	t.Parallel()
	c := startUnrestorable(t, "0", "--lease=5s")
	c.Run("run", "--name=large", "--node=worker-1", "--memory=2GiB", "--", "sh", "-c", "fallocate -l 1600M aside; sleep 600")
	c.Await("large", func(a localtest.Actor) bool { return strings.Contains(a.LastError, "nearly full") })
	c.Run("exec", "a", "--", "touch", "/app/enter")
	c.Eventually(func() error {
		if _, err := c.Try("checkpoint", "a"); err == nil || !strings.Contains(err.Error(), "restore fails") {
			return errors.Join(errors.New("its checkpoint is not refused"), err)
		}
		return nil
	})
}

func TestNoUntriedCutIsAcknowledgedOnAFullDisk(t *testing.T) {
	t.Parallel()
	c := startUnrestorable(t, "0", "--lease=5s")
	disk := filepath.Join(c.Dir, "nodes", "worker-1")
	resizeDisk(t, c, 256<<20)
	other, err := os.Create(disk + "/other")
	must(t, err)
	defer other.Close()
	leave := func(free int64) {
		awaitNoTrialCopy(c)
		must(t, other.Truncate(0))
		must(t, unix.Fallocate(int(other.Fd()), 0, 0, room.Of(disk).Free-free))
	}
	c.Run("exec", "a", "--", "touch", "/app/enter")
	awaitStep(c, "inside")
	history := c.Run("history", "a")
	expectFailure := func(verb, cause string) {
		if _, err := c.Try(verb, "a"); err == nil || !strings.Contains(err.Error(), cause) || c.Run("history", "a") != history {
			t.Fatalf("a %s gives %v, and leaves\n%s", verb, err, c.Run("history", "a"))
		}
	}
	leave(2 << 20)
	expectFailure("checkpoint", "could not be tried")
	expectFailure("move", "")
	leave(40 << 20)
	expectFailure("checkpoint", "restore fails")

	c.Run("exec", "a", "--", "touch", "/app/leave")
	awaitStep(c, "after")
	leave(2 << 20)
	c.Run("move", "a")
}

func TestAFollowerIsSentNoCutThatCannotBeRestored(t *testing.T) {
	t.Parallel()
	c := startUnrestorable(t, "12", "--bandwidth", starved)
	awaitFollower(c, "a")
	c.Run("exec", "a", "--", "touch", "/app/enter")
	awaitStep(c, "inside")
	before := c.Await("a", func(a localtest.Actor) bool { return strings.Contains(a.LastError, "restore fails") })
	if logged(c, "the store is silent") > 0 {
		t.Skip("the store has stalled, and the follower may then be sent an untried cut")
	}
	c.Run("fault", "kill", before.Node)
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Epoch > before.Epoch })
}

func TestATrialKeepsNoCutFromAFollowerWhileTheStoreIsSilent(t *testing.T) {
	t.Parallel()
	c := startUnrestorable(t, "12", "--bandwidth", starved, "--lease=5s")
	awaitFollower(c, "a")
	faultStores(c, "hang")
	defer faultStores(c, "resume")
	// A trial may find all of its pages on the worker. But it must ask the store about a program that the actor has not run before.
	c.Run("exec", "a", "--", "python3", "-c", `import subprocess as s; s.Popen(["sleep", "infinity"], stdin=s.DEVNULL, stdout=s.DEVNULL, stderr=s.DEVNULL, start_new_session=True)`)
	c.Run("exec", "a", "--", "touch", "/app/enter")
	awaitStep(c, "inside")
	awaitLogged(c, "the store is silent")
	awaitFollower(c, "a")
	log, err := os.ReadFile(c.Node("worker-1").Log)
	must(t, err)
	for _, trial := range regexp.MustCompile(`"tried a restore" actor=a took=(\S+)`).FindAllSubmatch(log, -1) {
		took, err := time.ParseDuration(string(trial[1]))
		if must(t, err); took >= 20*time.Second {
			t.Errorf("a trial has waited for the store until its time ran out, after %v", took)
		}
	}
}

func awaitLogged(c *localtest.Cluster, text string) {
	c.Eventually(func() error {
		if logged(c, text) == 0 {
			return fmt.Errorf("the worker has not logged %q", text)
		}
		return nil
	})
}

// stallNextTrial returns a cluster whose actor a has a new sandbox and a new file, and whose store does not answer.
func stallNextTrial(t *testing.T) *localtest.Cluster {
	t.Helper()
	c := startUnrestorable(t, "0", "--lease=5s")
	awaitNoTrialCopy(c)
	// It runs the same programs, so that the store has those already.
	c.Run("exec", "a", "--", "sh", "-c", `setsid -f unshare --map-root-user --uts python3 -c "$0" 0 </dev/null >/dev/null 2>&1`, strings.Replace(unrestorable, "before", "new", 1))
	awaitStep(c, "new")
	faultStores(c, "hang")
	return c
}

// logged counts a text in the first worker's log.
func logged(c *localtest.Cluster, text string) int {
	log, _ := os.ReadFile(c.Node("worker-1").Log)
	return strings.Count(string(log), text)
}

func faultStores(c *localtest.Cluster, action string) {
	for i := range 3 {
		c.Run("fault", action, fmt.Sprint("store-", i+1))
	}
}

func TestAWorkersDeathInATrialLeavesOnlyTheActor(t *testing.T) {
	t.Parallel()
	c := stallNextTrial(t)
	checkpoint := c.Command(t.Context(), "checkpoint", "a")
	must(t, checkpoint.Start())
	c.Eventually(func() error {
		if copies, _ := filepath.Glob(trialCopies(c, "run")); len(copies) == 0 && logged(c, "could not be tried") == 0 {
			return errors.New("no trial has begun")
		}
		return nil
	})
	_, _ = checkpoint.Process.Kill(), checkpoint.Wait()
	c.Run("fault", "restart", "worker-1")
	faultStores(c, "resume")
	awaitStep(c, "new")
	c.Checkpoint("a")
	if awaitNoTrialCopy(c); c.Inspect("a").Epoch != 1 {
		t.Errorf("it is %+v", c.Inspect("a"))
	}
}

func TestANoticeEndsATrial(t *testing.T) {
	t.Parallel()
	c := stallNextTrial(t)
	must(t, unix.Kill(c.Node("worker-1").Pid, unix.SIGUSR1))
	awaitLogged(c, "must leave at once")
	faultStores(c, "resume")
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-2" })
	awaitStep(c, "new")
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
	trials := func(name string) int { return logged(c, `"tried a restore" actor=`+name+" ") }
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
