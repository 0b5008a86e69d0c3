package sim

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
)

// A storm is a drain of 3% of the workers, the loss of a zone, or both.
type storm struct {
	name                string
	drain, zone, leader bool
}

var storms = []storm{
	{name: "drain", drain: true},
	{name: "zone", zone: true},
	{name: "zone with the leader", zone: true, leader: true},
	{name: "zone with the leader in a drain", drain: true, zone: true, leader: true},
}

type stormFigures struct {
	// drained is how long the drain took, and back has for each lost actor how long it did not run, in order.
	drained time.Duration
	back    []time.Duration
	// moved counts the drained workers' actors, and cold the lost ones that went on elsewhere than at their followers.
	moved, cold int
	cpu         time.Duration
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Its arguments are sound.
	return time.Duration(usage.Utime.Nano())
}

func (c storm) play(t testing.TB, workers int) (f stormFigures) {
	s := zoned(*firstSeed, workers, perWorker)
	s.WarmTime, s.FetchTime = 8*time.Second, 2*time.Second
	var draining []*Worker
	if c.drain {
		draining = slices.Clone(s.Workers[:workers*3/100])
		for _, w := range draining {
			f.moved += len(w.instances)
			s.AddWorker()
		}
		s.Run(2 * time.Second)
	}
	of := followers(s)
	began, cpu := s.now, cpuTime()
	s.Do(func(sc *placement.Scheduler) {
		for _, w := range draining {
			sc.Cordon(w.Name, true)
		}
	})
	if c.zone {
		if c.drain {
			s.Run(20 * time.Second)
		}
		f.loseZone(t, s, c.leader, of)
	}
	for slices.ContainsFunc(draining, func(w *Worker) bool { v, _ := s.leader.sched.Node(s.now, w.Name); return !v.Empty }) {
		if s.Run(time.Second); s.now > began+15*time.Minute {
			t.Fatalf("the drain is stuck with %v", s.leader.sched.Census(s.now))
		}
		f.drained = s.now - began
	}
	f.cpu = cpuTime() - cpu
	if len(s.Violations) > 0 || s.Freezes > 0 || !c.zone && s.Failovers > 0 {
		t.Fatalf("%d freezes and %d failovers; %v", s.Freezes, s.Failovers, s.Violations)
	}
	return f
}

func (f *stormFigures) loseZone(t testing.TB, s *Sim, withLeader bool, followers map[string]string) {
	dead, lost := s.zone("z1")
	for _, w := range dead {
		w.Kill()
	}
	died := s.now
	lost = slices.DeleteFunc(lost, func(id string) bool { return len(s.instances[id]) > 0 }) // It was only moving there.
	if withLeader {
		changeLeader(s)
	}
	for len(lost) > 0 {
		if s.Run(100 * time.Millisecond); s.now > died+time.Minute {
			t.Fatalf("%d actors do not run after a minute", len(lost))
		}
		lost = slices.DeleteFunc(lost, func(id string) bool {
			on := s.Running(id)
			if len(on) > 0 {
				if f.back = append(f.back, s.now-died); on[0] != followers[id] {
					f.cold++
				}
			}
			return len(on) > 0
		})
	}
}

func TestStormsPassQuickly(t *testing.T) {
	for _, c := range storms {
		f := c.play(t, 100)
		if f.drained > 2*time.Minute || c.zone && (f.back[len(f.back)*99/100] > 13*time.Second || f.cold > len(f.back)/5) {
			t.Errorf("%s: %s", c.name, f)
		}
	}
}

func (f stormFigures) String() string {
	text := fmt.Sprintf("%d actors drained in %v; %.1f s of processor time", f.moved, f.drained.Round(time.Second), f.cpu.Seconds())
	if n := len(f.back); n > 0 {
		text += fmt.Sprintf("; %d lost, of which %d missed their followers, ran after %v at the median, %v at p99 and %v at worst", n, f.cold, f.back[n/2], f.back[n*99/100], f.back[n-1])
	}
	return text
}

// BenchmarkStorms prints the figures of 2,000 workers with 150,000 actors.
func BenchmarkStorms(b *testing.B) {
	for _, c := range storms {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				b.Log(c.play(b, 2000))
			}
		})
	}
}
