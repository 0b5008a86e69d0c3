package cli_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/control/lease"
)

// Another worker could take over, so only the speed of the restart keeps the actor. Three restarts must be fast enough.
func TestACrashedWorkerIsBackWithinTheDefaultLease(t *testing.T) {
	c := localtest.Start(t, "--workers=2")
	c.Run("run", "--name=a", "--interval=200ms", "--", "sleep", "infinity")
	store := storeOf(t, c)
	awaitLease := func(node, old string) string {
		var r lease.Record
		c.Eventually(func() (err error) {
			r, _, err = lease.Update(t.Context(), store, node, func(r lease.Record) (lease.Record, bool) { return r, false })
			if err == nil && r.Lease == old {
				return errors.New("it has no new lease")
			}
			return err
		})
		return r.Lease
	}
	saved := func() localtest.Actor {
		c.Eventually(func() error { _, err := c.Try("checkpoint", "a"); return err })
		c.AwaitReady()
		return c.Inspect("a")
	}
	before, kept := saved(), 0
	c.Eventually(func() error {
		time.Sleep(lease.TTL) // A new lease's first grant is a long one.
		old, began := awaitLease(before.Node, ""), time.Now()
		c.Run("fault", "restart", before.Node)
		awaitLease(before.Node, old) // It listens before that.
		away, now := time.Since(began), saved()
		if now.Epoch == before.Epoch {
			kept++
		}
		t.Logf("away for %v, from epoch %d to %d", away, before.Epoch, now.Epoch)
		if before = now; kept < 3 {
			return fmt.Errorf("only %d restarts have kept the actor", kept)
		}
		return nil
	})
}
