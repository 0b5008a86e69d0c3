package e2e

import (
	"testing"
	"time"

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

func TestAnActorSoonHearsOfAGatewayThatHasEndedDuringItsMove(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	runEchoer(t, c, 0)
	client, err := dialPort(c.Inspect("a").URLs[7000])
	must(t, err)
	defer client.Close()
	awaitEcho(t, client)
	c.Run("fault", "pause", "gateway-1")
	c.Run("move", "a")
	moved := time.Now()
	c.Run("fault", "kill", "gateway-1")
	if awaitOutput(c, "inbound ConnectionResetError"); time.Since(moved) > 100*time.Second {
		t.Errorf("it has waited for %v", time.Since(moved))
	}
}

// Nothing can tell whether a worker will come, so a reset in the meantime could end a connection that was to carry on.
func TestAFarEndWaitsWhileNoWorkerTakesItsActor(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	far := runEchoer(t, c, 1)[0]
	awaitEcho(t, far)
	c.Checkpoint("a")
	c.Run("fault", "kill", "worker-1")
	time.Sleep(12 * time.Second) // The egress node has asked a controller about it by then.
	c.Run("fault", "start", "worker-1")
	awaitEcho(t, far)
}
