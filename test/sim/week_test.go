package sim

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
)

const (
	weekLength = 7 * 24 * time.Hour
	perWorker  = 75
)

// A week replaces every worker, 3% at a time, while workers and leaders die at random. Whenever every actor
// runs and no drain is under way, it skips to the next event: in between, nothing happens but renewals.
type week struct {
	*Sim
	t               testing.TB
	seed            uint64
	actors          int
	batch           int
	old, draining   []*Worker
	drainBegan      time.Duration
	lost            []loss
	deaths, leaders int

	// The times from a drain's beginning to its end, and from a death until its last actor ran.
	drains, recoveries []time.Duration
	// rolledBack counts the actors that were on a worker at its death.
	rolledBack int
}

type loss struct {
	at     time.Duration
	actors []string
}

func newWeek(t testing.TB, seed uint64, workers int) *week {
	s := cluster(seed, workers, workers*perWorker)
	s.WarmTime, s.FetchTime = 8*time.Second, 2*time.Second
	s.Hot = func(id string) bool { return crc32.ChecksumIEEE([]byte(id))%25 == 0 }
	for _, w := range s.Workers {
		w.run.changed()
	}
	s.Run(time.Second)
	s.Writes = 0
	return &week{Sim: s, t: t, seed: seed, actors: workers * perWorker, batch: workers * 3 / 100, old: slices.Clone(s.Workers)}
}

func (k *week) up() []*Worker {
	return slices.DeleteFunc(slices.Clone(k.Workers), func(w *Worker) bool { return !w.Up() })
}

// kill ends a worker for good. A new one takes its place, unless it was about to be replaced.
func (k *week) kill(among []*Worker) {
	w := among[k.rand.IntN(len(among))]
	k.lost, k.deaths, k.rolledBack = append(k.lost, loss{k.now, w.Actors()}), k.deaths+1, k.rolledBack+len(w.instances)
	w.Kill()
	if k.old = slices.DeleteFunc(k.old, func(o *Worker) bool { return o == w }); !slices.Contains(k.draining, w) {
		k.AddWorker()
	}
}

func (k *week) depose() {
	k.leaders++
	k.KillLeader()
	k.Run(3 * time.Second)
	k.Elect(0)
}

// beginBatch follows the steps in the manual. In the first 20 s of each, a source, a target or the leader dies.
func (k *week) beginBatch() {
	n := min(k.batch, len(k.old))
	if n == 0 {
		return
	}
	k.draining, k.old = slices.Clone(k.old[:n]), k.old[n:]
	var fresh []*Worker
	for range n {
		fresh = append(fresh, k.AddWorker())
	}
	k.Run(2 * time.Second)
	k.drainBegan = k.now
	k.Do(func(sc *placement.Scheduler) {
		for _, w := range k.draining {
			sc.Cordon(w.Name, true)
		}
		for _, w := range k.old {
			sc.Line(w.Name)
		}
	})
	k.Run(time.Second + time.Duration(k.rand.Int64N(int64(19*time.Second))))
	[]func(){func() { k.kill(k.draining) }, func() { k.kill(fresh) }, k.depose}[len(k.drains)%3]()
}

// settle runs until every actor does, and switches off the workers of a drain as soon as the leader allows it.
func (k *week) settle() {
	for giveUp := k.now + 15*time.Minute; len(k.lost)+len(k.draining) > 0 || k.leader.sched.Census(k.now)[placement.StateRunning] < k.actors; {
		if k.Run(100 * time.Millisecond); k.now > giveUp {
			k.t.Fatalf("seed %d: stuck with %v", k.seed, k.leader.sched.Census(k.now))
		}
		k.lost = slices.DeleteFunc(k.lost, func(l loss) bool {
			over := !slices.ContainsFunc(l.actors, func(id string) bool { return len(k.Running(id)) == 0 })
			if over && len(l.actors) > 0 {
				k.recoveries = append(k.recoveries, k.now-l.at)
			}
			return over
		})
		if len(k.draining) == 0 || !k.leader.sched.Warm() || slices.ContainsFunc(k.draining, func(w *Worker) bool {
			v, _ := k.leader.sched.Node(k.now, w.Name)
			return !v.Empty
		}) {
			continue
		}
		for _, w := range k.draining {
			if len(w.instances) > 0 {
				k.t.Fatalf("seed %d: %s counts as drained, and has %v", k.seed, w.Name, w.Actors())
			}
			w.Kill()
		}
		k.draining, k.drains = nil, append(k.drains, k.now-k.drainBegan)
		k.Run(lease.TTL + time.Second)
	}
}

// play has each worker die once in twelve weeks on average, and the leader once a day.
func (k *week) play() {
	type event struct {
		at time.Duration
		do func()
	}
	var events []event
	batches := (len(k.old) + k.batch - 1) / k.batch
	for i := range batches {
		events = append(events, event{weekLength / time.Duration(batches) * time.Duration(i), k.beginBatch})
	}
	random := func(mean time.Duration, do func()) {
		for at := time.Duration(0); ; {
			if at += time.Duration(k.rand.ExpFloat64() * float64(mean)); at > weekLength {
				return
			}
			events = append(events, event{at, do})
		}
	}
	random(12*weekLength/time.Duration(len(k.old)), func() { k.kill(k.up()) })
	random(24*time.Hour, k.depose)
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	for _, e := range events {
		k.Run(time.Duration(k.rand.Int64N(int64(time.Second))))
		e.do()
		k.settle()
	}
	k.Run(lease.TTL)
	checkSettled(k.t, k.Sim, k.seed)
	if len(k.old) > 0 || k.Freezes > 0 {
		k.t.Fatalf("seed %d: %d workers were not replaced, and %d were frozen", k.seed, len(k.old), k.Freezes)
	}
}

// most returns the most actors, and the most hot ones, that one worker has.
func (k *week) most() (actors, hot int) {
	for _, w := range k.Workers {
		ids := w.Actors()
		actors = max(actors, len(ids))
		hot = max(hot, len(slices.DeleteFunc(ids, func(id string) bool { return !k.Hot(id) })))
	}
	return actors, hot
}

func (k *week) restoresPerActor() float64 {
	total := uint64(0)
	for _, h := range k.heads {
		total += h.Epoch - 1
	}
	return float64(total) / float64(len(k.heads))
}

func TestAWeekMovesActorsAboutOnceAndSpreadsTheHot(t *testing.T) {
	k := newWeek(t, *firstSeed, 100)
	_, before := k.most()
	k.play()
	actors, hot := k.most()
	if restores := k.restoresPerActor(); restores > 1.4 || hot >= before || actors > perWorker*4/3 || slices.Max(k.recoveries) > time.Minute {
		t.Fatalf("%.2f restores an actor; up to %d actors a worker, and %d hot where there were %d; recoveries of %v", restores, actors, hot, before, k.recoveries)
	}
}

// BenchmarkWeek prints the figures of 2,000 workers with 150,000 actors.
func BenchmarkWeek(b *testing.B) {
	for b.Loop() {
		k := newWeek(b, *firstSeed, 2000)
		actorsBefore, hotBefore := k.most()
		k.play()
		actors, hot := k.most()
		spread := func(list []time.Duration) string {
			slices.Sort(list)
			return fmt.Sprintf("%d, of %.1f s at the median and %.1f s at worst", len(list), list[len(list)/2].Seconds(), slices.Max(list).Seconds())
		}
		fmt.Printf("Simulated, with seed %d; %v of the week was not calm. No actor ran twice, and no living worker was frozen.\n", k.seed, k.now.Round(time.Minute))
		fmt.Printf("drains: %s\nrecoveries from a death: %s\n", spread(k.drains), spread(k.recoveries))
		fmt.Printf("deaths: %d workers with %d actors, and %d leaders\n", k.deaths, k.rolledBack, k.leaders)
		fmt.Printf("restores an actor: %.2f; writes to etcd: %d\n", k.restoresPerActor(), k.Writes)
		fmt.Printf("most on one worker, before and after: %d and %d actors, %d and %d hot ones\n", actorsBefore, actors, hotBefore, hot)
	}
}
