package sched

import (
	"slices"
	"testing"
	"time"
)

// A bench is a plan of eight processors whose budget commits nothing, on a clock that only the test moves.
type bench struct {
	*testing.T
	plan *Plan
	now  time.Time
	link Uplink
}

func newBench(t *testing.T) *bench {
	return &bench{T: t, plan: NewPlan(epoch, Config{Bandwidth: 1, Processors: 8, Policy: EqualShares}), now: epoch, link: Uplink{Window: widest}}
}

// rewriter adds a followed actor whose last two cuts had so many bytes, and lets a moment pass. So the later of two is the younger.
func (b *bench) rewriter(bytes uint64) *Actor {
	a := b.plan.Join(b.now, Terms{Interval: 5 * time.Second, Sooner: true, Followed: true})
	b.plan.End(b.now, a, Outcome{Committed: true})
	b.spooled(a, bytes)
	b.spooled(a, bytes)
	b.now = b.now.Add(time.Millisecond)
	return a
}

func (b *bench) spooled(a *Actor, bytes uint64) {
	b.plan.End(b.now, a, Outcome{Provisional: true, Ahead: true, Stored: bytes, Backlog: bytes})
}

// granted lets time pass, and returns the actors that get a kind of job.
func (b *bench) granted(after time.Duration, kind Kind) (actors []*Actor) {
	b.now = b.now.Add(after)
	jobs, _ := b.plan.Step(b.now, b.link)
	for _, job := range jobs {
		if job.Kind == kind {
			actors = append(actors, job.Actor)
		}
	}
	return actors
}

// expect lets time pass, and checks whose cuts are admitted.
func (b *bench) expect(after time.Duration, want ...*Actor) {
	b.Helper()
	numbers := func(actors []*Actor) (n []int) {
		for _, a := range actors {
			n = append(n, slices.Index(b.plan.actors, a))
		}
		return slices.Sorted(slices.Values(n))
	}
	if got := b.granted(after, Cut); !slices.Equal(numbers(got), numbers(want)) {
		b.Fatalf("after %v the cuts of %v are admitted, want %v", b.now.Sub(epoch), numbers(got), numbers(want))
	}
}

func (b *bench) capture(a *Actor, bytes uint64) {
	b.plan.Begin(a, 0)
	b.plan.Captured(b.now, a, bytes)
}

func TestHeavyCutsAreEncodedOneByOneAndTheOldestFirst(t *testing.T) {
	b := newBench(t)
	hot := []*Actor{b.rewriter(300e6), b.rewriter(200e6), b.rewriter(400e6)}
	b.now = b.now.Add(followerAim)
	for _, a := range slices.Concat(hot, hot) {
		b.expect(0, a)
		b.capture(a, 300e6)
		b.expect(2 * time.Second)
		b.spooled(a, 300e6)
	}
}

func TestALightOrFarSmallerCutWaitsForNoHeavyOne(t *testing.T) {
	b := newBench(t)
	first, _ := b.rewriter(900e6), b.rewriter(900e6)
	middling, light := b.rewriter(100e6), b.rewriter(burstSize)
	b.expect(5*time.Second, first, middling, light)
	b.capture(first, 900e6)
	b.now = b.now.Add(time.Second)
	b.capture(middling, 100e6)
	b.now = b.now.Add(2 * time.Second)
	b.capture(light, burstSize)
	if !light.CutDue().Before(middling.CutDue()) || !middling.CutDue().Before(first.CutDue()) {
		t.Errorf("their frames are due at %v, %v and %v", light.CutDue(), middling.CutDue(), first.CutDue())
	}
}

func TestCutsOfOtherSizesStarveNoHeavyOne(t *testing.T) {
	b := newBench(t)
	smaller, waits, _ := b.rewriter(30e6), b.rewriter(100e6), b.rewriter(300e6)
	b.expect(followerAim, smaller)
	b.plan.Leave(smaller)
	b.expect(0, waits)
}

func TestACutThatStallsLosesItsTurn(t *testing.T) {
	b := newBench(t)
	flushes, spools, third := b.rewriter(300e6), b.rewriter(300e6), b.rewriter(300e6)
	b.expect(followerAim, flushes)
	b.plan.Begin(flushes, 0)
	b.expect(aim, spools)
	b.capture(spools, 300e6)
	b.expect(longestEncoding - time.Millisecond)
	b.expect(time.Millisecond, third)
}

func TestCapturesThatLastDoNotPileUp(t *testing.T) {
	b := newBench(t)
	first, second, third := b.rewriter(300e6), b.rewriter(300e6), b.rewriter(300e6)
	b.expect(followerAim, first)
	b.expect(aim, second)
	b.expect(longestEncoding - aim - time.Millisecond)
	b.expect(time.Millisecond, third)
}

func TestFirstSavesTakeTurnsAndTheCutsAfterThemDoNot(t *testing.T) {
	b := newBench(t)
	b.link.Full = true // So all go to their followers.
	terms := Terms{Interval: 5 * time.Second, Sooner: true, Followed: true}
	first, second := b.plan.Join(b.now, terms), b.plan.Join(b.now, terms)
	b.expect(followerAim, first, second)
	if b.plan.Begin(first, 500e6) || b.plan.Begin(second, 500e6) {
		t.Fatal("a cut that was taken for a light one begins")
	}
	b.expect(0, first)
	b.capture(first, 500e6)
	b.expect(followerAim)
	b.plan.End(b.now, first, Outcome{Provisional: true, Ahead: true, Stored: 500e6, Grown: 500e6, Growth: 500e6})
	b.expect(0, first, second)
}

func TestARequestOrAMoveWaitsForNoTurnAndKeepsNone(t *testing.T) {
	b := newBench(t)
	moves, routine, asks := b.rewriter(300e6), b.rewriter(300e6), b.rewriter(300e6)
	b.plan.Hurry(b.now, moves)
	b.plan.Captured(b.now, moves, 300e6)
	b.expect(followerAim, routine)
	b.capture(routine, 300e6)
	b.plan.Ask(asks)
	b.expect(0, asks)
}

// deliver spools a cut that has been admitted, and begins to send it.
func (b *bench) deliver(a *Actor, bytes uint64) {
	b.capture(a, bytes)
	b.plan.Delivering(b.now, a)
	b.spooled(a, bytes)
}

func TestACutThatWaitsForTheLinkKeepsItsTurnUntilLittleIsLeft(t *testing.T) {
	b := newBench(t)
	first, second := b.rewriter(400e6), b.rewriter(400e6)
	b.expect(followerAim, first)
	b.deliver(first, 400e6)
	second.copying = 600 * time.Millisecond
	for range 7 {
		b.expect(0)
		b.now = b.now.Add(500 * time.Millisecond)
		b.plan.Sent(b.now, first, 50e6)
	}
	b.expect(0, second)
}

func TestAFollowerLagsByItsPaceAndNotByTheSizeOfTheCut(t *testing.T) {
	for rate, lags := range map[uint64]bool{100e6: false, 10e6: true} {
		b := newBench(t)
		a, next := b.rewriter(400e6), b.rewriter(400e6)
		b.expect(followerAim, a)
		b.deliver(a, 1e9)
		for range 6 {
			b.now = b.now.Add(time.Second)
			b.plan.Sent(b.now, a, rate)
		}
		if a.Lags(b.now) != lags || b.plan.LinkWanted(b.now) == lags {
			t.Errorf("at %d bytes a second it lags: %t, and commits yield: %t", rate, a.Lags(b.now), b.plan.LinkWanted(b.now))
		}
		if !a.Lags(b.now.Add(2 * followerAim)) {
			t.Errorf("after %d bytes a second, it does not lag when it stalls", rate)
		}
		if lags {
			b.expect(0, next)
		}
	}
}

func TestAHotActorTakesTurnsBeforeItsFirstCommit(t *testing.T) {
	b := newBench(t)
	first, second := b.rewriter(0), b.rewriter(0)
	for _, a := range []*Actor{first, second, first, second} { // Each cut is all growth to a store that has none of it.
		b.plan.End(b.now, a, Outcome{Provisional: true, Ahead: true, Stored: 300e6, Grown: 300e6, Growth: 300e6})
		a.declined = true
	}
	b.expect(followerAim, first)
}

func TestAFirstSavesCommitGivesWayToOtherFirstSavesButNotToAHotActor(t *testing.T) {
	b := newBench(t)
	hot, commits, fills := b.rewriter(300e6), b.rewriter(0), b.rewriter(0)
	b.plan.Delivering(b.now, hot)
	if !b.plan.LinkWanted(b.now) {
		t.Error("routine commits do not give way to a hot actor")
	}
	filled := Outcome{Provisional: true, Ahead: true, Stored: 300e6, Grown: 300e6, Growth: 300e6}
	b.plan.End(b.now, fills, filled)
	filled.Committing = true
	b.plan.End(b.now, commits, filled)
	if b.plan.LinkWanted(b.now) {
		t.Error("it gives way to a hot actor")
	}
	b.plan.Delivering(b.now, fills)
	if !b.plan.LinkWanted(b.now) {
		t.Error("it does not give way to a first save that is nowhere else")
	}
}

func TestAFollowerDoesNotLagForTheOwnersOtherDeliveries(t *testing.T) {
	b := newBench(t)
	all := []*Actor{b.rewriter(400e6), b.rewriter(400e6), b.rewriter(400e6)}
	for _, a := range all {
		b.plan.Delivering(b.now, a)
	}
	for range 20 {
		b.now = b.now.Add(time.Second)
		for _, a := range all {
			b.plan.Sent(b.now, a, 20e6)
		}
	}
	if all[0].Lags(b.now) {
		t.Error("it lags")
	}
}
