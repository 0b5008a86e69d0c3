package sim

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

func TestSuccessorsRebuildDuringTheLeasesWait(t *testing.T) {
	for seed := range *seeds / 5 {
		s := cluster(seed, 40, 40*20)
		actors, rebuilds := len(s.Workers[0].Actors())+len(s.Workers[1].Actors()), s.Rebuilds
		s.Workers[0].Kill()
		s.Workers[1].Kill()
		s.Run(10 * time.Second)
		checkSettled(t, s, seed)
		if s.Rebuilds-rebuilds != actors || s.LastThaw-s.LastFailover > restoreTime/10 {
			t.Fatalf("seed %d: %d actors took %d rebuilds, and the last ran %v after the last swap", seed, actors, s.Rebuilds-rebuilds, s.LastThaw-s.LastFailover)
		}
	}
}

// The simulation's own checks refuse a thaw of anything but the head's generation.
func TestACopyThatALateCommitHasOutdatedIsRebuilt(t *testing.T) {
	s := cluster(1, 2, 0)
	s.Create("a", "w1")
	s.Run(time.Second)
	rebuilds := s.Rebuilds
	s.Workers[0].Kill()
	for s.Rebuilds == rebuilds {
		s.Run(time.Millisecond)
	}
	late := *s.heads["a"]
	late.generation, late.manifest = late.generation+1, s.newManifest()
	if !s.put("a", late) || late.Epoch != 1 {
		t.Fatal("the commit came too late")
	}
	s.Run(10 * time.Second)
	checkSettled(t, s, 1)
	if s.Rebuilds != rebuilds+2 {
		t.Fatalf("%d rebuilds", s.Rebuilds-rebuilds)
	}
}

func TestCopiesAreLimitedWhenHalfTheFleetFallsSilent(t *testing.T) {
	s := cluster(1, 100, 400)
	rebuilds := s.Rebuilds
	for _, w := range s.Workers[:50] {
		w.ControllersCutUntil, w.StoreCutUntil = s.now+lease.TTL*7/10, s.now+lease.TTL*7/10
	}
	s.Run(10 * time.Second)
	checkSettled(t, s, 1)
	if made := s.Rebuilds - rebuilds; made == 0 || made > 60 {
		t.Fatalf("%d of about 200 actors got a copy", made)
	}
}

func TestANewLeaderUsesOrDropsTheCopiesOfTheLast(t *testing.T) {
	for _, dies := range []bool{true, false} {
		s := cluster(1, 10, 50)
		w, rebuilds := s.Workers[0], s.Rebuilds
		actors := len(w.Actors())
		if w.ControllersCutUntil, w.StoreCutUntil = s.now+lease.TTL*7/10, s.now+lease.TTL*7/10; dies {
			w.Kill()
		}
		for s.Rebuilds < rebuilds+actors {
			s.Run(10 * time.Millisecond)
		}
		s.Elect(0)
		s.Run(10 * time.Second)
		checkSettled(t, s, 1)
		if s.Rebuilds != rebuilds+actors {
			t.Errorf("%d actors took %d rebuilds", actors, s.Rebuilds-rebuilds)
		}
	}
}

func TestFalseAlarmsSoonGetNoCopies(t *testing.T) {
	s := cluster(1, 10, 10)
	rebuilds := s.Rebuilds
	for _, w := range s.Workers {
		w.ControllersCutUntil, w.StoreCutUntil = s.now+lease.TTL*7/10, s.now+lease.TTL*7/10
		s.Run(lease.TTL)
	}
	if made := s.Rebuilds - rebuilds; made == 0 || made > 6 {
		t.Fatalf("ten false alarms in 50 s got %d copies", made)
	}
}
