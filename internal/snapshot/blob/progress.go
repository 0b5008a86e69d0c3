package blob

import (
	"context"
	"fmt"
	"time"
)

type progressKey struct{}

// WhileAdvancing returns a context that ends once none of the calls that are retried under it has succeeded for patience.
// Its cause then wraps [context.DeadlineExceeded]. A slow transfer thus gets all the time that it needs.
func WhileAdvancing(parent context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(patience, func() { cancel(fmt.Errorf("no progress for %v: %w", patience, context.DeadlineExceeded)) })
	advance := func() {
		if Advanced(parent); ctx.Err() == nil {
			timer.Reset(patience)
		}
	}
	return context.WithValue(ctx, progressKey{}, advance), func() { cancel(nil); timer.Stop() }
}

// Advanced counts as such a success, for a transfer that is made under another context.
func Advanced(ctx context.Context) {
	if advance, ok := ctx.Value(progressKey{}).(func()); ok {
		advance()
	}
}
