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
			if slow := watch.sample(s); slow == address {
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
		watch.sample(actor.Status{Memory: 1 << 30})
	}
	if slow := watch.sample(actor.Status{Memory: 1 << 30}); slow != "" {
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
		if watch.sample(s) != "" {
			t.Fatalf("it is slow after %d s", i)
		}
	}
	if s.FollowerAt = time.Now().Add(-time.Minute); watch.sample(s) != "a" {
		t.Error("it is kept with a cut of a minute ago")
	}
}

func TestOnABilledStoreAnActorIsNotHotForBeingAhead(t *testing.T) {
	u, ahead := usage{checkpoints: 1}, actor.Status{Cuts: 2, ChangedBytes: 1 << 20, CutHolder: "a"}
	for _, billed := range []bool{false, true} {
		if hot, _ := u.heat(ahead, 1e9, billed); hot == billed {
			t.Errorf("with billed=%v, it is hot: %v", billed, hot)
		}
	}
}
