package e2e

import (
	"context"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/test/check/chaos"
)

func TestAStoppedBlockServerOrCopierIsContinued(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	c.Run("run", "--name=a", "--", "sleep", "1d")
	work := func(line string) {
		ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
		defer cancel()
		cmd := c.Command(ctx, "exec", "-i", "a", "--", "sh", "-c", "tee note && sync note")
		cmd.Stdin = strings.NewReader(line)
		if out, err := cmd.Output(); err != nil || string(out) != line {
			t.Fatalf("the input %q comes back as %q: %v", line, out, err)
		}
		c.Checkpoint("a")
	}
	work("this starts the copier")
	for _, program := range []string{"stet-copier", volume.ServerName} {
		must(t, chaos.SignalProgram(c.Node("worker-1"), program, unix.SIGSTOP))
		work(program)
	}
	worker := c.Node("worker-1")
	must(t, unix.Kill(worker.Pid, unix.SIGSTOP))
	must(t, chaos.SignalProgram(worker, volume.ServerName, unix.SIGSTOP))
	c.Run("fault", "restart", "worker-1")
	work("the next worker")
	if a := c.Inspect("a"); a.Epoch != 1 {
		t.Errorf("it has gone back: %+v", a)
	}
}
