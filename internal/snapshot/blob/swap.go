package blob

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// errUnresolved is for a swap whose one copy was refused, perhaps because the other had landed.
var errUnresolved = errors.New("a server has not said whether it made the swap")

// swapHedged makes a swap that waits for no single server, as leases are opened and renewed by it.
// If the first is slow, a second gets the same swap. At most one of them can land.
// It also puts a small immutable object, of which both may.
func (b *bucket) swapHedged(ctx context.Context, key string, data []byte, cond Condition) (string, error) {
	var sending sync.WaitGroup
	defer sending.Wait() // The caller's data must be let go of.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan commitResult, 2)
	send := func(e *endpoint) {
		sending.Go(func() {
			etag, err := tagOf(b.put(ctx, e, key, data, cond))
			results <- commitResult{from: e, etag: etag, err: err}
		})
	}
	began, first := time.Now(), b.pickProven(key)
	patience := max(commitHedge, hedgeFactor*time.Duration(b.usualSwap.Load()))
	if cond.ETag != "" {
		patience = max(patience, swapHedge)
	}
	send(first)
	select {
	case r := <-results:
		b.noteSwap(began, r.err)
		return r.etag, r.err
	case <-time.After(patience):
	}
	waiting := 1
	if b.hedges.Allow() {
		waiting++
		send(b.pick(key, first))
	}
	// A refusal is definite only if it is every copy's.
	var unknown, refusal error
	for giveUp := (<-chan time.Time)(nil); waiting > 0; waiting-- {
		select {
		case r := <-results:
			switch b.noteSwap(began, r.err); {
			case r.err == nil:
				if r.from != first {
					first.suspect.Store(true)
				}
				return r.etag, nil
			case Definite(r.err):
				refusal, giveUp = r.err, time.After(patience)
			default:
				unknown = r.err
			}
		case <-giveUp:
			return "", fmt.Errorf("put %s: %w", key, errUnresolved)
		}
	}
	if unknown != nil {
		return "", unknown
	}
	return "", refusal
}

func (b *bucket) noteSwap(began time.Time, err error) {
	if Definite(err) {
		b.usualSwap.Add((int64(time.Since(began)) - b.usualSwap.Load()) / 64)
	}
}
