package sched

import (
	"testing"
	"time"
)

func TestAnActorIsCutAsOftenAsItsWorkIsWorth(t *testing.T) {
	now := epoch
	p := NewPlan(now, reference(budgetRate))
	a := p.Join(now, Terms{Interval: 5 * time.Second, Sooner: true})
	var used time.Duration
	for _, c := range []struct {
		name string
		// The actor uses that share of a processor, and changes so many stored bytes a second.
		share, pace float64
		period      time.Duration
	}{
		{"ticks", 0.005, 5e3, restAim},
		{"changes much", 0.03, 2e6, aim},
		{"reads a reply", 0.02, 50e3, restAim},
		{"computes", 1, 5e3, aim},
		{"does some work", 0.08, 5e3, 1250 * time.Millisecond},
		{"rests", 0, 0, restAim},
	} {
		for cuts, last := 0, now; cuts < 5; now = now.Add(time.Millisecond) {
			if jobs, _ := p.Step(now, Uplink{Window: widest}); len(jobs) == 0 || !p.Begin(a, 0) {
				continue
			}
			took := now.Sub(last)
			if took > restAim+time.Millisecond || cuts > 0 && (took-c.period).Abs() > 10*time.Millisecond {
				t.Errorf("an actor that %s has its cut %d after %v, want %v", c.name, cuts, took, c.period)
			}
			used += time.Duration(c.share * float64(took))
			p.Captured(now, a, 0)
			p.End(now, a, Outcome{Committed: c.share > 0, Unchanged: c.share == 0, Stored: uint64(c.pace * took.Seconds()), Used: used})
			cuts, last = cuts+1, now
		}
	}
}

func TestACutSoonAfterAnotherDoesNotMakeAnActorSeemIdle(t *testing.T) {
	s := stake{measured: epoch}
	s.weigh(epoch.Add(aim), Outcome{Stored: 2 * worthBytes})
	if s.weigh(epoch.Add(aim+time.Millisecond), Outcome{}); s.deserved() != aim {
		t.Errorf("it deserves a cut after %v", s.deserved())
	}
}

func TestARequestIsWorthACutThatBeginsAfterItsAnswer(t *testing.T) {
	p := NewPlan(epoch, reference(budgetRate))
	a, now := p.Join(epoch, Terms{Interval: 5 * time.Second, Sooner: true}), epoch.Add(time.Minute)
	a.weigh(now, Outcome{})
	now = now.Add(time.Second)
	p.Called(now, a)
	for i, want := range []time.Duration{aim, aim, restAim} {
		if a.deserved() != want {
			t.Errorf("after %d cuts it deserves one after %v, want %v", i, a.deserved(), want)
		}
		a.weigh(now, Outcome{})
		now = now.Add(aim)
	}
}

func TestAHotActorIsCutAsOftenAsItsCopyingAllows(t *testing.T) {
	for copying, period := range map[time.Duration]time.Duration{20 * time.Millisecond: followerSoonest, 200 * time.Millisecond: 2 * time.Second, time.Second: followerAim} {
		now := epoch
		p := NewPlan(now, reference(1))
		a := p.Join(now, Terms{Interval: 5 * time.Second, Sooner: true, Followed: true})
		p.End(now, a, Outcome{Committed: true})
		var cuts []time.Time
		for ; len(cuts) < 6; now = now.Add(10 * time.Millisecond) {
			if jobs, _ := p.Step(now, Uplink{Window: widest}); len(jobs) > 0 && p.Begin(a, 0) {
				cuts, now = append(cuts, now), now.Add(copying)
				p.Captured(now, a, 100e6)
				p.End(now, a, Outcome{Provisional: true, Ahead: true, Stored: 100e6, Backlog: 1e9})
			}
		}
		if got := cuts[5].Sub(cuts[4]); got != period {
			t.Errorf("cuts that take %v are %v apart, want %v", copying, got, period)
		}
	}
}
