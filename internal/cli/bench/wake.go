package bench

import (
	"context"
	"errors"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/test/workloads"
)

// keepRate is a low guess at the MiB a second with which a worker copies an actor that was suspended on it.
const keepRate = 500

// few returns the agents that are measured one after another.
func (t *trial) few() []*Agent { return t.agents[:min(len(t.agents), 9)] }

// wake suspends the first few agents in turn, and times their return on a worker that has their data.
func (t *trial) wake(ctx context.Context) error {
	for _, a := range t.few() {
		if _, err := t.Client.Suspend(ctx, a.Name); err != nil {
			return err
		}
		if err := timers.Sleep(ctx, time.Second*time.Duration(1+(a.Load.MemoryMiB+a.Load.FilesMiB)/keepRate)); err != nil {
			return err
		}
		began := time.Now()
		if _, err := t.Client.Resume(ctx, a.Name); err != nil {
			return err
		}
		if err := a.FirstAnswer(ctx); err != nil {
			return err
		}
		t.add(a.Pace, "warm resume to first answer (s)", time.Since(began).Seconds())
		if err := a.Check(ctx); err != nil {
			return err
		}
	}
	return nil
}

// fork copies the first few agents in turn, as they run.
func (t *trial) fork(ctx context.Context) error {
	for _, a := range t.few() {
		child, began := *a, time.Now()
		child.Name += "-fork"
		actor, err := t.Client.Fork(ctx, a.Name, child.Name, 0)
		if err != nil {
			return err
		}
		t.add(a.Pace, "fork until the copy runs (s)", time.Since(began).Seconds())
		child.url = actor.GetUrls()[workloads.Port]
		if err = child.FirstAnswer(ctx); err == nil {
			t.add(a.Pace, "fork to the copy's first answer (s)", time.Since(began).Seconds())
			err = child.Check(ctx)
		}
		if err := errors.Join(err, t.Client.Remove(ctx, child.Name)); err != nil {
			return err
		}
	}
	return nil
}
