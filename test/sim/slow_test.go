package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
)

// epochs adds up those of all actors, and so rises with each move or failover.
func epochs(s *Sim) (sum int) {
	for _, h := range s.heads {
		sum += int(h.Epoch)
	}
	return sum
}

// The slow worker is still busy with a standby, or without one has taken the head.
func TestAFailoverDoesNotWaitForASlowWorker(t *testing.T) {
	for seed := range *seeds / 5 {
		s := saved(seed, 3, 24)
		dead, slow := s.Workers[0], s.Workers[1]
		ids, ran := dead.Actors(), len(s.ran)
		if slow.Slow = 5 * time.Minute; seed%2 == 1 {
			s.KillLeader()
			dead.Reboot()
			s.Run(time.Second)
			s.Elect(0)
		}
		s.OneKernel = seed%3 == 0
		dead.Kill()
		s.Run(30 * time.Second)
		if checkSettled(t, s, seed); away(s, ids, slow) != len(ids) || len(s.ran) != ran+len(ids) {
			t.Fatalf("seed %d: %d of %d actors run on the sound worker, and %d instances have run", seed, away(s, ids, slow), len(ids), len(s.ran)-ran)
		}
	}
}

func TestFewRebuildsGetRivalsIfAllAreSlow(t *testing.T) {
	s := saved(1, 60, 60*40)
	s.FetchTime = 40 * time.Second
	lost, rebuilds := len(s.Workers[0].Actors()), s.Rebuilds
	s.Workers[0].Kill()
	for range 50 {
		s.Run(time.Second)
		begun := s.Rebuilds - rebuilds
		for _, w := range s.Workers[1:] {
			begun += len(w.run.tasks)
		}
		if begun > lost+lost/4 {
			t.Fatalf("%d rebuilds for %d actors", begun, lost)
		}
	}
	checkSettled(t, s, 1)
}

// Its replacement stays wherever it lands, and so do the actors that have not failed over.
func TestAnInstanceThatCrawlsAfterAFailoverIsReplacedOnce(t *testing.T) {
	for _, crawling := range []int{1, 2} {
		s := saved(1, 3, 12)
		dead, slow := s.Workers[2], s.Workers[0]
		ids, own, before := dead.Actors(), slow.Actors(), epochs(s)
		for _, w := range s.Workers[:crawling] {
			w.Crawls = true
		}
		dead.Kill()
		s.Run(10 * time.Minute)
		checkSettled(t, s, 1)
		if crawling == 1 && !slices.Equal(slow.Actors(), own) || epochs(s) > before+2*len(ids) {
			t.Errorf("with %d that crawl, the first has %v after %d restores", crawling, slow.Actors(), epochs(s)-before)
		}
	}
}

// The worker's other actors stay there, in their epochs.
func TestAnInstanceWhoseEndHangsIsReplacedWithoutItsWorker(t *testing.T) {
	for seed := range *seeds / 5 {
		s := saved(seed, 3, 12)
		dead, slow := s.Workers[2], s.Workers[0]
		ids, own := dead.Actors(), slow.Actors()
		slow.EndsHungUntil = s.now + time.Hour
		switch seed % 3 {
		case 0:
			slow.Crawls = true
			dead.Kill()
		case 1:
			ids, own = own[:1], own[1:]
			slow.Break(ids[0])
		case 2:
			s.Do(func(sc *placement.Scheduler) { sc.Remove(own[0]) })
			if s.Run(45 * time.Second); s.leader.sched.Lookup(own[0]) != "" {
				t.Fatalf("seed %d: a removed actor still has its name", seed)
			}
			ids, own = nil, own[1:]
		}
		s.Run(45 * time.Second)
		if away(s, ids, slow) != len(ids) || len(s.Violations) > 0 {
			t.Fatalf("seed %d: %d of %d run elsewhere, with %v", seed, away(s, ids, slow), len(ids), s.Violations)
		}
		for _, id := range own {
			if on := s.Running(id); s.heads[id].Epoch != 1 || !slices.Equal(on, []string{slow.Name}) {
				t.Fatalf("seed %d: %s runs on %v in epoch %d", seed, id, on, s.heads[id].Epoch)
			}
		}
	}
}

func TestAnEndThatHangsOnAWorkerWithADetourIsNotWaitedFor(t *testing.T) {
	s := saved(1, 3, 12)
	s.Detours = true
	w := s.Workers[0]
	id := w.Actors()[0]
	w.EndsHungUntil, w.StoreCutUntil = s.now+time.Hour, s.now+time.Hour
	w.Break(id)
	if s.Run(time.Minute); away(s, []string{id}, w) == 0 || s.Failovers > 1 || len(s.Violations) > 0 {
		t.Errorf("%s runs on %v, after %d failovers and %v", id, s.Running(id), s.Failovers, s.Violations)
	}
}

func TestAWorkerWithoutTheStoreIsDrainedThroughItsPeers(t *testing.T) {
	for seed := range *seeds / 5 {
		s := saved(seed, 3, 24)
		s.Detours = true
		w := s.Workers[0]
		s.StoreDownUntil, w.StoreCutUntil = s.now+time.Minute, s.now+time.Minute+8*time.Second
		before := epochs(s)
		if s.Run(2 * time.Minute); epochs(s) != before {
			t.Fatalf("seed %d: the last worker to find the store again has lost actors", seed)
		}
		w.StoreCutUntil = s.now + time.Hour
		s.Run(20 * time.Second)
		if checkSettled(t, s, seed); len(w.Actors()) > 0 || s.Failovers+s.Deposals > 0 {
			t.Fatalf("seed %d: it has %v, after %d failovers", seed, w.Actors(), s.Failovers)
		}
	}
}

func TestActorsThatGoUnsavedAreMovedOnlyIfOthersAreSaved(t *testing.T) {
	for _, lagging := range []int{1, 3} {
		s := saved(1, 4, 24)
		before := epochs(s)
		for _, w := range s.Workers[:lagging] {
			w.Unsaved = true
			w.run.changed()
		}
		s.Run(time.Minute)
		moves := epochs(s) - before
		s.Create("new", "")
		s.Run(time.Second)
		if checkSettled(t, s, 1); s.Failovers > 0 || lagging == 1 && len(s.Workers[0].Actors()) > 0 || lagging > 1 && moves > 0 {
			t.Errorf("with %d that lag, the first has %v after %d moves", lagging, s.Workers[0].Actors(), moves)
		}
	}
}

func TestRacesDetoursAndReliefAreSafeAmongFaults(t *testing.T) {
	for seed := range *seeds / 2 {
		s := zoned(seed, 6, 4)
		s.Detours = true
		chaosWith(t, seed, s, func(s *Sim, r *rand.Rand, actors *int) {
			if w := s.Workers[r.IntN(len(s.Workers))]; r.IntN(4) == 0 {
				w.Slow, w.Crawls, w.Unsaved = time.Duration(r.IntN(2)*r.IntN(25))*time.Second, r.IntN(3) == 0, r.IntN(4) == 0
				w.StoreCutUntil = s.now + time.Duration(r.IntN(5)/4)*20*time.Second
				s.after(nil, 20*time.Second, func() { w.Slow, w.Crawls, w.Unsaved = 0, false, false; w.run.changed() })
			}
			disturb(s, r, actors)
		})
		checkSettled(t, s, seed)
	}
}

// Three rounds and the last cut cross the link.
func TestAMoveOffANarrowLinkIsNotBegunAnew(t *testing.T) {
	s := saved(1, 2, 1)
	from := s.byName[s.Running("a0")[0]]
	s.RoundTime, s.CutTime = time.Minute, time.Minute
	s.Cordon(from, true)
	if s.Run(5 * time.Minute); away(s, []string{"a0"}, from) != 1 {
		t.Errorf("it runs on %v", s.Running("a0"))
	}
}
