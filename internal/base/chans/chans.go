// Package chans uses channels without values as events: one that is closed happens once, and one with a buffer of one wakes a loop.
package chans

import "context"

// Await returns once it has received from c, or with the error of ctx.
func Await(ctx context.Context, c <-chan struct{}) error {
	select {
	case <-c:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// IsClosed reports whether c, on which nothing is ever sent, is closed.
func IsClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// Signal sends on c unless its buffer is full.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Clear takes the signal that c holds, if any. It never blocks.
func Clear(c <-chan struct{}) {
	select {
	case <-c:
	default:
	}
}
