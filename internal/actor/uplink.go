package actor

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/stet-run/stet/internal/snapshot"
)

// slice is the most that one upload sends before others may go ahead of it.
const slice = 256 << 10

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

// throttle returns the pacing for one upload. It waits for nothing while exempt reports true.
func (u *uplink) throttle(exempt func() bool) snapshot.Throttle {
	var sent atomic.Int64
	return func(ctx context.Context, n int) error {
		for ; n > 0 && !exempt(); n -= slice {
			size := min(n, slice)
			<-u.enter(sent.Add(int64(size)))
			err := u.limiter.WaitN(ctx, size)
			u.leave()
			if err != nil {
				return err
			}
		}
		return nil
	}
}

func (u *uplink) enter(sent int64) <-chan struct{} {
	s := &sender{sent: sent, ready: make(chan struct{})}
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.busy {
		u.busy = true
		close(s.ready)
		return s.ready
	}
	i := slices.IndexFunc(u.waiting, func(o *sender) bool { return o.sent > sent })
	if i < 0 {
		i = len(u.waiting)
	}
	u.waiting = slices.Insert(u.waiting, i, s)
	return s.ready
}

func (u *uplink) leave() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.busy = len(u.waiting) > 0; u.busy {
		close(u.waiting[0].ready)
		u.waiting = u.waiting[1:]
	}
}
