package sched

import (
	"math"
	"slices"
	"testing"
	"time"
)

// fullSize is a hot actor with 1 GiB of memory and 5 GiB of files, all equally likely to be written.
func fullSize() load {
	l := load{Pace: "hot", First: 3.4e9}
	for t := 1.0; t < 1000; t *= 1.5 {
		l.Curve = append(l.Curve, [2]float64{t, 545e6*(1-math.Exp(-t/3.9)) + 2.8e9*(1-math.Exp(-t/137))})
	}
	return l
}

// A streamer is a program with a follower.
type streamer struct {
	*program
	// followerRate is that of the link to its follower.
	followerRate float64
	// spooled is the instant of its newest provisional cut, and delivered that of its follower's.
	spooled, delivered time.Time
	// worst is the greatest age of its newest cut anywhere else, and streamed what its follower has been sent.
	worst    time.Duration
	streamed float64
}

func (w *world) addStreamer(l load) *streamer {
	s := &streamer{program: w.add(l, automatic), followerRate: 1e9}
	s.actor.Grant = s.grant
	return s
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (s *streamer) noteAge() { s.worst = max(s.worst, s.now.Sub(latest(s.held, s.delivered))) }

func (s *streamer) behind(o Outcome) Outcome {
	if o.Ahead = s.spooled.After(s.held); o.Ahead {
		o.Backlog = uint64(s.load.after(s.spooled.Sub(s.held)))
	}
	return o
}

func (s *streamer) grant(job Job) {
	s.noteAge()
	switch {
	case job.Kind == Promote:
		at, size := s.spooled, s.behind(Outcome{}).Backlog
		s.upload(int(size), func(int) Rank { return Large }, func(ok bool) {
			if ok {
				s.commit(at, nil, 0)
			}
			s.plan.Promoted(s.now, s.actor, s.behind(Outcome{Committed: ok, Failed: !ok, Stored: size}))
			s.step()
		})
	case job.Provisional && s.plan.Begin(s.actor, 0):
		at, size := s.now, s.load.after(s.now.Sub(latest(s.held, s.spooled)))
		s.world.after(s.cutTime+seconds(size/1e9), func() {
			s.spooled, s.streamed = at, s.streamed+size
			s.plan.Delivering(s.actor, 1)
			s.world.after(seconds(size/s.followerRate), func() {
				s.noteAge()
				s.delivered = at
				s.plan.Delivering(s.actor, -1)
				s.step()
			})
			s.end(s.behind(Outcome{Provisional: true, Stored: uint64(size), Pause: s.cutTime}))
		})
	default:
		s.program.grant(job)
	}
}

// follow gives them followers once they have been saved, and starts the measuring afresh once they have settled.
func (w *world) follow(settle time.Duration, all ...*streamer) {
	for _, s := range all {
		for s.firstSaved.IsZero() {
			w.run(100 * time.Millisecond)
		}
		w.plan.Followed(s.actor, true)
	}
	w.run(settle)
	w.forget()
	for _, s := range all {
		s.worst, s.streamed = 0, 0
	}
}

func TestFollowersKeepHotActorsYoungWithinBothBudgets(t *testing.T) {
	const period = 15 * time.Minute
	for count, age := range map[int]time.Duration{3: 4 * time.Second, 8: 20 * time.Second} {
		w := newWorld(1, reference(budgetRate))
		var hot []*streamer
		for range 13 {
			w.add(steady(5e6), automatic)
		}
		for range count {
			hot = append(hot, w.addStreamer(fullSize()))
		}
		w.follow(time.Minute, hot...)
		w.run(period)
		var streamed float64
		for _, s := range hot {
			if s.noteAge(); s.worst > age || len(s.ages) == 0 {
				t.Errorf("one of %d was %v old, and committed %d times", count, s.worst, len(s.ages))
			}
			streamed += s.streamed / period.Seconds()
		}
		t.Logf("%d hot: %v old on the follower and %v in the store, for %.0f and %.0f MB/s", count, hot[0].worst, w.oldestOf("hot"), streamed/1e6, w.spent(period)/1e6)
		if streamed > 1.05*followerRate || w.spent(period) > 1.05*budgetRate || w.oldestOf("steady") > 1500*time.Millisecond {
			t.Errorf("%d hot actors have exceeded a budget, or made the others %v old", count, w.oldestOf("steady"))
		}
	}
}

func TestCutsGoOnToTheFollowerWhileTheStoreIsSlowOrDown(t *testing.T) {
	w := newWorld(1, reference(100*budgetRate))
	w.rate = 30e6
	s := w.addStreamer(fullSize())
	w.follow(2*time.Minute, s)
	w.run(5 * time.Minute)
	w.down = true
	w.run(2 * time.Minute)
	if s.noteAge(); s.worst > 4*time.Second || len(s.ages) < 3 {
		t.Errorf("it was %v old, and committed %d times", s.worst, len(s.ages))
	}
}

func TestAFollowerThatIsSlowOrGoneDelaysNoCommit(t *testing.T) {
	for name, fail := range map[string]func(*streamer){
		"slow": func(s *streamer) { s.followerRate = 1e5 },
		"gone": func(s *streamer) { s.plan.Followed(s.actor, false) },
	} {
		w := newWorld(1, reference(budgetRate/2))
		s := w.addStreamer(fullSize())
		w.follow(time.Minute, s)
		fail(s)
		if w.run(5 * time.Minute); s.oldest() > 45*time.Second {
			t.Errorf("with a follower that is %s it was %v old", name, s.oldest())
		}
	}
}

func TestAnActorThatCoolsGoesBackToTheStore(t *testing.T) {
	w := newWorld(1, reference(budgetRate/2))
	s := w.addStreamer(fullSize())
	w.follow(time.Minute, s)
	s.load = steady(2e6)
	w.follow(time.Minute, s)
	if w.run(time.Minute); s.streamed > 0 || s.oldest() > time.Second {
		t.Errorf("it has streamed %.0f bytes, and was %v old", s.streamed, s.oldest())
	}
	s.load = fullSize()
	if w.run(time.Minute); s.streamed == 0 || s.worst > 4*time.Second {
		t.Errorf("hot again, it has streamed %.0f bytes, and was %v old", s.streamed, s.worst)
	}
}

func TestAnActorInDebtGoesToItsFollowerThoughItsLastCutWasSmall(t *testing.T) {
	w := newWorld(1, reference(budgetRate/10))
	s := w.addStreamer(steady(1e6))
	w.follow(time.Minute, s)
	for s.actor.phase != waiting {
		w.run(time.Millisecond)
	}
	w.plan.budget.charge(&s.actor.account, 3e9)
	s.load = fullSize()
	w.run(time.Minute)
	if s.noteAge(); s.worst > 7*time.Second {
		t.Errorf("it was %v old", s.worst)
	}
}

func TestARequestThatWaitsForAPromotionHoldsUpNoProvisionalCut(t *testing.T) {
	w := newWorld(1, reference(budgetRate/10))
	s := w.addStreamer(fullSize())
	w.follow(time.Minute, s)
	held := s.held
	s.actor.promoting = true
	w.plan.Ask(s.actor)
	w.run(30 * time.Second)
	if s.noteAge(); s.worst > 5*time.Second || !s.held.Equal(held) {
		t.Errorf("it was %v old, or was committed beside its promotion", s.worst)
	}
	w.plan.Promoted(w.now, s.actor, s.behind(Outcome{Failed: true}))
	if w.run(30 * time.Second); s.held.Equal(held) {
		t.Error("the request is never answered")
	}
}

func TestOneLargeProvisionalCutDelaysNoNeighbour(t *testing.T) {
	w := newWorld(1, reference(budgetRate/10))
	s, neighbour := w.addStreamer(fullSize()), w.addStreamer(fullSize())
	w.follow(time.Minute, s, neighbour)
	for s.load = steady(1e9); s.streamed < 2e9; {
		w.run(10 * time.Millisecond)
		if s.actor.phase == cutting && s.now.Sub(s.actor.began) > time.Second {
			s.load = fullSize()
		}
	}
	w.run(30 * time.Second)
	if neighbour.noteAge(); neighbour.worst > 4*time.Second {
		t.Errorf("it was %v old", neighbour.worst)
	}
}

// A compilation leaves an actor ahead of the store, and a hot neighbour leaves it only a share of the budget.
func TestAPromotionBorrowsOnceABurstIsOver(t *testing.T) {
	const rate = 10e6
	for name, c := range map[string]struct {
		last     Outcome
		promoted bool
	}{
		"calm":                  {Outcome{Stored: 1e6, Backlog: 60e6}, true},
		"filling its state":     {Outcome{Stored: 130e6, Grown: 100e6, Backlog: 60e6}, true},
		"still rewriting":       {Outcome{Stored: 20e6, Backlog: 60e6}, false},
		"more than may be owed": {Outcome{Stored: 1e6, Backlog: 200e6}, false},
	} {
		now := time.Unix(1e9, 0)
		p := NewPlan(now, Config{Processors: 4, Bandwidth: rate, Policy: EqualShares})
		a := p.Join(now, automatic)
		p.Followed(a, true)
		p.End(now, a, Outcome{Provisional: true, Ahead: true, Stored: 50e6, Backlog: 50e6})
		now, c.last.Provisional, c.last.Ahead = now.Add(followerAim), true, true
		p.Step(now, Uplink{})
		p.End(now, a, c.last)
		jobs, _ := p.Step(now, Uplink{})
		if got := slices.Contains(jobs, Job{Actor: a, Kind: Promote}); got != c.promoted {
			t.Errorf("%s: promoted is %v", name, got)
		} else if got {
			p.Promoted(now, a, Outcome{Committed: true, Stored: c.last.Backlog})
			if unpaid := float64(c.last.Backlog) - rate*followerAim.Seconds(); a.owed < unpaid || a.credit < 0 {
				t.Errorf("%s: it owes %.0f bytes of %.0f, with a credit of %.0f", name, a.owed, unpaid, a.credit)
			}
		}
	}
}

func TestAPromotionThatWasDeclinedWaitsForTheNextCut(t *testing.T) {
	now := time.Unix(1000, 0)
	p := NewPlan(now, Config{Bandwidth: 1e9, Processors: 1, Policy: EqualShares})
	a := p.Join(now, Terms{Interval: time.Minute, Sooner: true, Ahead: true})
	promotes := func() bool {
		jobs, _ := p.Step(now, Uplink{})
		return slices.ContainsFunc(jobs, func(job Job) bool { return job.Kind == Promote })
	}
	p.Delivering(a, 1)
	for cut := range 2 {
		p.End(now, a, Outcome{Provisional: true, Ahead: true})
		if !promotes() {
			t.Fatalf("cut %d is not promoted", cut)
		}
		p.Promoted(now, a, Outcome{Ahead: true})
		if promotes() {
			t.Fatalf("the promotion of cut %d is granted again at once", cut)
		}
	}
}
