package blob

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	attempts = 6
	// attemptTime and slowestRate bound a first attempt. Each timeout doubles the bound,
	// so that a slow store gets its time and a silent server is soon left.
	attemptTime = 1500 * time.Millisecond
	slowestRate = 4 << 20
)

func definite(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrPrecondition)
}

// Retry repeats a call that moves about size bytes until the store gives a definite
// answer, ctx ends, or a few attempts have failed. A conditional write that it
// repeats can return [ErrPrecondition] because an earlier attempt landed.
func Retry(ctx context.Context, size int, call func(context.Context) error) error {
	limit := attemptTime + time.Duration(size)*time.Second/slowestRate
	wait := 10 * time.Millisecond
	for attempt := 1; ; attempt++ {
		attemptCtx, cancel := context.WithTimeout(ctx, limit)
		err := call(attemptCtx)
		if attemptCtx.Err() != nil && attempt < 4 {
			limit *= 2
		}
		cancel()
		if definite(err) || attempt == attempts {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		case <-time.After(wait/2 + rand.N(wait)):
		}
		wait *= 3
	}
}
