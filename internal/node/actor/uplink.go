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

// Uploads that have sent headStart seconds' worth are bulk. They are equals, so that newer ones starve none of them.
const headStart = 4

// Savings are spent at up to spendFactor times the link's rate.
const spendFactor = 2

// lookUp is how often an upload that waits checks whether it still has to.
const lookUp = 50 * time.Millisecond

// yield is the longest that an upload holds the link without sending.
const yield = 10 * time.Millisecond

// An uplink shares a node's checkpoint bandwidth. The upload that has sent least goes
// first, and a heavy one leaves a second's worth in reserve, so a hot actor never delays a quiet one.
// Heavy checkpoints do their waiting before the cut, through [savings], and then take turns.
type uplink struct {
	// rate is in bytes a second, and bulk is the rank of bulk in the queue.
	rate, bulk        int64
	limiter, spending *rate.Limiter
	// saved is when a hot actor last added to its savings, or nil.
	saved atomic.Pointer[time.Time]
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
	limit := rate.Limit(bytesPerSecond)
	return &uplink{
		rate: bytesPerSecond, bulk: headStart * bytesPerSecond, turn: make(chan struct{}, 1),
		// Beside the reserve, a second's burst gives back the time that a heavy checkpoint spends on its cut.
		limiter:  rate.NewLimiter(limit, int(bytesPerSecond+max(bytesPerSecond, slice))),
		spending: rate.NewLimiter(spendFactor*limit, int(max(bytesPerSecond/4, slice))),
	}
}

// heavy reports whether an upload of that size would take the whole link for over a second.
func (u *uplink) heavy(size uint64) bool { return size > uint64(u.rate) }

// scarce reports whether a hot actor would use whatever others leave.
func (u *uplink) scarce() bool {
	saved := u.saved.Load()
	return saved != nil && time.Since(*saved) < time.Minute
}

// throttle returns the pacing for one upload. It waits for nothing while exempt reports true.
func (u *uplink) throttle(exempt func() bool) snapshot.Throttle { return u.pace(0, exempt) }

// pace is throttle for an upload that counts as having sent some bytes already.
func (u *uplink) pace(already int64, exempt func() bool) snapshot.Throttle {
	var sent atomic.Int64
	return func(ctx context.Context, n int) (err error) {
		holding := false
		take := func(rank int64) bool {
			s := &sender{sent: rank, ready: make(chan struct{})}
			u.queue(s, holding)
			holding = u.await(s, func() bool { return exempt() || ctx.Err() != nil })
			return holding
		}
		for ; n > 0 && err == nil && !exempt(); n -= slice {
			size := min(n, slice)
			rank := min(already+sent.Add(int64(size)), u.bulk)
			// While a heavy upload waits for the reserve to fill it lets others pass, but keeps its place among its equals.
			for take(rank); holding && u.heavy(uint64(rank)) && u.shortfall(size) > 0 && !exempt() && ctx.Err() == nil; take(rank - 1) {
				time.Sleep(min(u.shortfall(size), yield))
			}
			if err = ctx.Err(); holding && err == nil {
				err = u.limiter.WaitN(ctx, size)
			}
		}
		if holding {
			u.queue(nil, true)
		}
		return err
	}
}

// shortfall returns how long it takes until size bytes can go and leave the reserve whole.
func (u *uplink) shortfall(size int) time.Duration {
	return time.Duration((float64(u.rate+int64(size)) - u.limiter.Tokens()) / float64(u.rate) * float64(time.Second))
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
