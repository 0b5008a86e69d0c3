package worker

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/node/actor"
)

func TestAnActorIsHotByItsBytesASecond(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		// It is cut every so many seconds, and has then changed so much.
		period, changed uint64
		busy, hot       bool
	}{
		"idle":                    {1, 4096, false, false},
		"typical":                 {1, 11 * mib, true, false},
		"typical, and seldom cut": {30, 330 * mib, true, false},
		"hot":                     {2, 80 * mib, true, true},
		"hot, and small":          {3, 48 * mib, true, true},
		"in bursts":               {60, 4096 * mib, true, true},
		"hot, and stalled":        {200, 1024 * mib, true, true},
	} {
		u := usage{sampled: time.Now()}
		s := actor.Status{Cuts: 1, ChangedBytes: 1000 * mib, CutHolder: "ahead of the store"}
		for second := uint64(1); second < 600; second++ {
			if second%c.period == 0 {
				s.Cuts, s.ChangedBytes = s.Cuts+1, s.ChangedBytes+c.changed
			}
			u.notePace(s, 5*time.Second)
			u.checkpoints, u.changed = s.Cuts, s.ChangedBytes
			hot := u.hot != nil && *u.hot
			if hot && !c.hot || second < paceSamples && u.hot != nil && !hot || second > 200 && (u.hot == nil || hot != c.hot || u.busy != c.busy) {
				t.Fatalf("%s: after %d s it is busy: %v, and hot: %v", name, second, u.busy, hot)
			}
		}
	}
}

func TestAnActorThatIsKnownToChangeNothingCoolsWithoutACut(t *testing.T) {
	u := usage{load: load{hot: new(true)}, checkpoints: 1, pace: pace{rate: 10 * hotRate}, sampled: time.Now()}
	for range 100 {
		u.notePace(actor.Status{Cuts: 1, CutAt: u.sampled.Add(time.Second)}, 5*time.Second)
	}
	if *u.hot {
		t.Error("it is still hot")
	}
}

func TestAnActorThatRewritesAllItsMemoryInEachIntervalIsHotAtOnce(t *testing.T) {
	u, s := usage{load: load{memory: 18 << 20}, checkpoints: 1, sampled: time.Now()}, actor.Status{Cuts: 1}
	for second := 1; second < 100; second++ {
		if second%3 == 0 { // Its cuts are late.
			s.Cuts, s.ChangedBytes = s.Cuts+1, s.ChangedBytes+16<<20
		}
		u.notePace(s, time.Second)
		if u.checkpoints, u.changed = s.Cuts, s.ChangedBytes; second >= 3 && (u.hot == nil || !*u.hot) {
			t.Fatalf("it is not hot after %d s", second)
		}
	}
}

func TestAnActorIsNotHotForFillingItsMemory(t *testing.T) {
	u, s := usage{checkpoints: 1}, actor.Status{Cuts: 1}
	for second := range 60 {
		if u.memory = int64(min(second, 10)*100+1) << 20; second > 0 && second <= 10 {
			s.ChangedBytes += 100 << 20
		}
		s.Cuts++
		u.notePace(s, 5*time.Second)
		if u.changed = s.ChangedBytes; u.hot != nil && *u.hot {
			t.Fatalf("it is hot after %d s", second)
		}
	}
}

func TestTheLoadCountsWithheldTimeOfTheWorkersOwnProcessors(t *testing.T) {
	var p processorWatch
	for i := range 5 {
		now := float64(1000 + i)
		p.add(map[int64]procfs.CPUStat{
			0: {User: now / 2, Steal: now / 2},
			1: {System: now / 2, Iowait: now / 2},
			2: {Idle: now},
		}, func(number int) bool { return number < 2 })
	}
	if math.Abs(float64(p.load())-0.75) > 0.001 || !p.saturated() {
		t.Errorf("the load is %v", p.load())
	}
	if err := new(processorWatch).sample(); err != nil {
		t.Error(err)
	}
}
