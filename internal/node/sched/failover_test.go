package sched

import (
	"slices"
	"testing"
	"time"
)

func TestRoutineCutsGiveWayToAFailoverForABoundedTime(t *testing.T) {
	b := newBench(t)
	works, idles, hot, asks := b.rewriter(2e6), b.rewriter(1e3), b.rewriter(300e6), b.rewriter(1e3)
	idles.worthwhile = restAim
	b.plan.FailingOver(b.now, 1)
	b.plan.Ask(asks)
	b.expect(2*aim, asks)
	b.expect(aim, works)
	b.expect(2 * time.Second)
	b.expect(time.Second, idles)
	b.expect(time.Second)
	b.expect(time.Second, hot)
}

func TestCutsComeBackAtTheEndOfAFailover(t *testing.T) {
	b := newBench(t)
	hot := b.rewriter(300e6)
	b.plan.FailingOver(b.now, 1)
	b.expect(followerAim)
	b.plan.FailingOver(b.now, -1)
	b.expect(0, hot)
}

func TestAnActorThatHasLostItsFollowersCutsGivesWayToNoFailover(t *testing.T) {
	b := newBench(t)
	exposed, _ := b.rewriter(300e6), b.rewriter(2e6)
	b.now = b.now.Add(2 * aim)
	b.plan.FailingOver(b.now, 1)
	b.plan.Replaced(b.now, exposed)
	b.expect(aim/2, exposed)
}

func TestCommitsAndCompactionGiveWayToAFailoverForABoundedTime(t *testing.T) {
	for name, c := range map[string]struct {
		bytes        uint64
		window       int
		lags, yields bool
	}{
		"heavy":                  {300e6, widest, false, true},
		"light":                  {2e6, widest, false, false},
		"light on a narrow link": {2e6, narrowest, false, true},
		"its follower lags":      {300e6, widest, true, false},
	} {
		b := newBench(t)
		a := b.rewriter(c.bytes)
		b.plan.budget.rate, b.link.Window, a.bursting = 1e12, c.window, time.Time{}
		b.plan.Delivering(b.now, a)
		b.plan.Delivered(b.now, a, c.lags)
		b.plan.FailingOver(b.now, 1)
		b.plan.Want(b.now, a, Compact)
		first, began := map[Kind]time.Duration{}, b.now
		for b.now.Sub(began) <= stormPatience {
			b.now = b.now.Add(time.Second / 4)
			jobs, _ := b.plan.Step(b.now, b.link)
			for _, job := range jobs {
				if first[job.Kind] == 0 {
					first[job.Kind] = b.now.Sub(began)
				}
				if job.Kind == Cut {
					b.plan.End(b.now, a, Outcome{})
				}
			}
		}
		if first[Commit] == 0 || first[Commit] >= stormPatience != c.yields || first[Compact] != stormPatience {
			t.Errorf("%s: the commit began after %v, and the compaction after %v", name, first[Commit], first[Compact])
		}
	}
}

func TestACommitThatHasBegunLeavesTheLinkToAFailover(t *testing.T) {
	s := New(reference(budgetRate))
	done := s.FailingOver()
	var started []Rank
	for _, rank := range []Rank{Large, Large, Followed, Followed} {
		s.Uploads.update(func() {
			s.Uploads.window.Add(&Transfer{Rank: rank, Size: 1 << 20, Start: func() { started = append(started, rank) }})
		})
	}
	if !slices.Equal(started, []Rank{Large, Large, Followed}) {
		t.Errorf("beside a failover, these have started: %v", started)
	}
	if done(); len(started) != 4 {
		t.Errorf("after it, these have: %v", started)
	}
}
