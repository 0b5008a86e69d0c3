package bench

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/stet-run/stet/test/workloads"
)

// An Ack is an acknowledged checkpoint.
type Ack struct {
	Name       string
	Generation uint64
}

// Storm asks all at once for a checkpoint of each agent on the workers, kept under label.
// A refusal is logged and counted, and is no error.
func (f Fleet) Storm(ctx context.Context, workers []string, label string) (acks []Ack, _ []Figure, _ error) {
	agents, others, err := f.agents(ctx, workers)
	if err != nil {
		return nil, nil, err
	}
	var t tally
	var mu sync.Mutex
	began := time.Now()
	err = f.during(ctx, others, &t, "others", func() error {
		return each(agents, len(agents), func(a *fleetAgent) error {
			generation, err := f.Client.Checkpoint(ctx, a.Name, label)
			if err != nil {
				slog.Warn("refused", "actor", a.Name, "error", err)
				t.add(a.Pace, "refused after (s)", time.Since(began).Seconds())
				return ctx.Err()
			}
			t.add(a.Pace, "committed after (s)", time.Since(began).Seconds())
			mu.Lock()
			defer mu.Unlock()
			acks = append(acks, Ack{a.Name, generation})
			return nil
		})
	})
	return acks, t.figures("storm"), err
}

// Restore rolls each agent back to its acknowledged generation, and has it check all its state.
func (f Fleet) Restore(ctx context.Context, acks []Ack) ([]Figure, error) {
	var t tally
	err := each(acks, fleetWidth, func(ack Ack) error {
		began := time.Now()
		actor, err := f.Client.Rollback(ctx, ack.Name, ack.Generation)
		if err != nil {
			return fmt.Errorf("restore %s: %w", ack.Name, err)
		}
		a := Agent{Name: ack.Name, url: actor.Urls[workloads.Port], web: web}
		if err = a.Check(ctx); err == nil {
			t.add(anyPace, "restored and checked in (s)", time.Since(began).Seconds())
		}
		return err
	})
	return t.figures("restore"), err
}
