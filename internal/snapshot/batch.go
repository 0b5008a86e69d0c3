package snapshot

import (
	"context"
	"time"
)

const (
	// batchPeriod is the time between the instants at which small writes that nobody waits for leave.
	batchPeriod = 80 * time.Millisecond
	// mostBatched bounds the cut of such a commit. A larger one holds much memory meanwhile, and gains little.
	mostBatched = 4 << 20
)

// AwaitBatch returns when a commit that nobody waits for should begin, or once hurry is closed. It takes 80 ms at most.
// The instants go by the wall clock, so all workers' commits reach a node of Stet's own store together, and share its syncs and messages.
func (w *Writer) AwaitBatch(ctx context.Context, cost Stats, hurry <-chan struct{}) {
	if cost.StoredBytes > mostBatched || !w.carries() {
		return
	}
	select {
	case <-time.After(batchPeriod - time.Duration(time.Now().UnixNano())%batchPeriod):
	case <-hurry:
	case <-ctx.Done():
	}
}
