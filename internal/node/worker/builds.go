package worker

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// A worker unpacks allBuilds images at once, and tenantBuilds of one tenant's. Only secondBuilds are not their tenant's first.
	allBuilds, tenantBuilds, secondBuilds = 8, 2, 2
	// A tenant's first build that has waited for buildWait ends the oldest one, if that has had its buildTurn.
	buildWait, buildTurn = time.Minute, 10 * time.Minute
)

var errTurnOver = rpc.Errorf(connect.CodeResourceExhausted, "the image took over %v to unpack while other tenants waited for the worker: try again", buildTurn)

// slots are places for which callers wait in the order of their coming.
type slots chan struct{}

// builders are the places in which a worker unpacks images. Goroutines may share them.
type builders struct {
	all, seconds slots

	mu sync.Mutex
	// running has the oldest first.
	running []*build
}

// tenantBuilders are one tenant's claims on those.
type tenantBuilders struct {
	all, first slots
	// ousted says that its last build had to give way. Its next then ends none, or slow ones would end each other for ever.
	ousted *atomic.Bool
}

type build struct {
	began time.Time
	end   context.CancelCauseFunc
}

func newBuilders() *builders {
	return &builders{all: make(slots, allBuilds), seconds: make(slots, secondBuilds)}
}

func newTenantBuilders() tenantBuilders {
	return tenantBuilders{make(slots, tenantBuilds), make(slots, 1), new(atomic.Bool)}
}

// take waits for a place, which the caller has until done. End is called with errTurnOver if it must give way.
func (b *builders) take(ctx context.Context, own tenantBuilders, end context.CancelCauseFunc) (done func(), _ error) {
	var held []slots
	free := func() {
		for _, s := range slices.Backward(held) {
			<-s
		}
	}
	// take waits for a place of one, or failing that of other, which may be nil.
	take := func(one, other slots) bool {
		select {
		case one <- struct{}{}:
		default:
			select {
			case one <- struct{}{}:
			case other <- struct{}{}:
				one = other
			case <-ctx.Done():
				free()
				return false
			}
		}
		held = append(held, one)
		return true
	}
	if !take(own.all, nil) || !take(own.first, b.seconds) {
		return nil, ctx.Err()
	}
	if slices.Contains(held, own.first) && !own.ousted.Load() {
		waiting, stop := context.WithCancel(ctx)
		defer stop()
		go func() {
			for timers.Sleep(waiting, buildWait) == nil {
				b.endOldest()
			}
		}()
	}
	if !take(b.all, nil) {
		return nil, ctx.Err()
	}
	own.ousted.Store(false)
	mine := &build{time.Now(), func(cause error) { own.ousted.Store(true); end(cause) }}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.running = append(b.running, mine)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.running = slices.DeleteFunc(b.running, func(other *build) bool { return other == mine })
		free()
	}, nil
}

func (b *builders) endOldest() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.running) > 0 && time.Since(b.running[0].began) >= buildTurn {
		b.running[0].end(errTurnOver)
		b.running = b.running[1:]
	}
}
