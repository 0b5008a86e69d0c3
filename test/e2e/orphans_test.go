package e2e

import (
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// A worker without a lease tells the egress node to wait, as one does in a move or a restart. It never hears of the removal.
func TestAFarEndIsResetOnceItsActorCannotComeBack(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	far := runEchoer(t, c, 1)[0]
	awaitEcho(t, far)
	c.Run("fault", "isolate", "worker-1", "--from=controller,store")
	c.Run("rm", "a")
	_, _ = far.Write([]byte("x")) // It wakes the session, unless that has been reset already.
	expectReset(t, "the far end", far)
}
