//go:build known

package snapshot

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// The bucket refuses every write, also one that replaces an object, until anything at all has been deleted.
func TestKnownABucketBeyondItsQuotaShedsNothing(t *testing.T) {
	store, repo, a, _ := history(t)
	c := a.collector()
	must(t, errors.Join(c.collect(bg), c.collect(bg)))
	before := kept(t, repo)
	var freed atomic.Bool
	store.SetRoom(blob.Scarce)
	store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "delete" {
			freed.Store(true)
		}
		if op.Verb == "put" && !freed.Load() {
			return blob.ErrFull
		}
		return apply()
	})
	ctx, cancel := context.WithTimeout(bg, 3*time.Second) // A swap is repeated until then.
	defer cancel()
	err := errors.Join(c.collect(ctx), c.collect(ctx))
	if after := kept(t, repo); len(after) == len(before) {
		t.Errorf("it still keeps the generations %v: %v", after, err)
	}
}
