package actor

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/stet-run/stet/internal/snapshot"
)

// slice is the most that one upload sends before others may go ahead of it.
const slice = 256 << 10

// Uploads that have sent headStart seconds' worth are equals, so that newer ones starve none of them.
const headStart = 2

// lookUp is how often an upload that waits checks whether it still has to.
const lookUp = 50 * time.Millisecond

// An uplink shares a node's checkpoint bandwidth. The upload that has sent least goes
// first, so a hot actor never delays a quiet one. Heavy checkpoints take turns, each
// waiting before its cut rather than after, so that what they send is as young as can be.
type uplink struct {
	limiter *rate.Limiter
	// turn holds a value while a heavy routine checkpoint runs.
	turn chan struct{}

	mu      sync.Mutex // guards the fields below
	busy    bool
	waiting []*sender // least sent first
}

type sender struct {
	sent  int64
	ready chan struct{}
}

func newUplink(bytesPerSecond int64) *uplink {
	// A second's burst gives back the time that a heavy checkpoint spends on its cut.
	burst := int(max(bytesPerSecond, slice))
	return &uplink{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), burst), turn: make(chan struct{}, 1)}
}

// heavy reports whether an upload of that size would take the whole link for over a second.
func (u *uplink) heavy(size uint64) bool { return float64(size) > float64(u.limiter.Limit()) }

// scarce reports whether a heavy checkpoint would use whatever others leave.
func (u *uplink) scarce() bool { return len(u.turn) > 0 }

// throttle returns the pacing for one upload. It waits for nothing while exempt reports true.
func (u *uplink) throttle(exempt func() bool) snapshot.Throttle {
	var sent atomic.Int64
	return func(ctx context.Context, n int) (err error) {
		holding := false
		for ; n > 0 && err == nil && !exempt(); n -= slice {
			size := min(n, slice)
			s := &sender{sent: min(sent.Add(int64(size)), headStart*int64(u.limiter.Limit())), ready: make(chan struct{})}
			u.queue(s, holding)
			if holding = u.await(s, func() bool { return exempt() || ctx.Err() != nil }); holding {
				err = u.limiter.WaitN(ctx, size)
			} else {
				err = ctx.Err()
			}
		}
		if holding {
			u.queue(nil, true)
		}
		return err
	}
}

// await returns true once s holds the link, or false if it has left the queue because leave said so.
func (u *uplink) await(s *sender, leave func() bool) bool {
	for {
		select {
		case <-s.ready:
			return true
		case <-time.After(lookUp):
		}
		if leave() {
			u.mu.Lock()
			defer u.mu.Unlock()
			i := slices.Index(u.waiting, s)
			if i >= 0 {
				u.waiting = slices.Delete(u.waiting, i, i+1)
			}
			return i < 0
		}
	}
}

// queue adds s, unless it is nil, and passes the link on if that is free or the caller
// holds it. Doing both at once lets an upload that has still sent least keep the link.
func (u *uplink) queue(s *sender, holding bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if s != nil {
		i := sort.Search(len(u.waiting), func(i int) bool { return u.waiting[i].sent > s.sent })
		u.waiting = slices.Insert(u.waiting, i, s)
	}
	if u.busy && !holding {
		return
	}
	if u.busy = len(u.waiting) > 0; u.busy {
		close(u.waiting[0].ready)
		u.waiting = u.waiting[1:]
	}
}
