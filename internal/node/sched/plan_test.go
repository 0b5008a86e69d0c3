package sched

import (
	"slices"
	"testing"
	"time"
)

const budgetRate = 100e6

func reference(bandwidth float64) Config {
	return Config{Bandwidth: int64(bandwidth), Processors: 32, Policy: EqualShares}
}

// settled returns a worker whose actors have had their first checkpoints.
func settled(t testing.TB, seed uint64, c Config, idle, typical, hot int) *world {
	w := newWorld(seed, c)
	w.startMix(t, idle, typical, hot)
	w.run(time.Minute)
	w.forget()
	return w
}

func steady(rate float64) load {
	return load{Pace: "steady", First: 1e9, Curve: [][2]float64{{1, rate}}}
}

// add starts a program that has nothing to save at first.
func (w *world) add(l load, terms Terms) *program {
	p := w.start(l, terms)
	p.burst, p.growth = 0, 0
	return p
}

func TestHotActorsGetWhatTheOthersLeaveAndDelayNone(t *testing.T) {
	for seed := range uint64(2) {
		for bandwidth, hot := range map[float64]time.Duration{budgetRate: 55 * time.Second, 4 * budgetRate: 8 * time.Second} {
			w := settled(t, seed, reference(bandwidth), 45, 27, 3)
			w.run(2 * time.Minute)
			t.Log(w)
			if spent := w.spent(2 * time.Minute); w.oldestOf("hot") > hot || w.oldestOf("idle", "typical") > time.Second || spent > 1.08*bandwidth || spent < 0.85*bandwidth {
				t.Errorf("seed %d with %.0f MB/s: %v", seed, bandwidth/1e6, w)
			}
			if w.cutters.most > 16 {
				t.Errorf("seed %d: %d cuts at once", seed, w.cutters.most)
			}
		}
	}
}

func TestLargeCutsWaitForTheLinkBeforeTheyBegin(t *testing.T) {
	w := settled(t, 1, reference(100*budgetRate), 0, 0, 8)
	if w.run(time.Minute); w.large.most > 4 || w.spent(time.Minute) < 0.65*w.rate {
		t.Errorf("%d large cuts at once sent %.0f MB/s", w.large.most, w.spent(time.Minute)/1e6)
	}
}

func TestEqualSharesKeepNeighboursYoungerThanDeadlinesDo(t *testing.T) {
	var ages []time.Duration
	for _, policy := range []Policy{EqualShares, EarliestDeadline} {
		w := settled(t, 1, Config{Bandwidth: budgetRate, Processors: 32, Policy: policy}, 45, 27, 3)
		w.run(2 * time.Minute)
		t.Log(w)
		ages = append(ages, w.oldestOf("idle", "typical"))
	}
	if ages[0] >= ages[1] {
		t.Errorf("neighbours were up to %v old", ages)
	}
}

func TestABurstOfStartsIsSavedAtTheLinksSpeed(t *testing.T) {
	w := newWorld(1, reference(budgetRate))
	w.startMix(t, 45, 27, 3)
	var bytes float64
	for _, p := range w.programs {
		bytes += p.First
	}
	w.run(seconds(2 * bytes / w.rate))
	if i := slices.IndexFunc(w.programs, func(p *program) bool { return p.firstSaved.IsZero() }); i >= 0 {
		t.Errorf("%s is unsaved after %v", w.programs[i].Name, w.now.Sub(epoch))
	}
	if w.large.most > 10 {
		t.Errorf("%d large cuts were held at once", w.large.most)
	}
	w.forget()
	w.run(3 * time.Second)
	w.forget()
	if w.run(10 * time.Second); w.oldestOf("idle", "typical") > time.Second {
		t.Errorf("the first checkpoints were charged: %v", w)
	}
}

// Its heap is moved as it grows, so not all that it sends is growth.
func TestAnActorThatFillsItsStateIsSavedWithoutSavingUp(t *testing.T) {
	w := settled(t, 1, reference(budgetRate), 45, 27, 3)
	p := w.add(steady(1e5), automatic)
	for range 4 {
		w.run(500 * time.Millisecond)
		p.burst, p.growth = p.burst+300e6, p.growth+100e6
	}
	if w.run(5 * time.Second); p.burst > 0 {
		t.Errorf("%.0f MB are unsaved", p.burst/1e6)
	}
}

func TestAMiddlingCutDoesNotWaitForFarLargerOnes(t *testing.T) {
	w := newWorld(1, reference(100*budgetRate))
	w.rate = 100e6
	p := w.add(steady(10e6), automatic)
	w.run(10 * time.Second)
	for range 8 {
		w.start(steady(1e5), automatic)
	}
	if w.run(time.Minute); p.oldest() > 3*time.Second {
		t.Errorf("it was %v old", p.oldest())
	}
}

func TestOneLargeChangeDoesNotMakeAnActorWait(t *testing.T) {
	w := settled(t, 1, reference(budgetRate), 45, 27, 3)
	p := w.programs[45]
	p.burst = 300e6
	if w.run(time.Minute); p.oldest() > 3*time.Second {
		t.Errorf("it was %v old", p.oldest())
	}
}

func TestNoPatternOfChangesOrRequestsEscapesTheBudget(t *testing.T) {
	for name, provoke := range map[string]func(*program){
		"bursts":   func(p *program) { p.burst = 500e6 },
		"requests": func(p *program) { p.burst = 500e6; p.ask() },
	} {
		w := settled(t, 1, reference(budgetRate), 10, 10, 0)
		p := w.add(steady(1e5), automatic)
		for range 100 {
			provoke(p)
			w.run(2500 * time.Millisecond)
		}
		if spent := w.spent(2 * time.Minute); spent > 1.08*budgetRate || w.oldestOf("idle", "typical") > time.Second {
			t.Errorf("%s: %v", name, w)
		}
	}
}

func TestAnIntervalIsTheAgeThatIsTolerated(t *testing.T) {
	w := newWorld(1, reference(budgetRate))
	chosen, never := w.add(steady(1e6), Terms{Interval: 10 * time.Second}), w.add(steady(1e6), Terms{})
	w.run(5 * time.Minute)
	chosen.ages = chosen.ages[10:]
	if age := chosen.oldest(); age > 10100*time.Millisecond || chosen.cuts > 35 || never.cuts > 0 {
		t.Errorf("%d cuts, up to %v old; %d that nobody asked for", chosen.cuts, age, never.cuts)
	}
	never.ask()
	if w.run(time.Minute); never.cuts != 1 || len(never.answers) != 1 {
		t.Errorf("%d cuts for one request", never.cuts)
	}
}

func TestAnActorThatGoesQuietIsCutEarlyAndThenLeftAlone(t *testing.T) {
	w := newWorld(1, reference(budgetRate))
	p := w.add(steady(1e6), Terms{Interval: time.Minute})
	p.ask()
	w.run(35 * time.Second)
	w.plan.Quiet(p.actor, true)
	w.step()
	w.run(time.Second)
	p.asleep = true
	if w.run(10 * time.Minute); p.cuts != 2 {
		t.Errorf("%d cuts", p.cuts)
	}
	p.ask()
	if w.run(time.Second); p.cuts != 3 {
		t.Error("an unchanged actor's request was not committed")
	}
}

func TestTheCadenceStretchesToWhatTheProcessorsAllow(t *testing.T) {
	w := settled(t, 1, Config{Bandwidth: budgetRate, Processors: 2, Policy: EqualShares}, 75, 0, 0)
	w.run(time.Minute)
	var busy time.Duration
	for _, p := range w.programs {
		busy += time.Duration(p.cuts) * w.cutTime
	}
	if busy > 35*time.Second || w.oldestOf("idle") > 3*time.Second || w.cutters.most > 2 {
		t.Errorf("cuts took %v of two processors' minute, %d at once; %v", busy, w.cutters.most, w)
	}
}

func TestASlowStoreGetsFewerCommits(t *testing.T) {
	w := settled(t, 1, reference(budgetRate), 1, 0, 0)
	w.latency = 400 * time.Millisecond
	w.run(time.Minute)
	w.forget()
	if w.run(time.Minute); w.programs[0].cuts > 30 || w.oldestOf("idle") > automatic.Interval {
		t.Errorf("%d cuts in a minute; %v", w.programs[0].cuts, w)
	}
}

func TestLongPausesComeLessOften(t *testing.T) {
	w := newWorld(1, reference(budgetRate))
	w.cutTime = 150 * time.Millisecond
	p := w.add(steady(1e5), automatic)
	w.run(time.Minute)
	w.forget()
	if w.run(time.Minute); time.Duration(p.cuts)*w.cutTime/3 > time.Minute/25 {
		t.Errorf("%d pauses in a minute", p.cuts)
	}
}

func TestWriteFaultsStretchAHotActorsCadenceWhateverTheBudget(t *testing.T) {
	w := settled(t, 1, reference(100*budgetRate), 0, 1, 1)
	if w.run(time.Minute); w.programs[1].cuts > 15 || w.oldestOf("hot") > 6*time.Second || w.oldestOf("typical") > time.Second {
		t.Errorf("%d hot cuts in a minute; %v", w.programs[1].cuts, w)
	}
}

func TestAFailingActorBacksOffAndComesBack(t *testing.T) {
	w := settled(t, 1, reference(budgetRate), 1, 0, 0)
	p := w.programs[0]
	p.broken = true
	if w.run(time.Minute); p.failures < 10 || p.failures > 16 {
		t.Errorf("%d attempts in a minute", p.failures)
	}
	p.broken = false
	if w.run(6 * time.Second); w.now.Sub(p.held) > time.Second {
		t.Errorf("still %v old", w.now.Sub(p.held))
	}
}

func TestRequestsAreAnsweredAtOnceBesideHotActors(t *testing.T) {
	w := settled(t, 1, reference(budgetRate), 45, 27, 3)
	for range 300 {
		w.programs[w.IntN(72)].ask()
		w.run(200 * time.Millisecond)
	}
	for _, p := range w.programs {
		if longest := slices.Max(append(p.answers, 0)); longest > 200*time.Millisecond {
			t.Errorf("%s waited for %v", p.Name, longest)
		}
	}
}

func TestAHotActorsRequestDoesNotWaitForItsDebts(t *testing.T) {
	w := settled(t, 1, reference(budgetRate/10), 0, 0, 1)
	p := w.programs[0]
	p.ask()
	if w.run(3 * time.Second); len(p.answers) != 1 || p.actor.credit >= 0 {
		t.Errorf("%d answers, with a credit of %.0f", len(p.answers), p.actor.credit)
	}
}

func TestAMoveOvertakesAGrantAndIsNotCharged(t *testing.T) {
	w := settled(t, 1, reference(budgetRate), 0, 0, 3)
	p := w.add(steady(1e5), automatic)
	w.run(5 * time.Second)
	grant := p.actor.Grant
	p.actor.Grant = func(job Job) {
		p.actor.Grant, p.burst = grant, 5e9
		w.plan.Hurry(w.now, p.actor)
		grant(job)
		p.cut(func() { w.forget() })
	}
	if w.run(30 * time.Second); p.burst != 0 || p.cuts < 20 {
		t.Errorf("%d cuts since a move was called off", p.cuts)
	}
}

func TestCompactionIsOneAtATimeWithinTheBudgetAndNeverStarves(t *testing.T) {
	w := settled(t, 1, reference(budgetRate), 45, 27, 3)
	for _, p := range w.programs {
		p.wasteful = true
	}
	w.run(2 * time.Minute)
	if w.compactions < 50 || w.compacting.most > 1 || w.spent(2*time.Minute) > 1.08*budgetRate || w.oldestOf("idle", "typical") > time.Second {
		t.Errorf("%d compactions, %d at once; %v", w.compactions, w.compacting.most, w)
	}
}

func TestVolumesLoadInTurnAfterRestoresButNotForEver(t *testing.T) {
	w := settled(t, 1, reference(budgetRate), 4, 0, 0)
	w.plan.Restoring(1)
	for _, p := range w.programs {
		w.plan.Want(w.now, p.actor, Load)
	}
	if w.run(patience - time.Second); w.loading.most > 0 {
		t.Error("a volume loaded during a restore")
	}
	w.run(1500 * time.Millisecond)
	w.plan.Leave(w.programs[0].actor) // The one that is loading.
	w.loading.most, w.loading.now = 0, 0
	w.step()
	w.run(10 * time.Second)
	if i := slices.IndexFunc(w.programs[1:], func(p *program) bool { return !p.actor.wants[Load].IsZero() }); i >= 0 || w.loading.most != 1 {
		t.Errorf("volume %d waits, and %d loaded at once", i, w.loading.most)
	}
}

func TestANarrowLinkKeepsSmallCheckpointsYoung(t *testing.T) {
	for _, rate := range []float64{4e6, 40e6} {
		w := newWorld(1, reference(budgetRate))
		w.rate = rate
		for range 40 {
			w.add(load{Pace: "idle", First: 1e9, Curve: [][2]float64{{0.1, 10e3}, {10, 20e3}}}, automatic)
		}
		for range 3 {
			w.add(load{Pace: "hot", First: 10 * rate, Curve: [][2]float64{{1, 5 * rate}}}, automatic)
		}
		w.run(time.Minute)
		w.forget()
		w.run(2 * time.Minute)
		t.Log(w)
		if w.timeouts > 0 || w.oldestOf("idle") > 2*time.Second || w.oldestOf("hot") > time.Minute || w.spent(2*time.Minute) < 0.8*rate {
			t.Errorf("at %.0f MB/s, %d timeouts; %v", rate/1e6, w.timeouts, w)
		}
	}
}

// Moves and requests skip the queue, and a drain makes them without a break for minutes.
func TestMovesAndRequestsOnAFullLinkStarveNoActor(t *testing.T) {
	for _, size := range []float64{1 << 20, 3 << 20, 6 << 20, 50 << 20} {
		for _, moving := range []bool{true, false} {
			w := newWorld(1, reference(budgetRate))
			w.rate, w.latency = 10e6, 200*time.Millisecond
			for range 30 {
				w.add(load{Pace: "typical", First: 1e6, Curve: [][2]float64{{1, 30e3}}}, automatic)
			}
			for range 3 {
				w.add(load{Pace: "hot", First: 8e6, Curve: [][2]float64{{1, 2e6}}}, automatic)
			}
			w.run(20 * time.Second)
			for range 8 {
				p := w.add(load{First: size, Curve: [][2]float64{{0.01, size}}}, Terms{})
				var again func()
				again = func() {
					if moving {
						w.plan.Hurry(w.now, p.actor)
						p.cut(again)
					} else {
						p.ask()
						w.after(100*time.Millisecond, again)
					}
				}
				again()
			}
			w.forget()
			w.run(3 * time.Minute)
			if w.oldestOf("typical") > 15*time.Second || w.oldestOf("hot") > time.Minute {
				t.Errorf("beside cuts of %.0f MB (moves: %v): %v", size/1e6, moving, w)
			}
		}
	}
}

func TestAllAreSavedSoonAfterAnOutageOfTheStore(t *testing.T) {
	w := settled(t, 1, reference(budgetRate), 45, 27, 0)
	w.down = true
	w.run(time.Minute)
	w.down = false
	w.run(time.Minute)
	w.forget()
	if w.run(10 * time.Second); w.oldestOf("idle", "typical") > time.Second || w.window.Uplink().Window < 32<<20 {
		t.Errorf("a window of %d bytes; %v", w.window.Uplink().Window, w)
	}
}

func TestTheIntervalCountsFromBeforeAWorkersRestart(t *testing.T) {
	const interval, unsaved = 30 * time.Second, 23 * time.Second
	now := time.Unix(1e9, 0)
	p := NewPlan(now, reference(budgetRate))
	p.Join(now, Terms{Interval: interval, Unsaved: unsaved})
	if jobs, _ := p.Step(now.Add(interval-unsaved), Uplink{Window: 1 << 30}); len(jobs) != 1 {
		t.Errorf("the jobs at an age of %v are %v", interval, jobs)
	}
}
