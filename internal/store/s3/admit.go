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
	// For each of its processors, within these bounds, a node works on so many commits and so many puts and listings. That is enough
	// to share syncs and to ride out a peer's death, and few enough that Raft's heartbeats and the pings get a processor in time.
	commitsPerCore, requestsPerCore = 128, 32
	fewestCores, mostCores          = 2, 8
	// turnTime ends the turn of a write that is still going. It is then waiting for
	// an election, a disk or its client, which should not hold up the writes of other groups.
	turnTime = time.Second
	// requestWait is how long a put or a listing waits for admission.
	requestWait = time.Second
)

// An admission lets writes begin in the order of their arrival, a few at a time. Those that wait cost no processor time,
// so an overloaded node does as much as a busy one. Goroutines may share it.
type admission struct{ turns *semaphore.Weighted }

func newAdmission(perCore int) admission {
	return admission{semaphore.NewWeighted(int64(perCore * min(max(runtime.GOMAXPROCS(0), fewestCores), mostCores)))}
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
