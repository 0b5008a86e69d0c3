package ship

import (
	"testing"
	"time"
)

func TestAFollowersCutCountsUntilTheStoreHasItOrItMayBeGone(t *testing.T) {
	f, to, at := NewFeed("a", nil), new(Sender).Follower("elsewhere", "a"), time.Now()
	f.SetFollower(to)
	f.noteTaken(to, 20, at)
	if f.Committed(10, true); f.Progress().At != at || f.Progress().Holder == "" {
		t.Errorf("the commit of an earlier cut leaves %+v", f.Progress())
	}
	soon, late := f.confirmed.Add(heldFor/2), f.confirmed.Add(heldFor)
	if f.StillHolds(30, soon) || !f.StillHolds(20, soon) || f.StillHolds(20, late) || f.Progress().At != soon {
		t.Errorf("a cut of an actor at rest is dated %v", f.Progress().At.Sub(at))
	}
	f.Committed(20, false)
	if f.noteTaken(to, 20, at); f.Progress() != (Progress{Address: "elsewhere"}) {
		t.Errorf("its own commit leaves %+v", f.Progress())
	}
}
