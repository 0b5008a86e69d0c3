package clustertest

import (
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestInspectSaysWhenItDoesNotKnowTheGeneration(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	equal(t, must(c.Suspend(c.ctx, "a"))(t).GenerationUnknown, false)
	c.store.SetFault(func(blobtest.Op, func() error) error { return errCut })
	equal(t, c.inspect("a").GenerationUnknown, true)
}
