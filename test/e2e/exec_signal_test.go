package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// The command `timeout` signals its child, and then its group.
func TestExecOutlastsTheEchoOfASignal(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	var out screen
	cmd := c.Command(t.Context(), "exec", "a", "--", "sh", "-c", "trap 'touch got' TERM; echo begun; while :; do sleep 1; done")
	cmd.Stdout = &out
	must(t, cmd.Start())
	out.await(c, "begun")
	began := time.Now()
	for range 10 {
		_ = cmd.Process.Signal(syscall.SIGTERM) // Its status says whether it had ended.
		time.Sleep(5 * time.Millisecond)
	}
	if time.Since(began) > time.Second/2 {
		t.Skip("the machine was too slow for these to count as one signal")
	}
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() < 0 {
		t.Fatal(err)
	}
	c.Eventually(func() error { _, err := c.Try("exec", "a", "--", "test", "-e", "got"); return err })
}
