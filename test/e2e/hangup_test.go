package e2e

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestAClosedOutputHangsUpOnlyAnUnnamedCommand(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	for _, args := range [][]string{
		{"a", "--", "sh", "-c", `exec 2>/dev/null; trap 'echo >hung-up; exit' HUP; yes`}, // The shell reports its child's end first.
		{"a", "--", "nohup", "yes"},
		{"--session", "kept", "a", "--", "seq", "100000000"},
	} {
		cmd := c.Command(t.Context(), append([]string{"exec"}, args...)...)
		out, err := cmd.StdoutPipe()
		must(t, err)
		must(t, cmd.Start())
		_, err = out.Read(make([]byte, 1))
		must(t, err)
		out.Close()
		if err := cmd.Wait(); cmd.ProcessState.ExitCode() != 141 {
			t.Errorf("%v: %v", args, err)
		}
	}
	var left []struct{ Session string }
	if c.JSON(&left, "command", "ls", "a"); len(left) != 1 || left[0].Session != "kept" {
		t.Errorf("left: %v", left)
	}
	c.Eventually(func() error {
		out, err := c.Try("exec", "a", "--", "sh", "-c", "cat hung-up && cat /proc/[0-9]*/comm")
		if err != nil || strings.Contains(out, "yes") || !strings.Contains(out, "seq") {
			return fmt.Errorf("processes: %q, %w", out, err)
		}
		return nil
	})
}

func TestKilledCallersNeverUseUpTheSessions(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--interval=0", "--", "sleep", "infinity")
	var callers errgroup.Group
	callers.SetLimit(8)
	for range 270 {
		callers.Go(func() error {
			cmd := c.Command(t.Context(), "exec", "a", "--", "sh", "-c", "echo; exec sleep infinity")
			out, err := cmd.StdoutPipe()
			if err = cmp.Or(err, cmd.Start()); err != nil {
				return err
			}
			_, err = out.Read(make([]byte, 1))
			_, _ = cmd.Process.Kill(), cmd.Wait()
			return err
		})
	}
	must(t, callers.Wait())
}
