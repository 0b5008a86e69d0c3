package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// A Death is the moment at which somebody else silences a worker's host.
type Death struct {
	Worker string
	At     time.Time
}

// Deaths deals a group out to the workers, and measures the deaths. The dead workers' agents stay where they scatter to.
// Each [Failover] is written to record.
func (f Fleet) Deaths(ctx context.Context, g Group, workers []string, deaths []Death, record io.Writer) ([]Figure, error) {
	t := &trial{Bench: &Bench{Client: f.Client, Record: record}, tally: new(tally), startsAtOnce: 4 * len(workers)}
	began := time.Now()
	if err := t.start(ctx, g, 0, workers...); err != nil {
		return nil, err
	}
	slog.Info("the agents have filled their state", "took", time.Since(began), "spare", time.Until(deaths[0].At))
	if time.Until(deaths[0].At) < 2*prelude {
		return nil, errors.New("the first death comes too soon after the agents' start")
	}
	err := t.bursting(func(ctx context.Context) error {
		if err := timers.Sleep(ctx, time.Until(deaths[0].At)-2*prelude); err != nil {
			return err
		}
		return beside(ctx, t.sampleAges, func(ctx context.Context) error {
			var all sync.WaitGroup
			failures := make([]error, len(deaths))
			for i, d := range deaths {
				all.Go(func() { failures[i] = t.outlive(ctx, d) })
			}
			all.Wait()
			return errors.Join(failures...)
		})
	})(ctx)
	err = errors.Join(err, each(t.agents, 4*len(workers), func(a *Agent) error { return a.Check(ctx) }))
	return t.figures(g.Name), errors.Join(err, t.remove(ctx))
}

// outlive measures one death, for the agents that its worker has by then.
func (t *trial) outlive(ctx context.Context, d Death) error {
	if err := timers.Sleep(ctx, time.Until(d.At)-prelude); err != nil {
		return err
	}
	actors, err := t.actors(ctx)
	if err != nil {
		return err
	}
	doomed := &trial{Bench: t.Bench, tally: t.tally, subject: d.Worker}
	doomed.agents = slices.DeleteFunc(slices.Clone(t.agents), func(a *Agent) bool { return actors[a.Name].GetNode() != d.Worker })
	slog.Info("host death", "worker", d.Worker, "agents", len(doomed.agents))
	if err := doomed.measureDeath(ctx, d.At, nil); err != nil {
		return fmt.Errorf("death of %s: %w", d.Worker, err)
	}
	return nil
}
