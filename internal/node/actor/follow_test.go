package actor

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestCopiesTakeOnlySpareRoomAndBusyOnesFirst(t *testing.T) {
	other := &warmCopy{id: "other", followed: 4 << 30}
	h := &Host{warm: map[string]*warmCopy{other.id: other}}
	h.disk.spare.Store(2 << 30)
	if idle, busy := h.roomToFollow("a", false), h.roomToFollow("a", true); idle != 0 || busy != 6<<30/followShare {
		t.Errorf("beside an idle copy there are %d bytes for an idle one, and %d for a busy one", idle, busy)
	}
	other.busy = true
	if left := h.roomToFollow("a", true); left != 0 {
		t.Errorf("beside a busy copy there are %d bytes", left)
	}
}

func TestAShortDiskDropsEveryCopyButThatOfAMoveUnderWay(t *testing.T) {
	h := &Host{warm: map[string]*warmCopy{"followed": {followed: 1}, "suspended": {kept: 1}, "arrived": {}, "arriving": {}}}
	for id, w := range h.warm {
		w.id, w.dir = id, t.TempDir()+"/copy"
		w.ctx, w.cancel = context.WithCancel(t.Context())
	}
	h.dropWarmCopies([]*parts{{warmCopy: h.warm["arrived"]}, {}})
	if len(h.warm) != 1 || h.warm["arriving"] == nil {
		t.Errorf("left: %v", h.warm)
	}
}

func TestAFollowerThatWasShortOfRoomTakesNoPacks(t *testing.T) {
	h := &Host{}
	h.disk.short.Store(new(time.Now()))
	if err := h.TakePack("a", "key", nil); !errors.Is(err, errNoRoom) {
		t.Errorf("it gives %v", err)
	}
}

func TestALargeCopyWithoutAMirrorAsksAgainAtEachUpdate(t *testing.T) {
	h, w := &Host{}, &warmCopy{busy: true, followed: 4 << 30}
	w.mirror.stale, w.mirror.size = make(chan struct{}, 1), 5<<30
	if h.noteFetched(w, followLag); len(w.mirror.stale) > 0 {
		t.Fatal("a mirror is updated for a few bytes")
	}
	w.mirror.size = 0
	if h.noteFetched(w, followLag); len(w.mirror.stale) == 0 {
		t.Error("a first mirror waits for more bytes")
	}
}

func TestARemovedActorsCopyGivesItsRoomBack(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		h := &Host{ctx: t.Context(), config: Config{Dir: dir}, repo: snapshot.NewRepo(blobtest.NewMemory()), warm: map[string]*warmCopy{}}
		h.disk.spare.Store(3 << 30)
		h.Follow([]string{"removed"})
		w := h.warmCopyOf("removed")
		w.followed, w.busy = 4<<30, true
		h.Follow([]string{"new"})
		if time.Sleep(followAfter); h.roomToFollow("new", true) == 0 {
			t.Error("it still has the room when the next actor is due")
		}
	})
}
