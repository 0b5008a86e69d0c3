package service

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/caller"
)

// shares bounds the calls of one kind that take much of the leader's memory. Admins have places of their own. Goroutines may share it.
type shares struct {
	kind            string
	tenants, admins fair.Places
	waiting         atomic.Int64
}

// newShares returns total places for the tenants, of which one can have half, and that half for admins.
func newShares(kind string, total int) *shares {
	return &shares{kind: kind, tenants: fair.Places{Total: total}, admins: fair.Places{Total: total}}
}

// take waits for the caller's turn. The caller must call free.
func (s *shares) take(ctx context.Context) (free func(), _ error) {
	places := &s.admins
	if caller.IsTenant(ctx) {
		places = &s.tenants
	}
	s.waiting.Add(1)
	defer s.waiting.Add(-1)
	wait, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if free, err := places.Await(wait, fair.Lone(caller.Tenant(ctx))); err == nil || ctx.Err() != nil {
		return free, err
	}
	return nil, rpc.Errorf(connect.CodeResourceExhausted, "too many %s are under way: wait for some to end", s.kind)
}

// stallLimit is how long a transfer may wait for its client while other calls wait for a place.
const stallLimit = 30 * time.Second

// A transfer makes the calls of an export or import that wait for its client.
type transfer struct {
	shares *shares
	// calls must be waited for before the handler returns, and after it has freed its place.
	calls   sync.WaitGroup
	stalled error
}

// do returns the result of call, or gives the transfer up while call goes on.
func (t *transfer) do(call func() error) error {
	if t.stalled != nil {
		return t.stalled
	}
	done := make(chan error, 1)
	t.calls.Go(func() { done <- call() })
	for wait := stallLimit; ; wait = time.Second {
		select {
		case err := <-done:
			return err
		case <-time.After(wait):
		}
		if t.shares.waiting.Load() > 0 {
			t.stalled = rpc.Errorf(connect.CodeResourceExhausted, "the transfer stood still for %v while others waited: begin it again", stallLimit)
			return t.stalled
		}
	}
}
