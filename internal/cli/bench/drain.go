package bench

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// drain empties the group's worker, and measures each agent's longest silence.
func (t *trial) drain(ctx context.Context) error {
	if err := t.gather(ctx); err != nil {
		return err
	}
	err := t.blackouts(ctx, "drain", func(ctx context.Context) error { return t.Client.Drain(ctx, []string{t.subject}, nil) })
	if err := errors.Join(err, t.Client.Uncordon(ctx, []string{t.subject})); err != nil {
		return err
	}
	return t.check(ctx)
}

// blackouts measures each agent's longest silence while displace runs.
func (t *trial) blackouts(ctx context.Context, name string, displace func(context.Context) error) error {
	turns, longest := make([]uint64, len(t.agents)), make([]time.Duration, len(t.agents))
	drained := make(chan error, 1)
	finished, began := make(chan struct{}), time.Now()
	go func() {
		defer close(finished)
		drained <- displace(ctx)
		t.add(anyPace, name+" time (s)", time.Since(began).Seconds())
	}()
	err := t.each(ctx, -1, func(ctx context.Context, i int, a *Agent) error {
		for last, over := time.Now(), false; !over; {
			select {
			case <-finished:
				over = true
			case <-time.After(20 * time.Millisecond):
			}
			report, err := a.Status(ctx)
			if errors.Is(err, errWrong) || ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			}
			if err != nil { // A request that was under way at the last cut is reset.
				over = false
				continue
			}
			if report.Turn < turns[i] {
				return fmt.Errorf("%s went back from turn %d to %d", a.Name, turns[i], report.Turn)
			}
			turns[i], longest[i], last = report.Turn, max(longest[i], time.Since(last)), time.Now()
		}
		t.add(a.Pace, name+" blackout (s)", longest[i].Seconds())
		restores, err := Fleet{Client: t.Client}.restores(ctx, &fleetAgent{Agent: *a}, began)
		for _, r := range restores {
			t.add(a.Pace, name+", last cut to thaw (s)", r.age.Seconds())
		}
		return err
	})
	return errors.Join(err, <-drained)
}

// coldRestore suspends the first few agents in turn, and times their return from the store.
func (t *trial) coldRestore(ctx context.Context) error {
	for _, a := range t.few() {
		if err := t.restore(ctx, a, ""); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) restore(ctx context.Context, a *Agent, label string) error {
	actor, err := t.Client.Inspect(ctx, a.Name)
	if err != nil {
		return err
	}
	if _, err := t.Client.Suspend(ctx, a.Name); err != nil {
		return err
	}
	// Its own worker keeps its data, and so is made the last choice. Only a drain can say that.
	warm := []string{actor.GetNode()}
	if err := t.Client.Drain(ctx, []string{t.subject}, nil, warm...); err != nil {
		return err
	}
	if warm[0] != t.subject {
		if err := t.Client.Uncordon(ctx, []string{t.subject}); err != nil {
			return err
		}
	}
	began := time.Now()
	if _, err := t.Client.Resume(ctx, a.Name); err != nil {
		return err
	}
	if err := a.FirstAnswer(ctx); err != nil {
		return err
	}
	t.add(a.Pace, "cold restore to first answer"+label+" (s)", time.Since(began).Seconds())
	if err := a.Check(ctx); err != nil {
		return err
	}
	t.add(a.Pace, "cold restore to a check of all its data"+label+" (s)", time.Since(began).Seconds())
	return t.Client.Uncordon(ctx, warm)
}
