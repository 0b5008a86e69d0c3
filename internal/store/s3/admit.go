package s3

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/store/catalog"
)

const (
	// A node works on turnsPerCore writes of a kind for each of its processors, within these bounds.
	// That is enough to share syncs, and few enough that Raft's heartbeats and the pings get a processor in time.
	turnsPerCore, fewestTurns, mostTurns = 32, 64, 256
	// turnTime ends the turn of a write that is still going. It is then waiting for
	// an election, a disk or its client, which should not hold up the writes of other groups.
	turnTime = 500 * time.Millisecond
	// requestWait is how long a put or a listing waits for admission.
	requestWait = time.Second
)

// An admission lets writes begin in the order of their arrival, a few at a time. Those that wait cost no processor time,
// so an overloaded node does as much as a busy one. Goroutines may share it.
type admission struct{ turns *semaphore.Weighted }

func newAdmission() admission {
	return admission{semaphore.NewWeighted(int64(min(max(turnsPerCore*runtime.GOMAXPROCS(0), fewestTurns), mostTurns)))}
}

// enter waits for a turn, or fails with [catalog.ErrBusy] after maxWait.
func (a admission) enter(ctx context.Context, maxWait time.Duration) (leave func(), _ error) {
	if !a.turns.TryAcquire(1) {
		ctx, cancel := context.WithTimeout(ctx, maxWait)
		defer cancel()
		if a.turns.Acquire(ctx, 1) != nil {
			return nil, catalog.ErrBusy
		}
	}
	release := sync.OnceFunc(func() { a.turns.Release(1) })
	overdue := time.AfterFunc(turnTime, release)
	return func() {
		overdue.Stop()
		release()
	}, nil
}
