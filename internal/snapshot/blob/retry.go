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
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrPrecondition) || errors.Is(err, ErrFull)
}

// Retry repeats a call that moves about size bytes until the store gives a definite
// answer, ctx ends, or a few attempts have failed. A conditional write that it
// repeats can return [ErrPrecondition] because an earlier attempt landed.
func Retry(ctx context.Context, size int, call func(context.Context) error) error {
	return retry(ctx, func(scale time.Duration) (bool, error) {
		return attempt(ctx, scale*(attemptTime+transferTime(size)), call)
	})
}

func transferTime(size int) time.Duration { return time.Duration(size) * time.Second / slowestRate }

func attempt(ctx context.Context, limit time.Duration, call func(context.Context) error) (timedOut bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := call(ctx)
	return ctx.Err() != nil, err
}

// retry repeats try, whose time limit is to be multiplied by scale.
func retry(ctx context.Context, try func(scale time.Duration) (timedOut bool, _ error)) error {
	scale, wait := time.Duration(1), 10*time.Millisecond
	for n := 1; ; n++ {
		timedOut, err := try(scale)
		if timedOut && n < 4 {
			scale *= 2
		}
		if definite(err) || n == attempts || errors.Is(err, ErrOverloaded) {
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
