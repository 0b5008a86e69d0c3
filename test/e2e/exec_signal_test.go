package e2e

import (
	"errors"
	"os"
	"os/exec"
	"strings"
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

// One signal ends both exec and the program that feeds it, as Ctrl-C does in a pipeline.
func TestTheEndOfTheInputNeverOvertakesTheSignalThatCausedIt(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	for try := range 200 {
		r, w, err := os.Pipe()
		must(t, err)
		var out screen
		feeder := exec.CommandContext(t.Context(), "sleep", "infinity")
		feeder.Stdout, feeder.SysProcAttr = w, &syscall.SysProcAttr{Setpgid: true}
		must(t, feeder.Start())
		cmd := c.Command(t.Context(), "exec", "-i", "a", "--", "sh", "-c", "echo ready; cat && echo committed")
		cmd.Stdin, cmd.Stdout, cmd.SysProcAttr = r, &out, &syscall.SysProcAttr{Setpgid: true, Pgid: feeder.Process.Pid}
		must(t, errors.Join(cmd.Start(), r.Close(), w.Close()))
		out.await(c, "ready")
		must(t, syscall.Kill(-feeder.Process.Pid, syscall.SIGTERM))
		_, _ = feeder.Wait(), cmd.Wait() // Both end by the signal.
		if strings.Contains(out.String(), "committed") {
			t.Fatalf("in try %d the command saw the end of its input before the signal", try)
		}
	}
}
