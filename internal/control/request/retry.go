package request

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
)

const (
	// Patience is how long a call waits for an actor that is held up. It outlasts a failover.
	Patience = 75 * time.Second
	// Again is the pause before asking once more after a worker said that an actor has left.
	Again = 25 * time.Millisecond
)

// A Retrier paces the calls to an actor's worker while the actor moves. The zero value is ready.
type Retrier struct {
	since, last time.Time
	pace        retry.Pace
}

// After returns nil when a call that failed with err should be made again.
func (r *Retrier) After(ctx context.Context, err error) error {
	if time.Since(r.last) > Patience/4 {
		r.since, r.pace = time.Now(), retry.NewPace(Again, 4*Again)
	}
	r.last = time.Now()
	if !rpc.Passing(err) {
		return err
	}
	if time.Since(r.since) > Patience {
		return rpc.Errorf(connect.CodeDeadlineExceeded, "the actor's worker does not answer: %s", rpc.Message(err))
	}
	return r.pace.Wait(ctx)
}
