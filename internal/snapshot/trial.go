package snapshot

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// This file keeps a margin on a store that tells no room. The only way to learn that it has some is to write so much, and delete that again.
// An actor does so after it has grown, and may then grow by half of what it has found.

// mostTried bounds what one trial adds to its checkpoint.
const mostTried = 64 << 20

// filler does not compress, so that it takes its room on any service.
var filler = sync.OnceValue(func() []byte {
	p := make([]byte, grace)
	_, _ = rand.Read(p) // It never fails.
	return p
})

// tryRoom fails with [ErrMargin] if an upload, which is stored, has grown its actor into the last room of such a store.
func (w *Writer) tryRoom(ctx context.Context, base *baseline, u *Upload) error {
	if u.next.untried = max(base.untried+u.growth, -mostTried/2); u.next.untried <= grace || !blob.Unmeasured(w.repo.store) {
		u.next.untried = min(u.next.untried, grace)
		return nil
	}
	parts := min(max(u.next.weight.Stored/marginParts, 2*grace), mostTried) / grace
	keys := make([]string, parts)
	var puts, deletions errgroup.Group
	for i := range keys {
		keys[i] = w.newKey(false, false)
		puts.Go(func() error {
			return blob.RetryOn(blob.Immutable(ctx), w.repo.Packs.Uploads(), grace, func(ctx context.Context) error {
				_, err := w.repo.store.Put(ctx, keys[i], filler(), blob.Condition{})
				return err
			})
		})
	}
	err := puts.Wait()
	for _, key := range keys {
		deletions.Go(func() error {
			return blob.Retry(ctx, 0, func(ctx context.Context) error { return w.repo.store.Delete(ctx, key) })
		})
	}
	_ = deletions.Wait() // Or else they are collected.
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, key := range keys {
		w.ledger.abandon(key)
	}
	if u.next.untried = grace - parts*grace/2; errors.Is(err, blob.ErrFull) {
		return ErrMargin
	}
	return err
}
