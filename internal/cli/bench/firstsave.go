package bench

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/timers"
)

// begin starts the group, and returns once each agent's whole state is saved.
func (t *trial) begin(ctx context.Context, g Group) error {
	late, err := t.firstSaves(ctx, g, 30*time.Second)
	if err != nil {
		return err
	}
	if !late {
		return t.gather(ctx)
	}
	// A move takes a checkpoint past the limit on routine bandwidth. The first worker must not stay warm.
	first := t.subject
	t.subject = "worker-2"
	if err := t.gather(ctx); err != nil {
		return err
	}
	return t.renew(ctx, first)
}

// firstSaves starts the group, and watches each agent that has filled its state for a checkpoint of that, up to a limit.
func (t *trial) firstSaves(ctx context.Context, g Group, limit time.Duration) (anyLate bool, _ error) {
	var watchers errgroup.Group
	var late atomic.Bool
	t.started = func(a *Agent) {
		filled := time.Now()
		watchers.Go(func() error {
			err := t.awaitSave(ctx, a, filled, limit)
			late.CompareAndSwap(false, time.Since(filled) >= limit)
			t.add(a.Pace, fmt.Sprintf("filled to saved, %.0f at most (s)", limit.Seconds()), time.Since(filled).Seconds())
			return err
		})
	}
	began := time.Now()
	err := t.start(ctx, g, 0, t.subject)
	t.add(anyPace, "first start to all filled (s)", time.Since(began).Seconds())
	if err = errors.Join(err, watchers.Wait()); err != nil || late.Load() {
		return late.Load(), err
	}
	t.add(anyPace, "first start to all saved (s)", time.Since(began).Seconds())
	actors, err := t.actors(ctx)
	var uploaded int64
	for _, a := range t.agents {
		uploaded += actors[a.Name].GetUsage().GetUploadedBytes()
	}
	t.add(anyPace, "uploaded until then (MB)", float64(uploaded)/1e6)
	return false, err
}

func (t *trial) awaitSave(ctx context.Context, a *Agent, filled time.Time, limit time.Duration) error {
	for timers.Sleep(ctx, glance) == nil && time.Since(filled) < limit {
		asked := time.Now()
		actor, err := t.Client.Inspect(ctx, a.Name)
		if err != nil || actor.GetGeneration() > 0 && asked.Add(-actor.GetCheckpointAge().AsDuration()).After(filled) {
			return err
		}
	}
	return nil
}

// Starts runs all of a group at once on one worker. It measures their first saves, and then watches them for a period.
func (f Fleet) Starts(ctx context.Context, g Group, worker string, period time.Duration) ([]Figure, error) {
	t := &trial{Bench: &Bench{Client: f.Client, Settle: period}, tally: new(tally), subject: worker, startsAtOnce: len(g.Members)}
	_, err := t.firstSaves(ctx, g, 5*time.Minute)
	if err == nil {
		err = t.watchSaves(ctx)
	}
	if err == nil {
		err = t.check(ctx)
	}
	if err == nil {
		err = t.remove(ctx)
	}
	return t.figures(g.Name), err
}
