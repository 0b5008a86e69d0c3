package actor

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func TestAFollowerThatWasShortOfRoomTakesNoPacks(t *testing.T) {
	h := &Host{ledger: capacity.New("/proc", nil)}
	h.ledger.Look()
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
		h := &Host{ctx: t.Context(), config: Config{Dir: dir}, repo: snapshot.NewRepo(blobtest.NewMemory()), warm: map[string]*warmCopy{}, ledger: capacity.New(dir, nil)}
		h.ledger.Look()
		h.Follow([]string{"removed"})
		w := h.warmCopyOf("removed")
		w.claim.Reserve(capacity.Busy, 1<<60)
		h.Follow([]string{"new"})
		if time.Sleep(followAfter); h.warmCopyOf("new").claim.Room(capacity.Busy) == 0 {
			t.Error("it still has the room when the next actor is due")
		}
	})
}
