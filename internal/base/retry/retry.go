// Package retry gives every retry loop the same shape, on cenkalti/backoff.
package retry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/stet-run/stet/internal/base/timers"
)

// Do calls try until that returns nil or the result of [Stop], or ctx ends. The error then wraps both
// the reason and the last failure. The waits begin at about first, and double up to about longest.
func Do(ctx context.Context, first, longest time.Duration, try func() error) error {
	var last error
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		last = try()
		return struct{}{}, last
	}, backoff.WithBackOff(NewPace(first, longest).waits), backoff.WithMaxElapsedTime(0))
	if err != nil && !errors.Is(last, err) && !errors.As(last, new(*backoff.PermanentError)) {
		return fmt.Errorf("%w: %w", err, last)
	}
	return err
}

// Stop makes Do return err, which may be nil, without another try.
func Stop(err error) error { return backoff.Permanent(err) }

// A Pace has the waits of [Do], for a loop that also goes on after a success.
type Pace struct{ waits *backoff.ExponentialBackOff }

// NewPace returns a pace that has yet to wait.
func NewPace(first, longest time.Duration) Pace {
	return Pace{&backoff.ExponentialBackOff{InitialInterval: first, MaxInterval: longest, Multiplier: 2, RandomizationFactor: 0.25}}
}

// Wait returns after the next wait, or with an error when ctx ends.
func (p Pace) Wait(ctx context.Context) error { return timers.Sleep(ctx, p.waits.NextBackOff()) }

// Reset goes back to the first wait.
func (p Pace) Reset() { p.waits.Reset() }
