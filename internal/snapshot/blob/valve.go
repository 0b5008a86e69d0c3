package blob

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// A small call is slow if it takes this much longer than twice the quickest and its transfer.
	slack = 200 * time.Millisecond
	// A valve is set anew after each window with enough calls to judge by, or after that many windows.
	window, enough = time.Second, 3
	// The bytes a second that bulk always gets, and those from which a valve is open.
	trickle, flood = 128 << 10, 1 << 30
	// sip is the most that a paced body gives at once.
	sip = 32 << 10
)

// A valve holds bulk uploads to a rate at which small calls stay quick. Fewer calls at once
// are not enough: a single one fills a narrow link's queue, where the small ones' packets are then lost.
// The zero valve is open.
type valve struct {
	mu sync.Mutex
	// rate is in bytes a second, or 0 while it is open. The bytes given so far are paid for at paid.
	rate float64
	paid time.Time
	// usual is what bulk sends while it is open. Bulk keeps a sixteenth of that, as it may not be to blame.
	usual float64
	// quickest creeps up, so that a store that has become slower for good is not taken for a full one.
	quickest time.Duration
	// calm counts the windows since the last that was congested.
	calm      int
	congested time.Time

	// The present window.
	began             time.Time
	calls, slow, sent int
}

// observe takes the time of a small call.
func (v *valve) observe(size int, took time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.quickest == 0 || took < v.quickest {
		v.quickest = took
	}
	if v.calls++; took > 2*v.quickest+slack+transferTime(size) {
		v.slow++
	}
	v.adjustLocked()
}

func (v *valve) adjustLocked() {
	elapsed := time.Since(v.began)
	if elapsed < window || v.calls < enough && elapsed < enough*window {
		return
	}
	moved, least := float64(v.sent)/elapsed.Seconds(), max(trickle, v.usual/16)
	switch {
	case 2*v.slow > v.calls:
		if v.rate > 0 {
			v.rate = max(least, 0.7*min(v.rate, max(moved, v.rate/2)))
		} else if moved > 0 {
			v.rate = max(least, 0.7*moved)
		}
		v.congested, v.calm = time.Now(), 0
	case v.rate == 0:
		v.usual += (moved - v.usual) / 16
	default:
		v.calm++
		if v.rate *= 1 + float64(v.calm)/32; v.rate >= flood {
			v.rate = 0
		}
	}
	if v.quickest > 0 {
		v.quickest += min(elapsed, enough*window) / 1000
	}
	v.began, v.calls, v.slow, v.sent = time.Now(), 0, 0, 0
}

// take counts n bytes, and returns how long to wait before sending them.
func (v *valve) take(n int, least float64) time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.adjustLocked()
	if v.sent += n; v.rate == 0 {
		return 0
	}
	// A little credit makes up for sleeps that last too long.
	wait := max(time.Until(v.paid), -20*time.Millisecond)
	v.paid = time.Now().Add(wait + time.Duration(float64(n)/max(v.rate, least)*float64(time.Second)))
	return max(wait, 0)
}

// width returns how many calls can share the rate and each still be quick.
func (v *valve) width() float64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.rate == 0 {
		return widest
	}
	return 1 + v.rate/slowestRate
}

// Congested reports whether most small calls were slow at some time in the last half minute.
func (g *Gate) Congested() bool {
	g.valve.mu.Lock()
	defer g.valve.mu.Unlock()
	return time.Since(g.valve.congested) < 30*time.Second
}

type (
	paceKey  struct{}
	yieldKey struct{}
)

type yielding struct {
	least float64
	now   func() bool
}

// Yielding marks the uploads made under the result as bulk, for as long as now reports true. On a congested
// store a [Gate] slows the large ones among them, to no less than least bytes a second.
func Yielding(ctx context.Context, least float64, now func() bool) context.Context {
	return context.WithValue(ctx, yieldKey{}, yielding{least, now})
}

func yields(ctx context.Context) (least float64, ok bool) {
	y, ok := ctx.Value(yieldKey{}).(yielding)
	return y.least, ok && y.now()
}

// A pacedBody is an upload that asks before each sip how long to wait.
type pacedBody struct {
	io.ReadSeeker
	ctx  context.Context
	take func(n int) time.Duration
}

// paced returns body at the pace that a [Gate] has set for the call of ctx, if any.
func paced(ctx context.Context, body io.ReadSeeker) io.ReadSeeker {
	if take, ok := ctx.Value(paceKey{}).(func(int) time.Duration); ok {
		return pacedBody{body, ctx, take}
	}
	return body
}

func (b pacedBody) Read(p []byte) (int, error) {
	n, err := b.ReadSeeker.Read(p[:min(len(p), sip)])
	if wait := b.take(n); wait > 0 && err == nil {
		err = timers.Sleep(b.ctx, wait)
	}
	return n, err
}
