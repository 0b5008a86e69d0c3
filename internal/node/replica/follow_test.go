package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestALargeCopyWithoutAMirrorAsksAgainAtEachUpdate(t *testing.T) {
	s, c := &Set{}, &Copy{purpose: followedBusy, followed: 4 << 30}
	c.mirror.stale, c.mirror.size = make(chan struct{}, 1), 5<<30
	if s.noteFetched(c, followLag); len(c.mirror.stale) > 0 {
		t.Fatal("a mirror is updated for a few bytes")
	}
	c.mirror.size = 0
	if s.noteFetched(c, followLag); len(c.mirror.stale) == 0 {
		t.Error("a first mirror waits for more bytes")
	}
}

func TestARemovedActorsCopyGivesItsRoomBack(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := New(t.Context(), Config{Dir: dir, Repo: snapshot.NewRepo(blobtest.NewMemory()), Ledger: capacity.New(dir, nil)})
		s.Ledger.Look()
		s.Follow([]string{"removed"})
		c := s.copyOf("removed")
		c.claim.Reserve(capacity.Busy, 1<<60)
		s.Follow([]string{"new"})
		if time.Sleep(followSoonest); s.copyOf("new").claim.Room(capacity.Busy) == 0 {
			t.Error("it still has the room when the next actor is due")
		}
	})
}

func TestNewCopiesAreFetchedInTheLeadersOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(t.Context(), Config{})
		s.Follow([]string{"idle"})
		time.Sleep(time.Second)
		s.Follow([]string{"hot", "typical", "idle"})
		time.Sleep(followSoonest + time.Millisecond)
		for _, want := range []string{"hot", "typical", "idle"} {
			a := s.following.next()
			if a == nil || a.id != want {
				t.Fatalf("the next is %+v, want %s", a, want)
			}
			a.due = time.Now().Add(time.Hour)
		}
	})
}

func TestBusyActorsKeepNoIdleOneFromItsCopyForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(t.Context(), Config{})
		s.Follow([]string{"busy", "idle"})
		time.Sleep(followSoonest + time.Millisecond)
		began := time.Now()
		for a := s.following.next(); a.id != "idle"; a = s.following.next() {
			a.due = time.Now()
			time.Sleep(time.Second)
			if time.Since(began) > followLatest {
				t.Fatal("the idle actor still waits")
			}
		}
	})
}

func TestAFetchUnderWayLeavesTheLinkToARebuild(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := newFedPair(t, dir)
		rebuilt := p.follower.Wave.Hurry()
		go func() { _, _ = p.follower.follow("a", (*snapshot.Cache).Follow) }()
		time.Sleep(time.Second)
		const ofTheManifest = 1
		if reads := p.reads.packs.Load(); reads > ofTheManifest {
			t.Errorf("it has made %d requests beside a rebuild", reads)
		}
		rebuilt()
		time.Sleep(time.Second)
		p.wantCopy()
	})
}
