package bench

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
)

// settle lets the group run, as a start or a move leaves every checkpoint young.
// Meanwhile it measures ages, uploads, processor time and the acknowledgments of typical agents.
func (t *trial) settle(ctx context.Context) error {
	if err := t.rest(ctx); err != nil {
		return err
	}
	used, err := t.processorTimes(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	if err := t.watchSaves(ctx); err != nil {
		return err
	}
	now, err := t.processorTimes(ctx)
	if err != nil {
		return err
	}
	for _, user := range slices.Sorted(maps.Keys(now)) {
		t.add(anyPace, "processors used by "+user, (now[user]-used[user]).Seconds()/time.Since(began).Seconds())
	}
	return nil
}

// watchSaves is the part of settle that any cluster allows.
func (t *trial) watchSaves(ctx context.Context) error {
	before, err := t.actors(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	err = beside(ctx, t.sampleAges, func(ctx context.Context) error {
		return beside(ctx, t.sampleAcknowledgment, func(ctx context.Context) error { return timers.Sleep(ctx, t.Settle) })
	})
	if err != nil {
		return err
	}
	after, err := t.actors(ctx)
	var commits uint64
	var streamed int64
	rates := map[Pace]float64{}
	for _, a := range t.agents {
		rate := megabytesPerSecond(before[a.Name], after[a.Name], time.Since(began))
		rates[a.Pace] += rate
		rates[anyPace] += rate
		streamed += after[a.Name].GetUsage().GetFollowerBytes() - before[a.Name].GetUsage().GetFollowerBytes()
		commits += after[a.Name].GetGeneration() - before[a.Name].GetGeneration()
		t.add(a.Pace, "last pause, by the worker (ms)", after[a.Name].GetUsage().GetLastPause().AsDuration().Seconds()*1000)
	}
	t.add(anyPace, "commits a second", float64(commits)/time.Since(began).Seconds())
	t.add(anyPace, "sent to followers (MB/s)", float64(streamed)/1e6/time.Since(began).Seconds())
	for pace, rate := range rates {
		t.add(pace, "uploaded together (MB/s)", rate)
	}
	return err
}

func megabytesPerSecond(before, after *v1.Actor, period time.Duration) float64 {
	return float64(after.GetUsage().GetUploadedBytes()-before.GetUsage().GetUploadedBytes()) / 1e6 / period.Seconds()
}

func (t *trial) actors(ctx context.Context) (map[string]*v1.Actor, error) {
	actors := map[string]*v1.Actor{}
	for actor, err := range t.Client.List(ctx) {
		if err != nil {
			return nil, err
		}
		actors[actor.GetName()] = actor
	}
	return actors, nil
}

func (t *trial) sampleAges(ctx context.Context) error {
	if err := timers.Sleep(ctx, rand.N(2*time.Second)); err != nil {
		return err
	}
	actors, err := t.actors(ctx)
	if err != nil {
		return err
	}
	for _, a := range t.agents {
		age := actors[a.Name].GetCheckpointAge().AsDuration()
		t.add(a.Pace, "checkpoint age (s)", age.Seconds())
		if younger := actors[a.Name].GetFollowerAge(); younger != nil {
			age = younger.AsDuration()
			t.add(a.Pace, "age on its follower (s)", age.Seconds())
		}
		a.oldest = max(a.oldest, age)
	}
	return nil
}

// sampleAcknowledgment asks one typical agent for a checkpoint, seldom enough to leave its cadence much as it is.
func (t *trial) sampleAcknowledgment(ctx context.Context) error {
	typical := slices.DeleteFunc(slices.Clone(t.agents), func(a *Agent) bool { return a.Pace != Typical })
	if err := timers.Sleep(ctx, rand.N(8*interval/time.Duration(len(typical)+1))); err != nil || len(typical) == 0 {
		return err
	}
	return t.acknowledge(ctx, typical[rand.N(len(typical))])
}
