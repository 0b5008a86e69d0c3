package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/lease"
)

// newFollowFleet deals workers w0 and on to three zones in turn.
func newFollowFleet(workers int, c Config) slotFleet {
	for i := range workers {
		name := fmt.Sprint("w", i)
		c.Index.Nodes, c.Index.Leases = append(c.Index.Nodes, NodeRecord{Name: name}), append(c.Index.Leases, lease.Owner{Node: name, Lease: "lease"})
	}
	s := New(0, c)
	for i, owner := range c.Index.Leases {
		s.Renew(time.Millisecond, Renewal{
			Owner: owner, Address: owner.Node, Zone: fmt.Sprint("zone-", i%3), Report: &Report{Lease: "lease", Version: 1},
			Capacity: Capacity{Memory: 1 << 40, MemoryFree: 1 << 40, Version: version.Current},
		})
	}
	return slotFleet{Scheduler: s, random: rand.New(rand.NewPCG(1, 2))}
}

// runOn adds an actor with the default interval.
func (f slotFleet) runOn(worker string) *actor {
	id := f.NewID(func() string { return fmt.Sprintf("%x", f.random.Uint64()) })
	f.Create(Record{ID: id, Spec: spec.Actor{Name: id, Interval: spec.DefaultInterval, Sooner: true}})
	a := f.actors[id]
	a.Phase = Running
	f.locate(a, f.nodes[worker].current)
	return a
}

// round returns what the workers are told after some time.
func (f slotFleet) round(after time.Duration) map[string]*FollowList {
	f.now += after
	return f.Followers().Lists()
}

func TestTheSettingChoosesTheFollowersZone(t *testing.T) {
	for _, near := range []bool{false, true} {
		f := newFollowFleet(9, Config{NearFollowers: near})
		for i := range 90 {
			f.runOn(fmt.Sprint("w", i%9)).hot = i%10 == 0
		}
		for owner, list := range f.lasting() {
			inZone := 0
			for id, follower := range list.Followers {
				same := f.nodes[owner].Zone == f.nodes[follower].Zone
				if inZone += flag(same); f.actors[id].hot && same != near || f.Follower(f.now, id) != follower {
					t.Fatalf("with near=%v, %s is followed by %s, and inspect says %s", near, owner, follower, f.Follower(f.now, id))
				}
			}
			// Each of the zone's two other workers has room for three.
			if inZone != 6*flag(near) || mostFollowed(list) > 3 {
				t.Fatalf("with near=%v, %d actors of %s are followed in its zone, and %d by one worker", near, inZone, owner, mostFollowed(list))
			}
			if len(list.Followers) != 10 {
				t.Fatalf("%d of the ten actors of %s have followers", len(list.Followers), owner)
			}
		}
	}
}

func TestAWorkerAloneInItsZoneIsFollowedFromAnother(t *testing.T) {
	f := newFollowFleet(3, Config{NearFollowers: true})
	if a := f.runOn("w0"); f.round(0)["w0"].Followers[a.ID] == "" {
		t.Error("it has no follower")
	}
}

func TestOnlyALongIntervalCostsAnActorItsFollower(t *testing.T) {
	f := newFollowFleet(3, Config{})
	for interval, want := range map[time.Duration]bool{time.Second: true, spec.DefaultInterval: true, 2 * time.Minute: true, time.Hour: false, spec.Never: false} {
		a := f.runOn("w0")
		a.Spec.Interval, a.Spec.Sooner = interval, false
		if got := f.round(0)["w0"].Followers[a.ID] != ""; got != want {
			t.Errorf("with an interval of %v, it has a follower: %v", interval, got)
		}
	}
}

func TestAWorkersBusyActorsGetDifferentFollowers(t *testing.T) {
	f := newFollowFleet(30, Config{NearFollowers: true})
	for i := range 9 { // As many as its zone has other workers.
		a := f.runOn("w0")
		a.hot, a.busy = i < 3, true
	}
	distinct := func(lists map[string]*FollowList) int {
		followers := map[string]bool{}
		for _, follower := range lists["w0"].Followers {
			followers[follower] = true
		}
		return len(followers)
	}
	if got := distinct(f.round(time.Second)); got != 9 {
		t.Errorf("nine busy actors have %d followers", got)
	}
	f.Ready(f.now)
	if f.round(time.Second); len(f.Ready(f.now).Writes) > 0 {
		t.Error("followers keep changing")
	}
}

func TestHotActorsAreSpreadOverFewFollowers(t *testing.T) {
	f := newFollowFleet(3, Config{})
	var all []*actor
	for range 8 {
		a := f.runOn("w0")
		all, a.hot, a.Follower = append(all, a), true, "w1"
	}
	urgent := f.round(time.Second)["w0"].Urgent
	if lists := f.lasting(); len(lists["w1"].IDs) != len(all)/2 || !urgent {
		t.Errorf("w1 follows %d of 8, and their owner is told at once: %v", len(lists["w1"].IDs), urgent)
	}
}

func TestASlowFollowerIsReplacedAndKeepsItsCutMeanwhile(t *testing.T) {
	f := newFollowFleet(12, Config{NearFollowers: true, BilledStore: true})
	a := f.runOn("w0")
	a.hot = true
	slow := f.round(time.Second)["w0"].Followers[a.ID]
	f.failovers.noteCutHolder(a, slow)
	if f.failovers.noteSlow(a, slow); !f.FollowerLost() {
		t.Error("the leader waits for its next round")
	}
	lists := f.round(0)
	next := lists["w0"].Followers[a.ID]
	if next == slow || f.nodes[next].Zone != "zone-0" || !lists["w0"].Urgent || f.FollowerLost() {
		t.Fatalf("after %s was slow, the owner is told %+v", slow, lists["w0"])
	}
	if !slices.Contains(lists[slow].IDs, a.ID) || f.failovers.cutHolder(a) != f.nodes[slow] {
		t.Error("the only cut is given up")
	}
	f.failovers.noteCutHolder(a, next)
	if lists := f.round(time.Second); slices.Contains(lists[slow].IDs, a.ID) {
		t.Error("the slow one still follows it")
	}

	// The owner itself may be slow, and complain of each in turn.
	changes := 0
	for range 600 {
		f.failovers.noteSlow(a, next)
		if now := f.round(time.Second)["w0"].Followers[a.ID]; now != next {
			next, changes = now, changes+1
		}
	}
	if changes < 2 || changes > 5 {
		t.Errorf("its follower changed %d times in ten minutes", changes)
	}
}

func TestAWorkerThatPlacementPassesOverFollowsNobody(t *testing.T) {
	f := newFollowFleet(3, Config{})
	for i := range 20 {
		f.runOn("w0").busy = i%2 == 0
	}
	f.round(time.Second)
	f.nodes["w1"].slowUntil = f.now + doubt
	if ids := f.lasting()["w1"].IDs; len(ids) > 0 {
		t.Errorf("it follows %d actors", len(ids))
	}
	if f.round(doubt); len(f.lasting()["w1"].IDs) < 5 {
		t.Error("it gets no share back")
	}
}

func TestWorkersThatComeAndGoChangeOnlyTheFollowersThatGo(t *testing.T) {
	t.Run("in other zones", func(t *testing.T) { comeAndGo(t, false) })
	t.Run("near", func(t *testing.T) { comeAndGo(t, true) })
}

// comeAndGo lets an actor give its near follower up to a hot sibling that has lost its own.
func comeAndGo(t *testing.T, near bool) {
	f := newFollowFleet(18, Config{NearFollowers: near})
	var all []*actor
	for i := range 72 {
		a := f.runOn(fmt.Sprint("w", i%18))
		all, a.hot, a.busy = append(all, a), i < 9, true
	}
	f.round(time.Second)
	f.lasting()
	needless := func(after time.Duration) (changes int) {
		was := map[*actor]*node{}
		for _, a := range all {
			was[a] = f.nodes[a.Follower]
		}
		f.round(after)
		for a, n := range was {
			displaces := func(o *actor) bool { return o.hot && o.at.node == a.at.node && o.Follower == n.Name }
			givesWay := near && !a.hot && slices.ContainsFunc(all, displaces)
			if n.mayFollow() && n.Name != a.Follower && !givesWay {
				changes++
			}
		}
		return changes
	}
	for _, n := range f.nodeList[:10] {
		n.Cordoned = true
		changes := needless(5 * time.Second)
		n.Cordoned, n.Load = false, 1
		changes += needless(10 * time.Second)
		n.Load = 0
		if changes += needless(10 * time.Second); changes > 0 {
			t.Fatalf("%d actors left a working follower as %s went and came", changes, n.Name)
		}
	}
	for owner, list := range f.lasting() {
		if most := mostFollowed(list); most > 1 {
			t.Errorf("in the end one worker follows %d actors of %s", most, owner)
		}
	}
}

func TestAnOwnerChangesOneWorkingFollowerAtATimeAndNoneWhileItsCutsAreLate(t *testing.T) {
	f := newFollowFleet(9, Config{BilledStore: true})
	var all []*actor
	for range 4 {
		a := f.runOn("w0")
		all, a.hot, a.fragile, a.Follower = append(all, a), true, true, "w1"
		f.failovers.noteCutHolder(a, "w1")
	}
	for step, want := range []int{4, 3, 2, 1, 1} {
		if got := mostFollowed(f.lasting()["w0"]); got != want {
			t.Fatalf("at step %d, one worker follows %d", step, got)
		}
		for _, a := range all {
			a.fragile = false
			f.failovers.noteCutHolder(a, a.Follower)
		}
	}
}

func TestANewInstanceIsAsBusyAsTheLastUntilItKnows(t *testing.T) {
	f := newFollowFleet(2, Config{})
	a := f.runOn("w0")
	a.busy = true
	for i, hot := range []*bool{nil, new(false)} {
		f.report(f.nodes["w1"].current, &Report{Version: uint64(2 + i), Instances: []Instance{{ID: a.ID, Epoch: 2, Hot: hot}}}, false)
		if a.busy != (hot == nil) || a.fragile != (hot == nil) {
			t.Errorf("after report %d, it is busy: %v, and keeps its follower: %v", i, a.busy, a.fragile)
		}
	}
}

func TestAnActorWhoseCutsAreLateKeepsAFollowerThatHasOnlyLostARace(t *testing.T) {
	f := newFollowFleet(6, Config{})
	a := f.runOn("w0")
	a.hot, a.fragile, a.Follower = true, true, "w1"
	f.nodes["w1"].slowUntil = f.now + doubt
	if got := f.lasting()["w0"].Followers[a.ID]; got != "w1" {
		t.Errorf("its cuts go to %s", got)
	}
	if a.fragile = false; f.lasting()["w0"].Followers[a.ID] == "w1" {
		t.Error("it stays once its cuts are young")
	}
}

func TestAFollowerIsToldOfItsBusiestActorsFirst(t *testing.T) {
	f := newFollowFleet(2, Config{})
	for i := range 30 {
		a := f.runOn("w0")
		a.hot, a.busy = i%3 == 0, i%3 != 2
	}
	for i, id := range f.lasting()["w1"].IDs {
		if a := f.actors[id]; a.hot != (i < 10) || a.busy != (i < 20) {
			t.Fatalf("number %d is hot: %v, and busy: %v", i, a.hot, a.busy)
		}
	}
}

func TestAHotActorThatRunsOnItsFollowerIsNamedTheNextAtOnce(t *testing.T) {
	f := newFollowFleet(3, Config{})
	a := f.runOn("w0")
	a.hot = true
	f.lasting()
	successor := a.Follower
	f.locate(a, f.nodes[successor].current)
	if !f.FollowerLost() || !f.round(0)[successor].Urgent || f.FollowerLost() {
		t.Error("its owner waits for the next round, or is told again and again")
	}
}

func TestOnlyALeaderThatHasNotSeenAnActorRunTakesItsHeadsWordForItsHeat(t *testing.T) {
	f := newFollowFleet(2, Config{})
	for _, seen := range []bool{false, true} {
		a := f.runOn("w0")
		if f.locate(a, nil); !seen {
			a.lastOn = nil
		}
		f.send(a, Command{Kind: Read})
		f.Done(f.now, a.ID, a.command.Token, Result{Outcome: Done, Head: &Head{Phase: Running, Hot: true}})
		if a.hot == seen {
			t.Errorf("with seen=%v, it is hot: %v", seen, a.hot)
		}
	}
}

// lasting returns what the workers are told once no follower changes any more.
func (f slotFleet) lasting() map[string]*FollowList {
	for range 100 {
		if lists := f.round(time.Second); len(f.Ready(f.now).Writes) == 0 {
			return lists
		}
	}
	panic("followers keep changing")
}

// mostFollowed returns the most actors of an owner that one worker follows.
func mostFollowed(owner *FollowList) (most int) {
	counts := map[string]int{}
	for _, follower := range owner.Followers {
		counts[follower]++
		most = max(most, counts[follower])
	}
	return most
}

func TestTheLastWorkerOfAZoneThatHasNotLaggedDoesNotFollowAll(t *testing.T) {
	f := newFollowFleet(18, Config{NearFollowers: true})
	for range 15 {
		f.runOn("w0").busy = true
	}
	for _, name := range []string{"w3", "w6", "w9", "w12"} {
		f.nodes[name].slowUntil = f.now + doubt
	}
	f.round(time.Second)
	if most := mostFollowed(f.lasting()["w0"]); most != 2 {
		t.Errorf("one of 17 workers follows %d of 15", most)
	}
}

func TestAWorkerThatReturnsEmptyGetsItsShareOfADeath(t *testing.T) {
	f := newFollowFleet(6, Config{})
	var all []*actor
	for range 15 {
		all = append(all, f.runOn("w0"))
	}
	for _, n := range f.nodeList {
		if n.CPUs = 8; n.Name != "w5" {
			n.cpu, n.memory = 4, n.Memory/2
		}
	}
	for _, a := range all {
		a.Spec.Interval, a.Spec.Sooner = spec.Never, false // So it has no follower.
		need := a.need()
		f.failovers.prefer(&need, a, a.at.node)
		to, err := f.place(need)
		if err != nil {
			t.Fatal(err)
		}
		to.incoming++
	}
	if got := f.nodes["w5"].incoming; got <= 3 || got > 7 {
		t.Errorf("the empty one of five workers gets %d of 15", got)
	}
}

func TestABusyActorLeavesASaturatedFollowerForTheLeastLoaded(t *testing.T) {
	f := newFollowFleet(12, Config{NearFollowers: true})
	a := f.runOn("w0")
	a.busy, a.Follower = true, "w3"
	for _, n := range f.nodeList {
		n.CPUs, n.Disk, n.DiskFree = 10, 1<<40, 1<<40
	}
	f.round(time.Second)
	for _, step := range []struct {
		w3, w6 float64
		w9Free int64
		want   string
	}{{8, 0, 1 << 40, "w3"}, {9, 5, 1 << 40, "w9"}, {9, 0, 1 << 39, "w6"}} {
		a.Follower, f.nodes["w3"].Load, f.nodes["w6"].Load, f.nodes["w9"].DiskFree = "w3", step.w3/10, step.w6/10, step.w9Free
		if got := f.lasting()["w0"].Followers[a.ID]; got != step.want {
			t.Errorf("with %+v, it is followed by %s", step, got)
		}
	}
}

func TestActorsMayMoveAndStopDuringARoundOfFollowers(t *testing.T) {
	f := newFollowFleet(6, Config{})
	var all []*actor
	for i := range 6000 {
		all = append(all, f.runOn(fmt.Sprint("w", i%6)))
		all[i].busy = i%2 == 0
	}
	pauses := 0
	lists := f.FollowersWithPauses(func() {
		f.locate(all[pauses], nil)
		for i, a := range all[100:] {
			f.locate(a, f.nodes[fmt.Sprint("w", (i+pauses)%6)].current)
		}
		pauses++
	}).Lists()
	followed := map[string]int{}
	for _, list := range lists {
		for _, id := range list.IDs {
			followed[id]++
		}
	}
	if missed := slices.IndexFunc(all[pauses:], func(a *actor) bool { return followed[a.ID] != 1 }); missed >= 0 || pauses < 4 {
		t.Errorf("after %d pauses, actor %d lacks exactly one follower", pauses, missed)
	}
}

func TestAFollowerThatIsLostDuringARoundCallsForAnother(t *testing.T) {
	f := newFollowFleet(3, Config{})
	hot := f.runOn("w0")
	for range 3000 { // The first pause then comes after the workers have been listed.
		f.runOn("w0")
	}
	hot.hot, hot.Follower = true, "w1"
	f.FollowersWithPauses(func() { f.nodes["w1"].Cordoned = true })
	if hot.Follower == "w1" && !f.FollowerLost() {
		t.Error("the hot actor waits for the next routine round")
	}
}

func TestABusyActorFailsOverToItsFollowerHoweverLoadedThatIs(t *testing.T) {
	for _, busy := range []bool{false, true} {
		f := newFollowFleet(3, Config{})
		a := f.runOn("w0")
		a.busy = busy
		follower := f.failovers.follower(a, a.at.node)
		follower.cpu = 3
		need := a.need()
		f.failovers.prefer(&need, a, a.at.node)
		if to, err := f.place(need); err != nil || (to == follower) != busy {
			t.Errorf("with busy=%v, it goes to its follower: %v, %v", busy, to == follower, err)
		}
	}
}

func TestABusyActorLeavesAFollowerThatCouldNotRunIt(t *testing.T) {
	const size = 1 << 30
	for lack, setRoom := range map[string]func(*node, int64){
		"memory": func(n *node, room int64) { n.MemoryFree = n.Memory/50 + room },
		"disk":   func(n *node, room int64) { n.Disk, n.DiskFree = 1<<40, 3*room },
	} {
		f := newFollowFleet(3, Config{})
		a := f.runOn("w0")
		a.busy, a.memory, a.disk, a.Follower = true, size, size, "w1"
		f.round(time.Second)
		for _, step := range []struct {
			w1, w2 int64
			silent bool
			want   string
		}{
			{size + 1, 2 * size, false, "w1"},
			{size / 2, size + 1, false, "w1"}, // The other only just fits.
			{size / 2, 2 * size, true, "w1"},
			{size / 2, 2 * size, false, "w2"},
			{2 * size, size + 1, false, "w2"},
		} {
			setRoom(f.nodes["w1"], step.w1)
			setRoom(f.nodes["w2"], step.w2)
			a.at.silent = step.silent
			if got := f.lasting()["w0"].Followers[a.ID]; got != step.want {
				t.Errorf("with %s of %+v, it is followed by %s", lack, step, got)
			}
		}
	}
}

func TestWorkersFollowThoseOfTheirOwnVersion(t *testing.T) {
	f := newFollowFleet(6, Config{NearFollowers: true})
	for _, n := range f.nodeList {
		n.Version = version.Oldest
		for i := range 10 {
			f.runOn(n.Name).hot = i == 0
		}
	}
	for upgraded := range 6 {
		f.nodes[fmt.Sprint("w", upgraded)].Version = version.Current
		lists, copies := f.round(time.Second), 0
		for owner, list := range lists {
			alone := upgraded == 0 && owner == "w0" || upgraded == 4 && owner == "w5"
			if copies += len(list.IDs); alone != (len(list.Followers) == 0) {
				t.Errorf("after w%d, %s sends the cuts of %d actors", upgraded, owner, len(list.Followers))
			}
			for _, follower := range list.Followers {
				if f.nodes[follower].Version != f.nodes[owner].Version {
					t.Errorf("after w%d, %s sends cuts to %s", upgraded, owner, follower)
				}
			}
		}
		if copies != 60 {
			t.Errorf("after w%d, %d of 60 actors have a copy", upgraded, copies)
		}
	}
}

func TestOnABilledStoreTheLastHolderCountsJustAfterACommit(t *testing.T) {
	for _, billed := range []bool{false, true} {
		f := newFollowFleet(3, Config{BilledStore: billed})
		a := f.runOn("w0")
		f.failovers.noteCutHolder(a, "w1")
		f.failovers.noteCutHolder(a, "")
		if counts := f.failovers.cutHolder(a) != nil; counts != billed {
			t.Errorf("with billed=%v, it counts: %v", billed, counts)
		}
	}
}

// BenchmarkARoundOfFollowers has the planned fleet on a cloud's S3. It reports for how long the scheduler is held, in all and at a stretch, and how long the rest takes.
func BenchmarkARoundOfFollowers(b *testing.B) {
	const workers, actors = 2000, 450000
	f := newFollowFleet(workers, Config{NearFollowers: true, BilledStore: true})
	for i := range actors {
		a, pace := f.runOn(fmt.Sprint("w", i%workers)), f.random.IntN(100)
		a.hot, a.busy = pace < 4, pace < 40
		a.CutHolder, a.failover.cut = fmt.Sprint("w", (i+3)%workers), cutHeld
	}
	f.Ready(f.now)
	var longest time.Duration
	rounds, writes := 0, 0
	for last := -1; last != 0; rounds++ {
		f.now += time.Minute
		began := time.Now()
		f.Followers()
		longest, last = max(longest, time.Since(began)), len(f.Ready(f.now).Writes)
		writes += last
	}
	var held, stretch, rest time.Duration
	for b.Loop() {
		began := time.Now()
		resumed := began
		followers := f.FollowersWithPauses(func() { stretch, resumed = max(stretch, time.Since(resumed)), time.Now() })
		held = time.Since(began)
		followers.Lists()
		rest = time.Since(began) - held
	}
	b.ReportMetric(float64(rounds), "first-rounds")
	b.ReportMetric(float64(writes), "first-writes")
	b.ReportMetric(longest.Seconds(), "first-held-s")
	b.ReportMetric(held.Seconds(), "held-s")
	b.ReportMetric(stretch.Seconds(), "stretch-s")
	b.ReportMetric(rest.Seconds(), "rest-s")
}
