package bench

import (
	"context"
	"fmt"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// A short history has youngGenerations. Each history is sized and restored samples times.
	youngGenerations, samples = 10, 7
)

// history compares what a group stores, and how soon it is restored, after few generations and after many.
func (t *trial) history(ctx context.Context, g Group) error {
	if err := t.start(ctx, g, t.Interval, t.subject); err != nil {
		return err
	}
	err := t.each(ctx, -1, func(ctx context.Context, _ int, a *Agent) error {
		for _, count := range []int{youngGenerations, t.Generations} {
			t.Progress.Step("%s: %d generations", a.Name, count)
			if err := t.age(ctx, a, count); err != nil {
				return err
			}
			if err := t.weigh(ctx, a, fmt.Sprint(" after ", count)); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return t.remove(ctx)
}

// age returns once the agent has had count more generations.
func (t *trial) age(ctx context.Context, a *Agent, count int) error {
	first, err := t.Client.Inspect(ctx, a.Name)
	began := time.Now()
	for now := first; err == nil; now, err = t.Client.Inspect(ctx, a.Name) {
		if made := now.GetGeneration() - first.GetGeneration(); made >= uint64(count) {
			t.add(a.Pace, fmt.Sprintf("interval over %d (s)", count), time.Since(began).Seconds()/float64(made))
			t.add(a.Pace, fmt.Sprintf("uploaded over %d (MB/s)", count), megabytesPerSecond(first, now, time.Since(began)))
			return nil
		}
		_ = timers.Sleep(ctx, 200*time.Millisecond) // Its error is the next call's too.
	}
	return err
}

// storedPerLive returns what the store holds for each byte of the agents' state. Only a tenant with a limit is measured.
func (t *trial) storedPerLive(ctx context.Context) (float64, error) {
	var live int
	for _, a := range t.agents {
		live += (a.Load.MemoryMiB + a.Load.FilesMiB) << 20
	}
	quota, err := t.Client.SetQuota(ctx, spec.DefaultTenant, &v1.Amounts{StoredBytes: 1 << 50})
	return float64(quota.GetUse().GetStoredBytes()) / float64(live), err
}

// weigh measures a running agent's stored bytes, garbage included, and then its cold restore.
func (t *trial) weigh(ctx context.Context, a *Agent, label string) error {
	for range samples {
		report, err := t.Client.Check(ctx, a.Name)
		if err != nil {
			return err
		}
		if problems := report.GetProblems(); len(problems) > 0 {
			return fmt.Errorf("%s: %s", a.Name, problems[0])
		}
		ratio, err := t.storedPerLive(ctx)
		if err != nil {
			return err
		}
		t.add(a.Pace, "stored for each live byte"+label, ratio)
		t.add(a.Pace, "generations kept"+label, float64(report.GetGenerations()))
	}
	for range samples {
		if err := t.restore(ctx, a, label); err != nil {
			return err
		}
	}
	return nil
}
