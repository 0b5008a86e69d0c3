package bench

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// cost measures what saving takes from the machine and from the agents, while nothing fails.
func (t *trial) cost(ctx context.Context, g Group) error {
	t.Progress.Step("%s: the empty cluster", g.Name)
	if err := timers.Sleep(ctx, t.Rest); err != nil {
		return err
	}
	empty, err := t.usage(ctx, t.Cost/2)
	if err != nil {
		return err
	}
	t.Progress.Step("%s: cost", g.Name)
	if err := t.start(ctx, g, 0, t.subject); err != nil {
		return err
	}
	if err := timers.Sleep(ctx, t.Rest); err != nil {
		return err
	}
	full, err := t.usage(ctx, t.Cost)
	if err != nil {
		return err
	}
	cuts, err := t.watchPauses(ctx, t.Cost)
	if err != nil {
		return err
	}
	t.addCost(empty, full, float64(cuts)/t.Cost.Seconds())
	if len(g.Members) == 1 && g.Members[0].Load.SleepMs == 0 {
		t.Progress.Step("%s: slowdown", g.Name)
		if err := t.raceTwin(ctx, t.agents[0], 2*t.Cost); err != nil {
			return err
		}
	}
	if err := t.check(ctx); err != nil {
		return err
	}
	return t.remove(ctx)
}

// A usage is what a cluster does each second.
type usage struct {
	cores   map[string]float64 // by role
	commits float64
}

// usage leaves the cluster alone for a period, since every call would count.
func (t *trial) usage(ctx context.Context, period time.Duration) (u usage, _ error) {
	before, err := t.actors(ctx)
	if err != nil {
		return u, err
	}
	used, err := t.processorTimes(ctx)
	began := time.Now()
	if err != nil {
		return u, err
	}
	if err := timers.Sleep(ctx, period); err != nil {
		return u, err
	}
	now, err := t.processorTimes(ctx)
	seconds := time.Since(began).Seconds()
	if err != nil {
		return u, err
	}
	u.cores = map[string]float64{}
	for role := range now {
		u.cores[role] = (now[role] - used[role]).Seconds() / seconds
	}
	after, err := t.actors(ctx)
	for name, a := range after {
		u.commits += float64(a.GetGeneration()-before[name].GetGeneration()) / seconds
	}
	return u, err
}

// addCost takes the cuts a second.
func (t *trial) addCost(empty, full usage, cuts float64) {
	agents, pace := float64(len(t.agents)), anyPace
	if len(t.agents) == 1 {
		pace = t.agents[0].Pace
	}
	var all, idle float64
	for _, role := range slices.Sorted(maps.Keys(full.cores)) {
		if role == wholeMachine || role == allButActors || role == allActors {
			continue
		}
		cores := full.cores[role] - empty.cores[role]
		all, idle = all+cores, idle+empty.cores[role]
		t.add(pace, "millicores for an agent: "+role, 1000*cores/agents)
	}
	t.add(pace, "millicores for an agent: all roles", 1000*all/agents)
	t.add(pace, "millicores of an empty cluster", 1000*idle)
	t.add(pace, "cuts a second", cuts)
	t.add(pace, "commits a second", full.commits)
	if cuts > 0 {
		t.add(pace, "processor time for each cut (ms)", 1000*all/cuts)
	}
}

// watchPauses notes the pauses that workers report during a period, and counts them. No two last the same nanoseconds.
func (t *trial) watchPauses(ctx context.Context, period time.Duration) (count int, err error) {
	seen := map[string]time.Duration{}
	err = beside(ctx, func(ctx context.Context) error {
		actors, err := t.actors(ctx)
		if err != nil {
			return err
		}
		for _, a := range t.agents {
			pause := actors[a.Name].GetUsage().GetLastPause().AsDuration()
			if last, ok := seen[a.Name]; ok && last != pause {
				t.add(anyPace, "pause, by the worker (ms)", pause.Seconds()*1000)
				count++
			}
			seen[a.Name] = pause
		}
		return timers.Sleep(ctx, 250*time.Millisecond)
	}, func(ctx context.Context) error { return timers.Sleep(ctx, period) })
	return count, err
}
