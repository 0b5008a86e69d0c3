package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/cli/local"
)

const (
	// promised is how soon an actor must answer again after its host has died.
	promised = time.Minute
	// dying is more than a kill needs to silence a worker, and less than its lease has left.
	dying = 2 * time.Second
	// recoveryLimit is how long an agent is watched for its return to speed. One that takes longer counts as taking this long.
	recoveryLimit = 2 * time.Minute
)

// death kills the group's worker at a random moment, and measures what each agent loses.
func (t *trial) death(ctx context.Context) error {
	if err := t.gather(ctx); err != nil {
		return err
	}
	if t.Settle > 0 {
		if err := t.settle(ctx); err != nil {
			return err
		}
	}
	rates, acknowledged := make([]float64, len(t.agents)), make([]uint64, len(t.agents))
	period := interval + rand.N(2*interval)
	err := t.each(ctx, -1, func(ctx context.Context, i int, a *Agent) (err error) {
		if rates[i], _, err = a.rate(ctx, period); err != nil {
			return err
		}
		actor, err := t.Client.Inspect(ctx, a.Name)
		acknowledged[i] = actor.GetGeneration()
		return err
	})
	if err != nil {
		return err
	}
	died := time.Now()
	// The kill goes on to free what the worker held on this machine, which can outlast the failover.
	killed := make(chan error, 1)
	go func() { killed <- local.Inject(ctx, t.Dir, local.Fault{Action: local.Kill, Node: subject}) }()
	_ = timers.Sleep(ctx, dying) // Its error is the next call's too.
	err = t.each(ctx, -1, func(ctx context.Context, i int, a *Agent) error {
		return t.recovery(ctx, a, died, rates[i], acknowledged[i])
	})
	if err = errors.Join(err, <-killed); err == nil {
		err = t.check(ctx)
	}
	return errors.Join(err, t.renew(ctx))
}

func (t *trial) recovery(ctx context.Context, a *Agent, died time.Time, rate float64, acknowledged uint64) error {
	limited, cancel := context.WithDeadlineCause(ctx, died.Add(promised), fmt.Errorf("no answer within %v of its host's death", promised))
	defer cancel()
	if err := a.FirstAnswer(limited); err != nil {
		return err
	}
	answered := time.Since(died)
	actor, err := t.Client.Inspect(ctx, a.Name)
	if err != nil {
		return err
	}
	history, err := t.Client.History(ctx, a.Name)
	if err != nil {
		return err
	}
	from := actor.GetRestoredFrom()
	i := slices.IndexFunc(history, func(g *v1.Generation) bool { return g.GetGeneration() == from })
	if from < acknowledged || i < 0 {
		return fmt.Errorf("%s was restored from generation %d after %d was acknowledged", a.Name, from, acknowledged)
	}
	age := died.Sub(history[i].GetTime().AsTime())

	// The agent is back when a second begins in which it makes 90% of its earlier turns.
	back := answered
	for ; back < recoveryLimit; back = time.Since(died) {
		now, _, err := a.rate(ctx, time.Second)
		if err != nil {
			return err
		}
		if now >= 0.9*rate-1 { // A window can fall one turn short of a slow agent's rate.
			break
		}
	}
	t.add(a.Pace, "seconds lost", (age + back).Seconds())
	t.add(a.Pace, "  age of the cut (s)", age.Seconds())
	t.add(a.Pace, "  death to first answer (s)", answered.Seconds())
	t.add(a.Pace, "  then to 90% of its rate (s)", (back - answered).Seconds())
	if t.Settle > 0 {
		t.add(a.Pace, "seconds lost at its oldest checkpoint", (max(age, a.oldest) + back).Seconds())
	}
	return nil
}

// renew replaces the subject with a worker that has an empty disk, and waits until it is ready.
func (t *trial) renew(ctx context.Context) error {
	for _, action := range []local.Action{local.Wipe, local.Start} {
		if err := local.Inject(ctx, t.Dir, local.Fault{Action: action, Node: subject}); err != nil {
			return err
		}
	}
	_, err := local.Up(ctx, t.Dir, func(*local.Settings) {}, t.Progress)
	return err
}

// drain empties the group's worker, and measures each agent's longest silence.
func (t *trial) drain(ctx context.Context) error {
	if err := t.gather(ctx); err != nil {
		return err
	}
	turns, longest := make([]uint64, len(t.agents)), make([]time.Duration, len(t.agents))
	drained := make(chan error, 1)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		began := time.Now()
		drained <- t.Client.Drain(ctx, []string{subject}, nil)
		t.add(anyPace, "drain time (s)", time.Since(began).Seconds())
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
		t.add(a.Pace, "drain blackout (s)", longest[i].Seconds())
		return nil
	})
	if err := errors.Join(err, <-drained, t.Client.Uncordon(ctx, []string{subject})); err != nil {
		return err
	}
	return t.check(ctx)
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
	if err := t.Client.Drain(ctx, []string{subject}, nil, warm...); err != nil {
		return err
	}
	if warm[0] != subject {
		if err := t.Client.Uncordon(ctx, []string{subject}); err != nil {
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
