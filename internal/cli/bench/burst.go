package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// A bursting agent waits for one to two times this long between bursts.
	burstGap = 30 * time.Second
	// A burst that is aimed at a death begins between these times before it. Undisturbed, a burst takes about 4 s.
	leastAim, mostAim = 500 * time.Millisecond, 8 * time.Second
)

// A burster is the schedule of one agent's bursts. Goroutines may share it.
type burster struct {
	mu sync.Mutex
	// So many bursts have been asked for, the last at began.
	count int
	began time.Time
	// next is when another is due. The zero value means that none is planned.
	next time.Time
}

// due asks for the next burst if its time has come, and says whether it has.
func (b *burster) due(now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next.IsZero() {
		b.next = now.Add(rand.N(2 * burstGap))
	}
	if now.Before(b.next) {
		return false
	}
	b.count, b.began, b.next = b.count+1, now, now.Add(burstGap+rand.N(burstGap))
	return true
}

// aim has the next burst begin shortly before a death.
func (b *burster) aim(death time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.next = death.Add(-leastAim - rand.N(mostAim-leastAim))
}

func (b *burster) last() (count int, began time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.count, b.began
}

// bursting runs work while the bursting agents burst.
func (t *trial) bursting(work func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		agents := slices.DeleteFunc(slices.Clone(t.agents), func(a *Agent) bool { return a.bursts == nil })
		return beside(ctx, func(ctx context.Context) error {
			for _, a := range agents {
				if a.bursts.due(time.Now()) {
					go func() { _, _ = a.Status(ctx) }() // Its host may be dead. Each later request repeats this one.
				}
			}
			return timers.Sleep(ctx, glance/2)
		}, work)
	}
}

// aimBursts aims every second bursting agent at a death. The others burst when they will.
func (t *trial) aimBursts(death time.Time) {
	aimed := true
	for _, i := range rand.Perm(len(t.agents)) {
		if b := t.agents[i].bursts; b != nil {
			if aimed {
				b.aim(death)
			}
			aimed = !aimed
		}
	}
}

// awaitBurst returns when the agent's burst of that number, or a later one, has ended.
func (a *Agent) awaitBurst(ctx context.Context, count int) (time.Time, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryLimit, fmt.Errorf("burst %d of %s has not ended", count, a.Name))
	defer cancel()
	for {
		report, err := a.statusThroughFailover(ctx)
		if err != nil || report.Bursts >= count {
			return time.UnixMilli(report.BurstEndMs), errors.Join(err, context.Cause(ctx))
		}
		_ = timers.Sleep(ctx, glance) // Its error is the next call's too.
	}
}
