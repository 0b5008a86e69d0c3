//go:build known

package e2e

import (
	"io"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

func TestKnownAResetJustBeforeACloseGoesUnnoticed(t *testing.T) {
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	runFiller(t, c, "")
	runSteps(c, "suspend a; resume a; exec a -- touch close")
	expectExit(t, c, "a", 74)
}

func TestKnownAnUnconfirmedEndFailsAnExitWhoseBytesArrived(t *testing.T) {
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	l := networktest.Listen(t, c.World.Outside, ":8000")
	c.Run("run", "--name=a", "--durable-connections", "--", "python3", "-uc", pacedCloser, "false")
	far := acceptAll(t, l, 1)[0]
	c.Run("exec", "a", "--", "sh", "-c", "printf y >more")
	_, err := io.CopyN(io.Discard, far, 100000)
	must(t, err)
	egress := c.Node("egress-1").Pid
	must(t, syscall.Kill(egress, syscall.SIGSTOP))
	defer func() { must(t, syscall.Kill(egress, syscall.SIGCONT)) }()
	c.Run("exec", "a", "--", "sh", "-c", "printf n >more")
	awaitOutput(c, "closed")
	runSteps(c, "suspend a; resume a")
	expectExit(t, c, "a", 0)
}
