package worker

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/node/actor"
)

func TestAFollowerIsSlowOnlyAfterItHasHadTimeToCatchUp(t *testing.T) {
	var watch followerWatch
	// slowAfter returns how many samples it takes, of which one in every so many finds the follower sound.
	slowAfter := func(address string, soundEvery int) int {
		for i := 1; i <= 100; i++ {
			s := actor.Status{Memory: 1 << 30, SlowFollower: address}
			if i%soundEvery == 0 {
				s.SlowFollower = ""
			}
			if slow := watch.sample(s, false); slow == address {
				return i
			} else if slow != "" {
				t.Fatalf("%s is blamed for %s", slow, address)
			}
		}
		return 0
	}
	if n := slowAfter("a", 1000); n != 10 {
		t.Errorf("one that never answers is slow after %d s", n)
	}
	if n := slowAfter("b", 4); n <= 10 || n > 20 {
		t.Errorf("the next, which catches up for moments, is slow after %d s", n)
	}
	for range slowSamples + 1 {
		watch.sample(actor.Status{Memory: 1 << 30}, false)
	}
	if slow := watch.sample(actor.Status{Memory: 1 << 30}, false); slow != "" {
		t.Errorf("%s has recovered, and is still slow", slow)
	}
}

func TestAFollowerThatLagsLessThanANewOneWouldIsKept(t *testing.T) {
	var watch followerWatch
	s := actor.Status{Memory: 1 << 30, Disk: 2 << 30, SlowFollower: "a"}
	for i := range 100 {
		if i >= 15 { // Its first cut has taken as long.
			s.FollowerAt = time.Now().Add(-12 * time.Second)
		}
		if watch.sample(s, false) != "" {
			t.Fatalf("it is slow after %d s", i)
		}
	}
	if s.FollowerAt = time.Now().Add(-time.Minute); watch.sample(s, false) != "a" {
		t.Error("it is kept with a cut of a minute ago")
	}
}

func TestASaturatedOwnerBlamesOnlyAFollowerThatTakesNothing(t *testing.T) {
	for _, c := range []struct {
		saturated bool
		rate      uint64
		blamed    bool
	}{{true, 18 << 20, false}, {true, 100 << 10, true}, {false, 18 << 20, true}} {
		var watch followerWatch
		s, blamed := actor.Status{Memory: 1 << 30, SlowFollower: "a"}, false
		for range 100 {
			s.FollowerBytes += c.rate
			blamed = watch.sample(s, c.saturated) != "" || blamed
		}
		if blamed != c.blamed {
			t.Errorf("with %+v, it is blamed: %v", c, blamed)
		}
	}
}

func TestAnActorIsLateWhileItsCutsAreMostlyOld(t *testing.T) {
	for period, want := range map[int]bool{3: false, 8: false, 20: true} {
		var u usage
		s, now, late := actor.Status{}, time.Now(), false
		for i := range 100 {
			if now = now.Add(time.Second); i%period == 0 {
				s.FollowerAt = now
			}
			u.late = u.isLate(s, 5*time.Second, now)
			late = late || u.late
		}
		if late != want {
			t.Errorf("with a cut every %d s, it is late: %v", period, late)
		}
	}
}
