package clustertest

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestTwoStoreNodesCannotBeRevokedAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 0)
	c.addStores()
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Key == pki.RevokedOthersKey && op.Verb == "put" {
			time.Sleep(time.Second) // The other call has time for its check.
		}
		return apply()
	})
	var calls errgroup.Group
	for _, name := range []string{"s1", "s2"} {
		calls.Go(func() error { return c.Revoke(c.ctx, "store", name) })
	}
	refused(t, calls.Wait(), connect.CodeFailedPrecondition, "quorum")
}
