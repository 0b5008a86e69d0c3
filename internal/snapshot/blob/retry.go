package blob

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cenkalti/backoff/v5"
)

const (
	attempts = 6
	// attemptTime and slowestRate bound a first attempt. Each timeout, and each refusal by a busy store, doubles the bound, up to
	// mostStretch times, so that a slow store gets its time and a silent server is soon left.
	attemptTime = 1500 * time.Millisecond
	slowestRate = 4 << 20
	mostStretch = 8
)

// A Result is how an attempt went, as far as it tells of the store's load.
type Result int

// The results.
const (
	Answered   Result = iota
	Overloaded        // it timed out, or the store asked for fewer requests
	Broken            // it failed otherwise, or was called off
)

// A pack is full at UsualPack bytes, or less on a narrow link. Where each request is billed, it may have LargestPack.
const UsualPack, LargestPack = 4 << 20, 32 << 20

// A Link decides when transfers in one direction may start.
type Link interface {
	// Enter returns once so many bytes may be moved, with the extra time that they should be given.
	Enter(ctx context.Context, size int) (grace time.Duration, leave func(Result), err error)
	// PackSize returns the most that one upload should carry at present, which is never more than [LargestPack].
	PackSize() int
}

// Direct is a link on which nothing waits.
var Direct Link = direct{}

type direct struct{}

func (direct) Enter(context.Context, int) (time.Duration, func(Result), error) {
	return 0, func(Result) {}, nil
}

func (direct) PackSize() int { return UsualPack }

// Definite reports whether err, which may be nil, is the store's answer to a call.
func Definite(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrPrecondition) || errors.Is(err, ErrFull) || errors.Is(err, ErrNotOwner)
}

// Retry repeats a call that moves about size bytes until the store gives a definite
// answer, ctx ends, or a few attempts have failed. A conditional write that it
// repeats can return [ErrPrecondition] because an earlier attempt landed.
func Retry(ctx context.Context, size int, call func(context.Context) error) error {
	return RetryOn(ctx, Direct, size, call)
}

// RetryOn is [Retry], with each attempt waiting for its turn on a link.
func RetryOn(ctx context.Context, link Link, size int, call func(context.Context) error) error {
	stretch := time.Duration(1)
	var last error
	_, err := backoff.Retry(ctx, func() (done struct{}, _ error) {
		grace, leave, err := link.Enter(ctx, size)
		if err != nil {
			last = err
			return done, backoff.Permanent(err)
		}
		limited, cancel := timed(ctx, grace+stretch*(attemptTime+time.Duration(size)*time.Second/slowestRate))
		defer cancel()
		if last = call(limited); last == nil {
			Advanced(ctx)
		}
		switch {
		case Definite(last):
			leave(Answered)
			return done, nil
		case slowDown(last), ctx.Err() == nil && (limited.Err() != nil || errors.Is(last, context.DeadlineExceeded)):
			stretch = min(2*stretch, mostStretch)
			leave(Overloaded)
		default:
			leave(Broken)
		}
		return done, last
	}, backoff.WithMaxTries(attempts), backoff.WithBackOff(&backoff.ExponentialBackOff{
		InitialInterval: 10 * time.Millisecond, Multiplier: 3, RandomizationFactor: 0.5, MaxInterval: attemptTime,
	}))
	if err != nil && !errors.Is(last, err) {
		return fmt.Errorf("%w: %w", err, last)
	}
	return last
}
