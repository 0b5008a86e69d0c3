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
	// Refill, unless it is 0, is how long after that the worker is back, and gets its agents again once they have been measured.
	Refill time.Duration
}

// Deaths deals a group out to the workers, and measures the deaths.
// Each [Failover] is written to record. Last, it drains some workers at once and measures the blackouts. The agents are left running.
func (f Fleet) Deaths(ctx context.Context, g Group, workers []string, deaths []Death, drained []string, record io.Writer) ([]Figure, error) {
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
	if len(drained) > 0 {
		err = errors.Join(err, t.drainAll(ctx, drained))
	}
	slog.Info("checking every agent")
	err = errors.Join(err, each(t.agents, 2*len(workers), func(a *Agent) error {
		ctx, cancel := context.WithTimeout(ctx, promised)
		defer cancel()
		err := a.Check(ctx)
		if err != nil && !errors.Is(err, errWrong) { // A failover may have cut the request short.
			err = a.Check(ctx)
		}
		return err
	}))
	return t.figures(g.Name), err
}

// on returns the trial of the agents that some workers have now.
func (t *trial) on(ctx context.Context, workers ...string) (*trial, error) {
	actors, err := t.actors(ctx)
	agents := slices.DeleteFunc(slices.Clone(t.agents), func(a *Agent) bool { return !slices.Contains(workers, actors[a.Name].GetNode()) })
	return &trial{Bench: t.Bench, tally: t.tally, subject: workers[0], agents: agents}, err
}

func (t *trial) drainAll(ctx context.Context, workers []string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	leaving, err := t.on(ctx, workers...)
	if err == nil {
		slog.Info("drain", "workers", workers, "agents", len(leaving.agents))
		err = leaving.blackouts(ctx, "drain", func(ctx context.Context) error { return t.Client.Drain(ctx, workers, nil) })
	}
	if err != nil {
		return fmt.Errorf("drain: %w", err)
	}
	return nil
}

// outlive measures one death, for the agents that its worker has by then.
func (t *trial) outlive(ctx context.Context, d Death) error {
	if err := timers.Sleep(ctx, time.Until(d.At)-prelude); err != nil {
		return err
	}
	doomed, err := t.on(ctx, d.Worker)
	if err != nil {
		return err
	}
	slog.Info("host death", "worker", d.Worker, "agents", len(doomed.agents))
	if err = doomed.measureDeath(ctx, d.At, nil); err != nil {
		err = fmt.Errorf("death of %s: %w", d.Worker, err)
	}
	if d.Refill > 0 && timers.Sleep(ctx, time.Until(d.At.Add(d.Refill))) == nil {
		for _, a := range slices.Backward(doomed.agents) { // The hot ones come first, and can take minutes.
			if _, err := t.Client.Move(ctx, a.Name, d.Worker); err != nil { // A later death may have met the move.
				slog.Warn("an agent stays away", "agent", a.Name, "error", err)
			}
		}
	}
	return err
}
