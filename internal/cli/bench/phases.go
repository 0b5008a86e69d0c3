package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// rest lets the cluster get over a start or a death, for a random time so that the next death comes at any moment of a long checkpoint.
// Meanwhile the agents of each pair exchange their paces at random moments, which keeps the mix as it is.
func (t *trial) rest(ctx context.Context) error {
	const tick = 250 * time.Millisecond
	pairs := pairUp(t.agents)
	for end := time.Now().Add(t.Rest + rand.N(t.Rest+1)); time.Now().Before(end); {
		if err := timers.Sleep(ctx, tick); err != nil {
			return err
		}
		for _, pair := range pairs {
			if t.Phase <= 0 || rand.N(t.Phase) >= tick {
				continue
			}
			if err := exchangePaces(ctx, pair[0], pair[1]); err != nil {
				return err
			}
		}
		if err := t.talk(ctx, t.talking); err != nil {
			return err
		}
	}
	return nil
}

// pairUp pairs agents that differ only in their paces.
func pairUp(agents []*Agent) (pairs [][2]*Agent) {
	paired := map[*Agent]bool{}
	for _, a := range agents {
		for _, b := range agents {
			alike := b.Load
			alike.RateMiB, alike.SleepMs = a.Load.RateMiB, a.Load.SleepMs
			if !paired[a] && !paired[b] && a.Pace != b.Pace && alike == a.Load {
				paired[a], paired[b] = true, true
				pairs = append(pairs, [2]*Agent{a, b})
			}
		}
	}
	return pairs
}

func exchangePaces(ctx context.Context, a, b *Agent) error {
	a.Pace, a.Load, b.Pace, b.Load = b.Pace, b.Load, a.Pace, a.Load
	a.oldest, b.oldest = b.oldest, a.oldest
	_, err := a.Status(ctx)
	if err == nil {
		_, err = b.Status(ctx)
	}
	return err
}
