package bench

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// Moves starts a group on a worker and drains that count times, with the agents moved back in between.
// It measures the blackouts of both. Each agent checks all its state after each.
func (f Fleet) Moves(ctx context.Context, g Group, worker string, count int, calm time.Duration) ([]Figure, error) {
	t := &trial{Bench: &Bench{Client: f.Client}, tally: new(tally), subject: worker}
	err := t.start(ctx, g, 0, worker)
	for i := 0; i < count && err == nil; i++ {
		slog.Info("drain", "group", g.Name, "number", i+1)
		if err = timers.Sleep(ctx, calm); err == nil {
			err = t.drain(ctx)
		}
		if err == nil {
			err = t.blackouts(ctx, "move", t.moveBack)
		}
	}
	if err != nil {
		return t.figures(g.Name), fmt.Errorf("moves from %s: %w", worker, err)
	}
	return t.figures(g.Name), t.remove(ctx)
}

func (t *trial) moveBack(ctx context.Context) error {
	return t.each(ctx, 1, func(ctx context.Context, _ int, a *Agent) error {
		_, err := t.Client.Move(ctx, a.Name, t.subject)
		return err
	})
}
