package ship

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A route's rate is an average over about rateSpan of sending, and says nothing once it is rateLife old.
const rateSpan, rateLife = 5 * time.Second, time.Minute

// A route is the way to one other worker, which all actors that it follows share. Goroutines may share it.
// Each has a window of its own, so that a follower which is slow or dead holds up no delivery to another.
type route struct {
	link *sched.Link
	// width bounds the large packs in flight. The window hears of a link that has narrowed only once those have passed it.
	width *semaphore.Weighted

	mu   sync.Mutex // guards the rest
	pace meter
	// flying is the bytes of the large packs that are on their way.
	flying int64
	// measured is when a large pack last arrived, or zero.
	measured time.Time
}

func (s *Sender) route(address string) *route {
	r, known := s.routes.Load(address)
	if !known {
		link := sched.NewLink(sched.NewDeliveries())
		link.Departures = &s.Departures
		r, _ = s.routes.LoadOrStore(address, &route{link: link, width: semaphore.NewWeighted(deliveryWidth)})
	}
	return r.(*route)
}

// enter waits for the turn of so many bytes. Leave takes the outcome of their transfer.
func (r *route) enter(ctx context.Context, rank sched.Rank, size int64) (leave func(error), _ error) {
	if rank != sched.Large {
		return r.enterWindow(ctx, rank, size)
	}
	if err := r.width.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	leaveWindow, err := r.enterWindow(ctx, rank, size)
	if err != nil {
		r.width.Release(1)
		return nil, err
	}
	end := r.measure(size)
	return func(err error) {
		end(err == nil)
		leaveWindow(err)
		r.width.Release(1)
	}, nil
}

func (r *route) enterWindow(ctx context.Context, rank sched.Rank, size int64) (leave func(error), _ error) {
	_, done, err := r.link.Enter(sched.WithRank(ctx, rank), int(size))
	if errors.Is(err, sched.ErrOverloaded) {
		return nil, errors.New("it takes no packs")
	} else if err != nil {
		return nil, err
	}
	return func(err error) {
		switch {
		case rank == sched.Chained: // A host file may have any size.
			done(blob.Broken)
		case err == nil:
			done(blob.Answered)
		case errors.Is(err, context.DeadlineExceeded):
			done(blob.Overloaded)
		default:
			done(blob.Broken)
		}
	}, nil
}

// measure counts a large pack, from now until its end.
func (r *route) measure(size int64) (end func(arrived bool)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.measured) > rateLife {
		r.pace.sent, r.pace.busy = 0, 0
	}
	r.pace.begin()
	r.flying += size
	return func(arrived bool) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.flying -= size
		if r.pace.busy > rateSpan {
			r.pace.sent, r.pace.busy = r.pace.sent/2, r.pace.busy/2
		}
		if !arrived {
			r.pace.end(0)
			return
		}
		r.pace.end(int(size))
		r.measured = time.Now()
	}
}

// rate returns the bytes a second at which large packs have arrived of late, or 0 if that is unknown.
// While none of those on their way arrives, it is no more than if all arrived now.
func (r *route) rate() float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.measured) > rateLife {
		return 0
	}
	rate := float64(r.pace.sent) / r.pace.busy.Seconds()
	if r.flying > 0 {
		rate = min(rate, float64(r.flying)/time.Since(r.pace.since).Seconds())
	}
	return rate
}

// keepsPace reports whether the follower takes large packs at least half as fast as any other does. It is false unless both are known.
func (f Follower) keepsPace() bool {
	var best float64
	for _, other := range f.sender.routes.Range {
		if other != f.route {
			best = max(best, other.(*route).rate())
		}
	}
	return best > 0 && 2*f.route.rate() >= best
}

// An advancing is the body of a request whose every read is progress for [blob.WhileAdvancing].
type advancing struct {
	io.Reader
	ctx context.Context
}

func (a advancing) Read(p []byte) (int, error) {
	blob.Advanced(a.ctx)
	return a.Reader.Read(p)
}
