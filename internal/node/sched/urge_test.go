package sched

import (
	"testing"
	"time"
)

// cutOnce takes the cut that the plan admits, which lasts so long, and returns its job.
func cutOnce(p *Plan, a *Actor, now time.Time, effort time.Duration) (Job, bool) {
	jobs, _ := p.Step(now, Uplink{Window: widest})
	for _, job := range jobs {
		if job.Kind == Commit {
			p.Committed(now, a, Outcome{Committed: true})
		} else if p.Begin(a, 0) {
			p.Captured(now.Add(effort), a, 0)
			p.End(now.Add(effort), a, Outcome{Committed: !job.Provisional, Provisional: job.Provisional, Ahead: job.Provisional})
			return job, true
		}
	}
	return Job{}, false
}

func TestAnUrgedCutBeginsAtOnceUntilTheActorHasHadItsShare(t *testing.T) {
	const effort = 20 * time.Millisecond
	for _, followed := range []bool{true, false} {
		now := epoch
		p := NewPlan(now, reference(budgetRate))
		a := p.Join(now, Terms{Interval: 5 * time.Second, Sooner: true, Followed: followed})
		for range 30 {
			now = now.Add(5 * time.Second)
			cutOnce(p, a, now, effort)
		}
		var urged int
		for end := now.Add(time.Minute); now.Before(end); {
			now = now.Add(2 * effort)
			if !p.Urge(now, a) {
				continue
			}
			urged++
			if job, ok := cutOnce(p, a, now, effort); !ok || !job.Urgent || job.Provisional != followed {
				t.Fatalf("followed: %v: the job after an urge is %+v", followed, job)
			}
		}
		if share := int(time.Minute / (urgentShare * effort)); urged < share || urged > share*11/10 {
			t.Errorf("followed: %v: %d cuts were urged in a minute, want about %d", followed, urged, share)
		}
	}
}

func TestAnActorIsUrgedOnlyIfItsCutCanLeaveAndIsCheapOnlyIfThatIsQuick(t *testing.T) {
	for name, spoil := range map[string]func(*Plan, *Actor){
		"large":            func(_ *Plan, a *Actor) { a.size = cheapSize + 1 },
		"slow":             func(_ *Plan, a *Actor) { a.effort = 2 * cheapEffort },
		"failing":          func(p *Plan, a *Actor) { p.End(epoch, a, Outcome{Failed: true}) },
		"with an interval": func(_ *Plan, a *Actor) { a.Sooner = false },
		"lagging":          func(p *Plan, a *Actor) { p.Delivering(epoch, a); p.Delivered(epoch, a, true) },
		"billed alone":     func(p *Plan, a *Actor) { a.costly, a.first = true, false; p.Followed(a, false) },
	} {
		p := NewPlan(epoch, reference(budgetRate))
		a := p.Join(epoch, Terms{Interval: 5 * time.Second, Sooner: true, Followed: true})
		if !a.Cheap(epoch) {
			t.Fatal("a small actor with a follower is not cheap")
		}
		spoil(p, a)
		if cheap, urged := a.Cheap(epoch), p.Urge(epoch, a); cheap || urged != (name == "large" || name == "slow") {
			t.Errorf("%s: cheap %v, urged %v", name, cheap, urged)
		}
	}
}
