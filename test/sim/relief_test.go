package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
)

// resize gives actors other sizes.
func resize(s *Sim, sizes map[string]int64) {
	s.Size = func(id string) int64 { return cmp.Or(sizes[id], ActorMemory) }
	reportAll(s)
}

func reportAll(s *Sim) {
	for _, w := range s.Workers {
		w.run.changed()
	}
}

func TestActorsThatGrowAreMovedIfThatHelps(t *testing.T) {
	for name, c := range map[string]struct{ full, moves int }{"one worker is full": {1, 1}, "all are": {3, 0}} {
		s := saved(1, 3, 30)
		sizes, before := map[string]int64{}, epochs(s)
		for _, w := range s.Workers[:c.full] {
			for _, id := range w.Actors() {
				sizes[id] = w.Memory * 99 / 100 / int64(len(w.instances))
			}
		}
		resize(s, sizes)
		s.Run(5 * time.Second)
		soon := epochs(s) - before
		s.Run(time.Hour)
		if checkSettled(t, s, 1); soon != c.moves || epochs(s)-before != c.moves || s.Failovers > 0 {
			t.Errorf("%s: %d moves in 5 s, and %d in an hour", name, soon, epochs(s)-before)
		}
	}
}

// The fleet stays 85% full, while actors take turns at being four times as large.
func TestNoWorkerRunsOutOfMemoryWhileActorsGrowAndShrink(t *testing.T) {
	s := saved(1, 20, 20*70)
	s.WarmTime = 2 * time.Second
	ids, sizes, before := s.leader.sched.Page("", len(s.heads)), map[string]int64{}, epochs(s)
	var large []string
	for range 900 {
		id := ids[s.rand.IntN(len(ids))]
		if large, sizes[id] = append(large, id), 4*ActorMemory; len(large) > 300 {
			delete(sizes, large[0])
			large = large[1:]
		}
		resize(s, sizes)
		s.Run(2 * time.Second)
		for _, w := range s.Workers {
			if w.room() < -3*ActorMemory {
				t.Fatalf("at %v, %s lacks %d GiB", s.now, w.Name, -w.room()>>30)
			}
		}
	}
	s.Run(time.Minute)
	if checkSettled(t, s, 1); epochs(s)-before > 90 {
		t.Errorf("%d moves", epochs(s)-before)
	}
	t.Logf("%d moves", epochs(s)-before)
}

func TestActorsThatStayHotAreSpreadOnce(t *testing.T) {
	for name, c := range map[string]struct {
		workers, hot, moves int
		lasts               time.Duration
	}{"a burst": {6, 10, 0, 50 * time.Second}, "room for all": {6, 10, 6, time.Hour}, "too many for all": {2, 13, 6, time.Hour}} {
		s := saved(1, c.workers, c.workers*20)
		w, before := s.Workers[0], epochs(s)
		hot := w.Actors()[:c.hot]
		s.Hot = func(id string) bool { return slices.Contains(hot, id) }
		w.run.changed()
		s.Run(c.lasts)
		hot = nil
		reportAll(s)
		s.Run(time.Minute)
		if checkSettled(t, s, 1); epochs(s)-before != c.moves || s.Failovers > 0 {
			t.Errorf("%s: %d moves", name, epochs(s)-before)
		}
	}
}

func TestASaturatedWorkerWithLateCutsShedsOnlyToIdleOnes(t *testing.T) {
	for name, c := range map[string]struct {
		// Each worker has five busy actors, which take half a processor each. The hosts of so many withhold four and a half of eight.
		starved int
		late    bool
		moves   int
	}{"one is": {1, true, 3}, "its cuts are young": {1, false, 0}, "all are": {6, true, 0}, "all but one are": {5, true, 2}} {
		s := saved(1, 6, 30)
		s.Working = func(string) bool { return true }
		s.Load = func(w *Worker) float64 {
			return (0.5*float64(len(w.instances)) + 1 + 3.5*float64(count(slices.Index(s.Workers, w) < c.starved))) / 8
		}
		s.Behind = func(w *Worker, _ string) bool { return c.late && s.Load(w) > placement.Saturation }
		before := epochs(s)
		for range 600 {
			reportAll(s)
			s.Run(time.Second)
		}
		if checkSettled(t, s, 1); epochs(s)-before != c.moves || s.Failovers > 0 {
			t.Errorf("%s: %d moves", name, epochs(s)-before)
		}
	}
}

func TestACrowdedWorkerWithLateCutsShedsBusyActorsButNoHotOne(t *testing.T) {
	s := saved(1, 3, 3)
	crowded := s.Workers[0]
	for i := range 40 {
		s.Create(fmt.Sprint("b", i), crowded.Name)
	}
	s.Run(10 * time.Second)
	hot := crowded.Actors()[:3]
	s.Working = func(string) bool { return true }
	s.Hot = func(id string) bool { return slices.Contains(hot, id) }
	s.Behind = func(w *Worker, _ string) bool { return w == crowded }
	reportAll(s)
	s.Run(time.Hour)
	left := crowded.Actors()
	// A step is eight actors, and the mean is 14.
	if checkSettled(t, s, 1); len(left) != 30 || !slices.Equal(left[:3], hot) {
		t.Errorf("it keeps %v", left)
	}
}

func TestAWorkerThatCannotKeepItsCutsYoungGetsNoNewActors(t *testing.T) {
	s := saved(1, 3, 3)
	late := s.Workers[0]
	s.Load = func(*Worker) float64 { return 0.9 }
	s.Behind = func(w *Worker, _ string) bool { return w == late }
	reportAll(s)
	s.Run(2 * time.Second)
	had := len(late.instances)
	for _, name := range []string{"b", "c", "d", "e", "f", "g"} {
		s.Create(name, "")
	}
	s.Run(5 * time.Second)
	if checkSettled(t, s, 1); len(late.instances) != had {
		t.Errorf("it has %d actors, and had %d", len(late.instances), had)
	}
}

func TestAWorkerIsEmptiedForAnActorThatHasOutgrownAll(t *testing.T) {
	for name, c := range map[string]struct {
		workers int
		runs    bool
	}{"the others fit elsewhere": {3, true}, "they do not": {1, false}} {
		s := saved(1, c.workers, 12)
		resize(s, map[string]int64{"a0": 2 * s.Workers[0].Memory})
		s.Do(func(sc *placement.Scheduler) { sc.Suspend("a0") })
		s.Run(time.Minute)
		for _, w := range s.Workers {
			w.Machine = 3 * w.Memory
			s.Create("on-"+w.Name, w.Name)
		}
		s.Run(time.Minute)
		before := epochs(s)
		s.Do(func(sc *placement.Scheduler) { sc.Resume("a0") })
		if s.Run(time.Minute); len(s.Running("a0")) == 1 != c.runs {
			t.Errorf("%s: it runs on %v", name, s.Running("a0"))
		}
		if s.Run(time.Hour); s.Failovers > 0 || len(s.Violations) > 0 || epochs(s)-before > 6 {
			t.Errorf("%s: %d new instances, %d failovers and %v", name, epochs(s)-before, s.Failovers, s.Violations)
		}
	}
}

func TestAWorkerThatCannotBeEmptiedIsPassedOver(t *testing.T) {
	s := saved(1, 3, 1)
	resize(s, map[string]int64{"a0": 2 * s.Workers[0].Memory, "on-w1": ActorMemory / 2})
	s.Do(func(sc *placement.Scheduler) { sc.Suspend("a0") })
	s.Run(time.Minute)
	for _, w := range s.Workers {
		w.Machine = 3 * w.Memory
		s.Create("on-"+w.Name, w.Name)
	}
	s.Run(time.Minute)
	s.Unsavable = func(id string) bool { return id == "on-w1" }
	s.Do(func(sc *placement.Scheduler) { sc.Resume("a0") })
	if s.Run(45 * time.Second); len(s.Running("a0")) != 1 || s.Failovers > 0 || len(s.Violations) > 0 {
		t.Errorf("it runs on %v, after %d failovers and %v", s.Running("a0"), s.Failovers, s.Violations)
	}
}
