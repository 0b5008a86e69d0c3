package e2e

import (
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// expectRefusal runs stet, and wants an error that has the cause.
func expectRefusal(t *testing.T, c *localtest.Cluster, cause string, args ...string) {
	t.Helper()
	if _, err := c.Try(args...); err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("stet %v gave %v, and not %q", args, err, cause)
	}
}

func TestARestartKeepsTheFilesAndNoProcess(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sh", "-c", "echo start >>log; echo begun; until rm end 2>&-; do sleep 0.05; done; exit 3")
	awaitScript(c, "a", "cat log", "start")
	c.Run("exec", "a", "--", "sh", "-c", "echo unsaved >>log; sleep infinity &")
	expectRefusal(t, c, `cannot run "missing"`, "restart", "a", "--", "missing")
	if a := c.Inspect("a"); a.Generation == 0 || a.Epoch != 1 {
		t.Errorf("it is not saved, or has been stopped: %+v", a)
	}
	awaitScript(c, "a", "cat log; pgrep -cfx 'sleep infinity'", "start unsaved 1")

	before := c.Checkpoint("a")
	c.Run("restart", "a")
	awaitScript(c, "a", "cat log; pgrep -cfx 'sleep infinity'; true", "start unsaved start 0")
	failOver(c, "a") // It has no checkpoint since.
	awaitScript(c, "a", "cat log", "start unsaved start")
	c.Run("rollback", "a", fmt.Sprint(before))
	awaitScript(c, "a", "cat log; pgrep -cfx 'sleep infinity'", "start unsaved 1")

	_, _ = c.Try("exec", "a", "--", "touch", "end") // The actor may end first.
	c.Await("a", func(a localtest.Actor) bool { return a.State == "exited" })
	expectRefusal(t, c, `cannot run "missing"`, "restart", "a", "--", "missing")
	if a := c.Inspect("a"); a.State != "exited" || *a.ExitCode != 3 {
		t.Errorf("after a restart that failed: %+v", a)
	}
	c.Run("restart", "a", "--", "sh", "-c", "echo other >>log; echo again; sleep infinity")
	awaitScript(c, "a", "cat log", "start unsaved other")
	c.Run("move", "a")
	c.Run("suspend", "a")
	loss := c.Inspect("a").LastLoss
	expectRefusal(t, c, `cannot run "missing"`, "restart", "a", "--", "missing")
	if a := c.Inspect("a"); a.State != "suspended" || !reflect.DeepEqual(a.LastLoss, loss) {
		t.Errorf("after a restart that failed: %+v", a)
	}
	c.Run("restart", "a")
	awaitScript(c, "a", "cat log", "start unsaved other other")
	if logs := c.Run("logs", "a"); !strings.HasPrefix(logs, "begun\nagain\n") {
		t.Errorf("its output is %q", logs)
	}
	c.Run("fsck", "a")
}

func TestARestartKeepsTheFilesOfAnActorThatCannotBeSaved(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "a", "--", "python3", "-c", `import os, signal
os.open(f"/proc/self/fd/{os.eventfd(0)}", os.O_PATH)
open("/app/note", "w").write("kept"); signal.pause()`)
	awaitScript(c, "a", "cat note", "kept")
	expectRefusal(t, c, "without a path", "checkpoint", "a")
	expectRefusal(t, c, `cannot run "missing"`, "restart", "a", "--", "missing")
	awaitScript(c, "a", "cat /run/stet/epoch; pgrep -c python3", "1 1")
	c.Run("restart", "a", "--", "sleep", "infinity")
	c.Checkpoint("a")
	if got := c.Run("exec", "a", "--", "cat", "note"); got != "kept" {
		t.Errorf("got %q", got)
	}
}

func TestARollbackKeepsTheFilesOfAnActorThatCannotBeSaved(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	first := c.Checkpoint("a")
	c.Run("exec", "a", "--", "python3", "-c", `import os, signal
os.open(f"/proc/self/fd/{os.eventfd(0)}", os.O_PATH)
open("/app/note", "w").write("work")
if not os.fork(): os.closerange(0, 3); signal.pause()`)
	expectRefusal(t, c, "without a path", "checkpoint", "a")
	expectRefusal(t, c, "forced", "rollback", "a", fmt.Sprint(first))
	c.Run("exec", "a", "--", "pgrep", "python3")
	c.Run("rollback", "--force", "a", fmt.Sprint(first))
	c.Run("exec", "a", "--", "test", "!", "-e", "note")
	c.Run("rollback", "a", fmt.Sprint(c.Inspect("a").RestoredFrom-1))
	if got := c.Run("exec", "a", "--", "cat", "note"); got != "work" {
		t.Errorf("got %q", got)
	}
	c.Run("fsck", "a")
}

func TestTheFilesThatARollbackLeavesStartTheirOwnProgram(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "a", "--", "sh", "-c", "until rm end 2>/dev/null; do sleep .1; done")
	c.Run("checkpoint", "a", "--label", "first")
	c.Run("exec", "a", "--", "cp", "/bin/sleep", "sleep")
	c.Run("restart", "a", "--", "./sleep", "infinity")
	c.Run("rollback", "a", "first")
	_, _ = c.Try("exec", "a", "--", "touch", "end") // The exit can overtake its answer.
	c.Await("a", func(a localtest.Actor) bool { return a.State == "exited" })
	c.Run("rollback", "a", "first")
	left := fmt.Sprint(c.Inspect("a").RestoredFrom - 1)
	c.Run("fork", "a", "b", "--generation", left)
	c.Run("rollback", "a", left)
}

// Over slow links, the restart's checkpoint gives a command time to write a file, and to leave a process that cannot be saved.
func TestARestartKeepsWhatIsWrittenDuringIt(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	stores := func(fault string) {
		for _, store := range []string{"store-1", "store-2", "store-3"} {
			c.Run("fault", fault, store)
		}
	}
	stores("slow")
	c.Run("exec", "a", "--", "sh", "-c", "head -c 2m /dev/urandom >first")
	var restart sync.WaitGroup
	restart.Go(func() {
		if _, err := c.Try("restart", "a"); err != nil && !strings.Contains(err.Error(), "without a path") {
			t.Error(err)
		}
	})
	time.Sleep(time.Second) // The file must be kept whenever it is written.
	_, cutShort := c.Try("exec", "a", "--", "python3", "-c", `import os, signal
os.open(f"/proc/self/fd/{os.eventfd(0)}", os.O_PATH)
open("/app/second", "w").write("kept")
if not os.fork(): os.closerange(0, 3); signal.pause()`)
	stores("heal")
	restart.Wait()
	c.Run("restart", "a")
	if cutShort == nil {
		c.Run("exec", "a", "--", "test", "-s", "second")
	}
}

// holds returns a program that takes so many MiB.
func holds(mib int) string { return fmt.Sprintf("held = b'x' * (%d << 20)", mib) }

func TestAnUpdateChangesLimitsWhileTheActorRuns(t *testing.T) {
	t.Parallel()
	admin := localtest.Start(t, "--workers", "2")
	c := admin.Tenant("acme")
	admin.Run("quota", "set", "acme", "--memory", "600MiB")
	c.Run("run", "--name", "a", "--memory", "64MiB", "--label", "old=1", "--", "sleep", "infinity")
	c.Run("update", "a", "--memory", "512MiB", "--cpus", "1", "--label", "new=2", "--remove-label", "old")
	expectRefusal(t, c, "quota", "update", "a", "--memory", "601MiB")
	if c.Run("ls", "-q", "--label", "new=2") != "a\n" || c.Run("ls", "-q", "--label", "old=1") != "" {
		t.Error("its labels have not changed")
	}
	const look = "free -m | awk '/Mem/ {print $2}'; nproc; cat /sys/fs/cgroup/cpu.max"
	c.Run("exec", "-d", "--session", "big", "a", "--", "python3", "-c", holds(200)+"; open('full', 'w'); import signal; signal.pause()")
	awaitScript(c, "a", "ls full; "+look, "full 512 1 100000 100000")
	expectRefusal(t, c, "does not fit", "update", "a", "--memory", "128MiB")
	expectRefusal(t, c, "does not fit", "fork", "a", "b", "--memory", "64MiB")
	c.Run("checkpoint", "a", "--label", "big")

	c.Run("command", "kill", "a", "big")
	c.Run("command", "wait", "a", "big")
	c.Eventually(func() error { _, err := c.Try("update", "a", "--memory", "128MiB", "--cpus", "0"); return err }) // The kernel's count may lag.
	expectRefusal(t, c, "does not fit", "rollback", "a", "big")
	if epoch := c.Inspect("a").Epoch; epoch != 1 {
		t.Errorf("it is in epoch %d", epoch)
	}
	for range 2 {
		awaitScript(c, "a", look, fmt.Sprint("128 ", runtime.NumCPU(), " max 100000"))
		expectRefusal(t, c, "137", "exec", "a", "--", "python3", "-c", holds(200))
		admin.Run("move", "acme/a")
	}
}

func TestAnUpdateHoldsThroughAMoveOrFailoverBesideIt(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--memory", "32MiB", "--", "sleep", "infinity")
	for round := 1; round <= 4; round++ {
		beside, mib := []string{"move", "a"}, 32+64*round
		if round == 4 {
			beside = []string{"fault", "kill", c.Inspect("a").Node}
		}
		var wg sync.WaitGroup
		var err error
		wg.Go(func() { _, err = c.Try(beside...) })
		c.Run("update", "a", "--memory", fmt.Sprint(mib, "MiB"))
		wg.Wait()
		must(t, err)
		c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Epoch > uint64(round) })
		if got := c.Run("exec", "a", "--", "python3", "-c", holds(mib-40)+"; print(int(open('/sys/fs/cgroup/memory.max').read()) >> 20)"); got != fmt.Sprintln(mib) {
			t.Errorf("it sees %q, and not %d MiB", got, mib)
		}
	}
}
