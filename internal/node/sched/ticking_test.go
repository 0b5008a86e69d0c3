package sched

import (
	"testing"
	"time"
)

func TestAnActorThatTicksIsLookedAtOftenAndCutWithinItsInterval(t *testing.T) {
	const interval = 5 * time.Second
	now := time.Unix(1000, 0)
	p := NewPlan(now, reference(budgetRate))
	a := p.Join(now, Terms{Interval: interval, Sooner: true})
	cuts, looked, cut := 0, now, now
	for end := now.Add(time.Minute); now.Before(end); now = now.Add(time.Millisecond) {
		if now.Sub(looked) > aim || now.Sub(cut) > interval {
			t.Fatalf("it was looked at %v ago, and cut %v ago", now.Sub(looked), now.Sub(cut))
		}
		if jobs, _ := p.Step(now, Uplink{Window: widest}); len(jobs) == 0 || !p.Begin(a, 0) {
			continue
		}
		waits := cuts > 0 && p.MayWait(a)
		p.Captured(now, a, 0)
		p.End(now, a, Outcome{Ticking: waits, Committed: !waits})
		if looked = now; !waits {
			cuts, cut = cuts+1, now
		}
	}
	if cuts > 14 {
		t.Errorf("it was cut %d times in a minute", cuts)
	}
}
