package placement

import (
	"slices"
	"testing"
	"time"
)

func TestFollowersAreEvenStableAndChosenInAFailover(t *testing.T) {
	const workers, actors = 20, 2000
	f := newSlotFleet(t, workers)
	for _, n := range f.nodeList {
		n.Address = n.Name
	}
	followers := map[*actor]*node{}
	for range actors {
		a := f.create("")
		a.Spec.Sooner, a.Phase = true, Running
	}
	lists := f.lasting()
	for _, a := range f.actors {
		followers[a] = f.failovers.follower(a, a.at.node)
	}
	for address, list := range lists {
		if ids := list.IDs; len(ids) < actors/workers*2/3 || len(ids) > actors/workers*4/3 {
			t.Errorf("%s follows %d actors", address, len(ids))
		}
	}
	for a, n := range followers {
		if n == a.at.node || !slices.Contains(lists[n.Address].IDs, a.ID) {
			t.Fatalf("%s on %s is not followed by %s", a.ID, a.at.node.Name, n.Name)
		}
	}

	dead := f.nodes["w0"].current
	dead.silent = true
	for a := range dead.running {
		if f.failovers.tend(a); a.failover.standby == nil || a.failover.standby.command.target.node != followers[a] {
			t.Fatalf("%s is not rebuilt on its follower: %+v", a.ID, a.failover.standby)
		}
	}

	gone := f.nodes["w1"]
	gone.Cordoned = true
	for a, was := range followers {
		if now := f.failovers.follower(a, a.at.node); now == gone || was != gone && now != was {
			t.Fatalf("the follower of %s went from %s to %s", a.ID, was.Name, now.Name)
		}
	}
}

func TestTheLossOfAHotActorsFollowerIsUrgent(t *testing.T) {
	f := newSlotFleet(t, 4)
	for _, n := range f.nodeList {
		n.Address = n.Name
	}
	a := f.create("")
	a.Spec.Sooner, a.Phase, a.hot = true, Running, true
	if f.Followers(); f.FollowerLost() {
		t.Fatal("a follower that has just been named is lost")
	}
	f.nodes[a.Follower].Cordoned = true
	if !f.FollowerLost() || !f.Followers().Lists()[a.at.node.Address].Urgent || f.FollowerLost() {
		t.Error("its owner is not told of the next at once, or is told again and again")
	}
}

// No detour helps a worker whose credentials the store refuses.
func TestAWorkerThatAloneLacksTheStoreFollowsNobody(t *testing.T) {
	f := newSlotFleet(t, 4)
	for _, n := range f.nodeList {
		n.Address = n.Name
	}
	a := f.create("")
	a.Spec.Sooner, a.Phase = true, Running
	f.now++
	first := f.failovers.follower(a, a.at.node)
	follows := func(storeAway bool, since time.Duration) bool {
		first.StoreAway, first.reachedAt, f.fleet.until = storeAway, f.now-since, 0
		f.Detours(first.Name)
		return f.failovers.follower(a, a.at.node) == first
	}
	if !follows(true, sickAfter/2) || follows(true, sickAfter) || !follows(false, sickAfter) {
		t.Error("it is replaced too soon, not at all, or for good")
	}
}
