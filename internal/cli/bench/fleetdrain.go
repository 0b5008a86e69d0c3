package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"slices"
	"sync"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
)

// askEvery is how often each agent is asked for its turn.
const askEvery = 4 * time.Second

// restoredOn finds the worker in the event of a restore.
var restoredOn = regexp.MustCompile(` on (\S+), epoch `)

// cutAge finds, in the event of a restore, how long before its end the actor was stopped.
var cutAge = regexp.MustCompile(`from a cut (\S+) old`)

// Drain watches the fleet for a calm period, drains the workers all at once with the other filled ones next in line, and has every
// agent check its state. Each has a connection in use throughout. Those that are on a worker in doomed when the caller kills it
// are counted apart. It is an error if any other agent loses work or its connection.
func (f Fleet) Drain(ctx context.Context, workers, doomed []string, calm time.Duration) ([]Figure, error) {
	return f.disturb(ctx, "drain", workers, doomed, calm, func(others []*fleetAgent) error {
		var next []string
		for _, a := range others {
			if a.node != "" { // One that is starting has none.
				next = append(next, a.node)
			}
		}
		progress := func(r *v1.DrainResponse) { slog.Info("drain", "remaining", r.Remaining, "reason", r.Reason) }
		return f.Client.Drain(ctx, workers, progress, slices.Compact(slices.Sorted(slices.Values(next)))...)
	})
}

// Endure is [Fleet.Drain] with a period in place of the drain, in which the caller kills the doomed workers or anything else.
func (f Fleet) Endure(ctx context.Context, doomed []string, calm, period time.Duration) ([]Figure, error) {
	return f.disturb(ctx, "faults", doomed, doomed, calm, func([]*fleetAgent) error { return timers.Sleep(ctx, period) })
}

// disturb measures an event that takes the agents off some workers. If the event fails, it still returns the figures.
func (f Fleet) disturb(ctx context.Context, name string, workers, doomed []string, calm time.Duration, event func(others []*fleetAgent) error) ([]Figure, error) {
	leaving, others, err := f.agents(ctx, workers)
	if err != nil {
		return nil, err
	}
	var t tally
	all := slices.Concat(leaving, others)
	echoes, err := openEchoes(ctx, all)
	defer echoes.stop()
	if err != nil {
		return nil, err
	}
	others = slices.DeleteFunc(others, func(a *fleetAgent) bool { return slices.Contains(doomed, a.node) })
	turns := followTurns(ctx, all)
	defer turns.stop()
	if err := f.during(ctx, others, &t, "others, calm", func() error { return timers.Sleep(ctx, calm) }); err != nil {
		return nil, err
	}
	began := time.Now()
	slog.Info("beginning", "event", name, "workers", len(workers), "agents", len(leaving), "others", len(others))
	failure := f.during(ctx, others, &t, "others, "+name, func() error { return event(others) })
	ended := time.Now()
	t.add(anyPace, name+" (s)", ended.Sub(began).Seconds())
	if err := timers.Sleep(ctx, askEvery); err != nil {
		return nil, err
	}
	turns.stop()
	echoes.stop()

	for _, a := range others {
		if before, after := turns.of[a].rate(began.Add(-calm), began), turns.of[a].rate(began, ended); before > 0 && after > 0 {
			t.add(a.Pace, "others: slowdown (%)", 100*(1-after/before))
		}
	}
	err = each(all, fleetWidth, func(a *fleetAgent) error {
		restores, err := f.restores(ctx, a, began)
		var killed, undone bool
		for _, r := range restores {
			switch {
			case slices.Contains(doomed, r.from) && r.undone:
				killed = true
				t.add(a.Pace, "killed worker: since the restored cut (s)", r.age.Seconds())
			case r.undone:
				undone = true
			default:
				t.add(a.Pace, "blackout (s)", r.age.Seconds())
			}
		}
		switch echo := echoes.of[a]; {
		case killed && !undone:
			t.add(a.Pace, "killed worker: longest wait for an echo or a reset (s)", echo.longest.Seconds())
		case undone || turns.of[a].lost():
			err = errors.Join(err, fmt.Errorf("%s was rolled back", a.Name))
		case echo.err != nil:
			err = errors.Join(err, fmt.Errorf("%s lost its connection: %w", a.Name, echo.err))
		case len(restores) > 0:
			t.add(a.Pace, "moved: longest wait for an echo (s)", echo.longest.Seconds())
		default:
			t.add(a.Pace, "others: longest wait for an echo (s)", echo.longest.Seconds())
		}
		if slices.Contains(workers, a.node) {
			t.add(anyPace, "restores of an agent that left", float64(len(restores)))
		}
		return errors.Join(err, a.Check(ctx))
	})
	t.add(anyPace, "requests that failed", float64(turns.failed))
	return t.figures(name), errors.Join(failure, err)
}

// A restore took an agent from a worker, with a cut of some age. It undid work unless it was a move.
type restore struct {
	from   string
	age    time.Duration
	undone bool
}

// restores returns an agent's restores since a time.
func (f Fleet) restores(ctx context.Context, a *fleetAgent, since time.Time) (restores []restore, _ error) {
	node := a.node
	err := f.Client.Events(ctx, a.Name, false, func(r *v1.Record) error {
		if r.Time.AsTime().Before(since) {
			return nil
		}
		if len(restores) > 0 && bytes.Contains(r.Data, []byte("its last instance ended")) { // It follows its restore.
			restores[len(restores)-1].undone = true
		}
		m, on := cutAge.FindSubmatch(r.Data), restoredOn.FindSubmatch(r.Data)
		if m == nil || on == nil {
			return nil
		}
		age, err := time.ParseDuration(string(m[1]))
		restores, node = append(restores, restore{from: node, age: age}), string(on[1])
		return err
	})
	return restores, err
}

// A sighting is an agent's turn at some time.
type sighting struct {
	at   time.Time
	turn uint64
}

type sightings []sighting

// lost reports whether the turn ever went back.
func (s sightings) lost() bool {
	for i := 1; i < len(s); i++ {
		if s[i].turn < s[i-1].turn {
			return true
		}
	}
	return false
}

// rate returns the turns a second within a period, or 0 if that is not known.
func (s sightings) rate(from, to time.Time) float64 {
	s = slices.DeleteFunc(slices.Clone(s), func(x sighting) bool { return x.at.Before(from) || x.at.After(to) })
	if len(s) < 2 {
		return 0
	}
	first, last := s[0], s[len(s)-1]
	return (float64(last.turn) - float64(first.turn)) / last.at.Sub(first.at).Seconds()
}

// A turnLog is what agents have answered. Its fields may be read after stop.
type turnLog struct {
	stop   func()
	of     map[*fleetAgent]sightings
	failed int
}

func followTurns(ctx context.Context, agents []*fleetAgent) *turnLog {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	var mu sync.Mutex
	log := &turnLog{stop: func() { cancel(); wg.Wait() }, of: map[*fleetAgent]sightings{}}
	for _, a := range agents {
		wg.Go(func() {
			for wait := rand.N(askEvery); timers.Sleep(ctx, wait) == nil; wait = askEvery {
				report, err := a.Status(ctx)
				mu.Lock()
				if err == nil {
					log.of[a] = append(log.of[a], sighting{time.Now(), report.Turn})
				} else if ctx.Err() == nil {
					slog.Warn("no answer", "error", err)
					log.failed++
				}
				mu.Unlock()
			}
		})
	}
	return log
}
