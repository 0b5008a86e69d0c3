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
	// refuses has its follower take no cut. mostLacked is the most that a commit of a provisional cut has stored.
	refuses    bool
	mostLacked uint64
	// filled says that only its next cut has its load, and storedAt is when that one was committed.
	filled   bool
	fill     float64
	storedAt time.Time
}

func (w *world) addStreamer(l load) *streamer {
	s := &streamer{program: w.add(l, automatic), followerRate: 1e9}
	s.actor.Grant = s.grant
	return s
}

func (s *streamer) noteAge() { s.worst = max(s.worst, s.now.Sub(later(s.held, s.delivered))) }

func (s *streamer) behind(o Outcome) Outcome {
	if o.Ahead = s.spooled.After(s.held); o.Ahead {
		o.Backlog = uint64(s.fill + s.load.after(s.spooled.Sub(s.held)))
	}
	return o
}

// grant spools a large cut, as package save does.
func (s *streamer) grant(job Job) {
	s.noteAge()
	size := s.load.after(s.now.Sub(later(s.held, s.spooled)))
	switch {
	case job.Kind == Commit:
		s.commitNewest()
	case job.Kind == Compact, !job.Provisional && (!s.actor.followed || size <= 16<<20 || job.Limit > 0):
		s.program.grant(job)
	case s.plan.Begin(s.actor, 0):
		at, requested := s.now, !job.Provisional && s.actor.answering
		s.world.after(s.cutTime+seconds(size/1e9), func() {
			s.spooled, s.streamed, s.cuts = at, s.streamed+size, s.cuts+1
			if s.filled {
				s.filled, s.fill, s.load = false, size, steady(1e3)
			}
			s.plan.Captured(s.now, s.actor, uint64(size))
			s.deliver(at, size)
			s.end(s.behind(Outcome{Provisional: true, Committing: requested, Stored: uint64(size), Pause: s.cutTime}))
			if requested {
				s.commitNewest()
			}
		})
	default:
		s.step()
	}
}

func (s *streamer) deliver(at time.Time, size float64) {
	s.plan.Delivering(s.now, s.actor)
	failed := s.refuses
	s.world.after(seconds(size/s.followerRate), func() {
		if s.noteAge(); !failed {
			s.delivered = later(s.delivered, at)
		}
		s.plan.Delivered(s.now, s.actor, failed)
		s.step()
	})
}

func (s *streamer) commitNewest() {
	at, size := s.spooled, s.behind(Outcome{}).Backlog
	s.mostLacked = max(s.mostLacked, size)
	s.upload(int(size), func(t *Transfer) { s.plan.RankCommit(s.now, s.actor, t, false) }, func(ok bool) {
		if ok {
			s.commit(at, nil, 0)
			if s.fill > 0 {
				s.fill, s.storedAt = 0, s.now
			}
		}
		s.plan.Committed(s.now, s.actor, s.behind(Outcome{Committed: ok, Failed: !ok, Stored: size}))
		if ok && s.wasteful {
			s.plan.Want(s.now, s.actor, Compact)
		}
		s.step()
	})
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

// Nothing else empties the stored packs of such actors.
func TestActorsWhoseCutsAreAllSpooledAreCompacted(t *testing.T) {
	for name, c := range map[string]struct{ budget, link float64 }{
		"within the budget": {budgetRate, 1e9},
		"on a full link":    {100 * budgetRate, 30e6},
	} {
		w := newWorld(1, reference(c.budget))
		w.rate = c.link
		for range 4 {
			w.add(steady(1e6), automatic)
		}
		hot := []*streamer{w.addStreamer(fullSize()), w.addStreamer(fullSize())}
		w.follow(2*time.Minute, hot...)
		for _, s := range hot {
			s.wasteful = true
		}
		w.run(30 * time.Minute)
		commits := len(hot[0].ages) + len(hot[1].ages)
		if commits < 10 || w.compactions < commits-len(hot) {
			t.Errorf("%s, %d commits were followed by %d compactions", name, commits, w.compactions)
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

func TestARequestThatWaitsForACommitHoldsUpNoProvisionalCut(t *testing.T) {
	w := newWorld(1, reference(budgetRate/10))
	s := w.addStreamer(fullSize())
	w.follow(time.Minute, s)
	held := s.held
	s.actor.commit = &commit{}
	w.plan.Ask(s.actor)
	w.run(30 * time.Second)
	if s.noteAge(); s.worst > 5*time.Second || !s.held.Equal(held) {
		t.Errorf("it was %v old, or was committed beside another commit", s.worst)
	}
	w.plan.Committed(w.now, s.actor, s.behind(Outcome{Failed: true}))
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
func TestACommitBorrowsOnceABurstIsOver(t *testing.T) {
	const rate = 10e6
	for name, c := range map[string]struct {
		last      Outcome
		committed bool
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
		p.End(now, a, Outcome{Committed: true})
		p.End(now, a, Outcome{Provisional: true, Ahead: true, Stored: 50e6, Backlog: 50e6})
		a.bursting = now.Add(-burstPatience) // Only the budget holds its commit up.
		now, c.last.Provisional, c.last.Ahead = now.Add(followerAim), true, true
		p.Step(now, Uplink{})
		p.End(now, a, c.last)
		jobs, _ := p.Step(now, Uplink{})
		if got := slices.Contains(jobs, Job{Actor: a, Kind: Commit}); got != c.committed {
			t.Errorf("%s: committed is %v", name, got)
		} else if got {
			p.Committed(now, a, Outcome{Committed: true, Stored: c.last.Backlog})
			if unpaid := float64(c.last.Backlog) - rate*followerAim.Seconds(); a.owed < unpaid || a.credit < 0 {
				t.Errorf("%s: it owes %.0f bytes of %.0f, with a credit of %.0f", name, a.owed, unpaid, a.credit)
			}
		}
	}
}

func TestACommitThatWasDeclinedWaitsForTheNextCut(t *testing.T) {
	now := time.Unix(1000, 0)
	p := NewPlan(now, Config{Bandwidth: 1e9, Processors: 1, Policy: EqualShares})
	a := p.Join(now, Terms{Interval: time.Minute, Sooner: true, Followed: true, Ahead: true})
	commits := func() bool {
		jobs, _ := p.Step(now, Uplink{})
		return slices.ContainsFunc(jobs, func(job Job) bool { return job.Kind == Commit })
	}
	p.Delivering(now, a)
	for cut := range 2 {
		p.End(now, a, Outcome{Provisional: true, Ahead: true})
		if !commits() {
			t.Fatalf("cut %d is not committed", cut)
		}
		p.Committed(now, a, Outcome{Ahead: true})
		if commits() {
			t.Fatalf("the commit of cut %d is granted again at once", cut)
		}
	}
}

func TestARoutineCommitGivesWayToAMovesNextRoundButNotForEver(t *testing.T) {
	now := time.Unix(1000, 0)
	p := NewPlan(now, Config{Bandwidth: 1e9, Processors: 1, Policy: EqualShares})
	a := p.Join(now, Terms{Interval: time.Minute, Sooner: true, Followed: true})
	granted := func(after time.Duration, kind Kind) bool {
		jobs, _ := p.Step(now.Add(after), Uplink{})
		return slices.ContainsFunc(jobs, func(job Job) bool { return job.Kind == kind })
	}
	p.Delivering(now, a) // No further cut is granted.
	p.Hurry(now, a)
	p.Captured(now, a, 0)
	p.End(now, a, Outcome{Provisional: true, Committing: true, Ahead: true})
	p.Committed(now, a, Outcome{Committed: true, Ahead: true})
	if granted(0, Commit) {
		t.Fatal("a routine commit comes between two rounds")
	}
	if !granted(followerAim, Commit) {
		t.Error("a move that stalls holds up routine commits")
	}
}

func cloudWorld() *world {
	w := newWorld(1, reference(budgetRate))
	w.plan.rates, w.latency = Rates{Commit: 30 * time.Second, HotCommit: 2 * time.Minute}, 40*time.Millisecond
	return w
}

func TestOnACloudOnlyTheRatesDifferBetweenHotAndCalm(t *testing.T) {
	const period = 10 * time.Minute
	w := cloudWorld()
	s := w.addStreamer(steady(2e6))
	for _, c := range []struct {
		load
		follower, store time.Duration
	}{{steady(2e6), time.Second, 30 * time.Second}, {fullSize(), 4 * time.Second, 2 * time.Minute}, {steady(2e6), time.Second, 30 * time.Second}} {
		s.load = c.load
		w.follow(3*time.Minute, s)
		w.run(period)
		if s.noteAge(); s.worst > c.follower || s.oldest() > c.store+c.store/20 || len(s.ages) > int(period/c.store)+1 {
			t.Errorf("%s: it was %v old on its follower and %v in the store, after %d commits", c.Pace, s.worst, s.oldest(), len(s.ages))
		}
	}
}

func TestOnACloudAnActorWithoutASoundFollowerIsCommittedWithinItsInterval(t *testing.T) {
	for name, fail := range map[string]func(*streamer){
		"slow":     func(s *streamer) { s.followerRate = 1e4 },
		"refusing": func(s *streamer) { s.refuses = true },
		"gone":     func(s *streamer) { s.plan.Followed(s.actor, false) },
	} {
		w := cloudWorld()
		s := w.addStreamer(steady(2e6))
		w.follow(time.Minute, s)
		fail(s)
		w.run(5 * time.Second)
		w.forget()
		if w.run(time.Minute); s.oldest() > automatic.Interval+200*time.Millisecond || len(s.ages) > 15 || s.actor.Lags(w.now) != s.actor.followed {
			t.Errorf("with a follower that is %s it was %v old, after %d commits; that lags: %v", name, s.oldest(), len(s.ages), s.actor.Lags(w.now))
		}
	}
}

func TestOnACloudAnIntervalAndARequestAreNotPutOff(t *testing.T) {
	w := cloudWorld()
	s, asking := w.addStreamer(steady(2e6)), w.addStreamer(steady(2e6))
	s.actor.Terms = Terms{Interval: 2 * time.Second}
	w.follow(time.Minute, s, asking)
	asking.ask()
	if w.run(10 * time.Second); s.oldest() > 2100*time.Millisecond || s.streamed > 0 || len(asking.ages) == 0 || asking.actor.asked {
		t.Errorf("one was %v old and has streamed %.0f bytes, and the other has made %d commits", s.oldest(), s.streamed, len(asking.ages))
	}
}

func TestALargeBacklogIsCommittedBeforeItsTime(t *testing.T) {
	w := cloudWorld()
	l := steady(80e6)
	l.First = 20e9
	s := w.addStreamer(l)
	w.follow(time.Minute, s)
	if w.run(10 * time.Minute); s.mostLacked == 0 || s.mostLacked > mostBacklog*5/4 {
		t.Errorf("a takeover would have uploaded %d bytes", s.mostLacked)
	}
}

func TestASlowStoreAgesOnlyTheCommitsOfAFollowedActor(t *testing.T) {
	w := newWorld(1, reference(budgetRate))
	s := w.addStreamer(steady(1e6))
	w.follow(time.Minute, s)
	w.latency = 600 * time.Millisecond
	w.follow(time.Minute, s)
	if w.run(time.Minute); s.worst > 1500*time.Millisecond || len(s.ages) > s.cuts*2/3 {
		t.Errorf("it was %v old, after %d commits", s.worst, len(s.ages))
	}
}

func TestANewWorkersFirstCutsGoToFollowersOnlyOnceTheStoreHasFailedOne(t *testing.T) {
	now := time.Unix(1000, 0)
	p, terms := NewPlan(now, reference(budgetRate)), Terms{Interval: 5 * time.Second, Sooner: true, Followed: true, Whole: true}
	a, b := p.Join(now, terms), p.Join(now, terms)
	a.size, b.size, b.probe = 1e9, 1e9, now.Add(time.Hour)
	step := func(want ...Job) {
		t.Helper()
		now = now.Add(time.Second)
		if jobs, _ := p.Step(now, Uplink{Window: narrowest}); !slices.Equal(jobs, want) {
			t.Fatalf("the jobs are %+v, want %+v", jobs, want)
		}
	}
	step(Job{Actor: a, Whole: true})
	p.Begin(a, 0)
	p.Captured(now, a, a.size)
	for range 10 {
		step()
	}
	p.End(now, a, Outcome{Provisional: true, Committing: true, Ahead: true})
	p.Delivering(now, a)
	if jobs, _ := p.Step(now, Uplink{Full: true}); !slices.Equal(jobs, []Job{{Actor: b, Provisional: true}}) {
		t.Errorf("the jobs are %+v", jobs)
	}
}

func TestARequestWaitsAMinuteAtMostForTheDebtOfTheLast(t *testing.T) {
	w := newWorld(1, reference(budgetRate/100))
	p := w.add(steady(1e6), automatic)
	w.run(time.Minute)
	p.burst = 2e9
	for range 2 {
		p.ask()
		w.run(5 * time.Second)
	}
	if w.run(requestRest); len(p.answers) != 2 || p.answers[1] < requestRest/2 {
		t.Errorf("the requests took %v", p.answers)
	}
}

// Nine actors have filled their memory, and the store takes 20 MB/s.
func TestOnASlowLinkFollowedCommitsEndOneByOneAndAfterAFirstCut(t *testing.T) {
	w := newWorld(1, reference(100*budgetRate))
	var all []*streamer
	for range 9 {
		all = append(all, w.addStreamer(steady(1e3)))
	}
	w.follow(time.Minute, all...)
	w.rate = 20e6
	began := w.now
	for i, s := range all {
		s.load = load{First: 200e6 + 20e6*float64(i), Curve: [][2]float64{{0.1, 1e9}}}
		s.actor.size, s.filled = 1e9, true
	}
	w.run(3 * time.Second)
	fresh := w.start(load{First: 100e6, Curve: [][2]float64{{1, 1e3}}}, automatic)
	w.run(4 * time.Minute)
	var mean time.Duration
	for _, s := range all {
		mean += s.storedAt.Sub(began) / time.Duration(len(all))
	}
	first := fresh.firstSaved.Sub(fresh.started)
	t.Logf("they are committed after %v on average, and a new actor after %v", mean, first)
	if mean < 0 || mean > 90*time.Second || first < 0 || first > 15*time.Second {
		t.Error("that is too late")
	}
}

func TestABurstIsCommittedOnceItIsOverOrHasLastedLong(t *testing.T) {
	for name, c := range map[string]struct {
		last   Outcome
		after  time.Duration
		lags   bool
		begins bool
	}{
		"it goes on":        {Outcome{Stored: 500e6, Grown: 500e6}, followerAim, false, false},
		"it is over":        {Outcome{Stored: 1e6}, followerAim, false, true},
		"it has lasted":     {Outcome{Stored: 500e6, Grown: 500e6}, burstPatience, false, true},
		"its follower lags": {Outcome{Stored: 500e6, Grown: 500e6}, followerAim, true, true},
	} {
		now := time.Unix(1e9, 0)
		p := NewPlan(now, reference(budgetRate))
		a := p.Join(now, Terms{Interval: 5 * time.Second, Sooner: true, Followed: true})
		p.End(now, a, Outcome{Committed: true})
		p.End(now, a, Outcome{Provisional: true, Ahead: true, Stored: 500e6, Grown: 500e6, Growth: 500e6})
		now, c.last.Provisional, c.last.Ahead, c.last.Growth = now.Add(c.after), true, true, 1e9
		p.End(now, a, c.last)
		p.Delivering(now, a)
		p.Delivered(now, a, c.lags)
		if jobs, _ := p.Step(now, Uplink{}); slices.Contains(jobs, Job{Actor: a, Kind: Commit}) != c.begins {
			t.Errorf("%s: the jobs are %+v", name, jobs)
		}
	}
}
