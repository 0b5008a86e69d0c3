package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestAnExitedActorKeepsItsCodeAndOutputAndStaysDown(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "sh", "-c", "echo before; until [ -e stop ]; do sleep 0.05; done; echo after; exit 7")
	c.Run("move", "a", "--to", "worker-2")
	_, _ = c.Try("exec", "a", "--", "touch", "stop") // The actor may end before the command is seen to.
	exited := func(now localtest.Actor) bool { return now.State == "exited" }
	epoch := c.Await("a", exited).Epoch
	c.Run("fault", "kill", "worker-2")
	c.Run("down")
	c.Up()
	if now := c.Inspect("a"); !exited(now) || now.ExitCode == nil || *now.ExitCode != 7 || now.Epoch != epoch {
		t.Errorf("got %+v", now)
	}
	if got := c.Run("logs", "a"); got != "before\nafter\n" {
		t.Errorf("its output is %q", got)
	}
}

func TestOutputIsNeitherLostNorRepeatedByAMove(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--interval", "100ms", "--", "sh", "-c", "i=0; while :; do echo $((i += 1)); sleep 0.002; done")
	for range 6 {
		c.Run("move", "a")
	}
	c.Run("suspend", "a")
	countsFromOne(t, c.Run("logs", "a"))
}

func countsFromOne(t *testing.T, output string) {
	t.Helper()
	lines := strings.Fields(output)
	for i, line := range lines {
		if line != strconv.Itoa(i+1) {
			t.Fatalf("line %d is %q", i+1, line)
		}
	}
	if len(lines) == 0 {
		t.Fatal("no output")
	}
}

func TestEachSuspensionKeepsTheLastUnsyncedWrite(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	for round := range 10 {
		c.Run("exec", "a", "--", "sh", "-c", fmt.Sprint("echo ", round, " > file"))
		c.Run("suspend", "a")
		c.Run("resume", "a")
		now := c.Inspect("a")
		want := fmt.Sprintf("%d\n%d\n%d\n", round, now.Epoch, now.RestoredFrom)
		if got := c.Run("exec", "a", "--", "cat", "file", "/run/stet/epoch", "/run/stet/generation"); got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

func TestForksAndRollbacksStartFromTheStateThatTheyName(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	write := func(name, text string) { c.Run("exec", name, "--", "sh", "-c", "echo "+text+" > file") }
	holds := func(name, want string) {
		t.Helper()
		if got := c.Run("exec", name, "--", "cat", "file"); got != want+"\n" {
			t.Errorf("%s holds %q, want %q", name, got, want)
		}
	}
	write("a", "first")
	first := c.Checkpoint("a")
	write("a", "second")
	c.Run("fork", "a", "b")
	write("a", "third")
	third := c.Checkpoint("a")
	c.Run("rollback", "a", fmt.Sprint(first))
	holds("a", "first")
	if now := c.Inspect("a"); now.RestoredFrom <= third {
		t.Errorf("a rollback after generation %d gave %+v", third, now)
	}
	c.Run("rm", "a")
	c.Run("move", "b")
	holds("b", "second")
	c.Run("fsck", "b")
}

func TestNoCheckpointVouchesForWorkThatASuspensionLost(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "0", "--", "sleep", "infinity")
	saved := c.Checkpoint("a")
	c.Run("exec", "a", "--", "touch", "unsaved")
	c.Run("fault", "kill", "worker-1")
	_, err := c.Try("suspend", "a")
	if now := c.Inspect("a"); now.Generation == saved { // On a slow machine it may have been restored first.
		if err == nil || !strings.Contains(err.Error(), "rolled back") {
			t.Errorf("the suspension lost work, and said: %v", err)
		}
		fails(t, c, "lost its worker", "checkpoint", "a")
	}
	c.Run("resume", "a")
	c.Run("suspend", "a")
	if got := c.Checkpoint("a"); got <= saved {
		t.Errorf("after a whole suspension it rests in generation %d", got)
	}
}
