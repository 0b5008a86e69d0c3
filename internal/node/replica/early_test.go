package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/gc"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// newPairWithACut returns a pair whose follower has a provisional cut.
func newPairWithACut(t *testing.T, dir string) *fedPair {
	p := newSpoolingPair(t, dir)
	p.follower.Scheduler = sched.New(sched.Config{Bandwidth: 1e8, Processors: 4, Policy: sched.EqualShares})
	p.follower.StoreHostFiles = func(context.Context, map[string]int64) error { return nil }
	p.deliver(1 << 20)
	return p
}

func (p *fedPair) earlyPacks() (count int) {
	for o, err := range p.reads.List(p.t.Context(), format.DataPrefix("a")) {
		p.check(err)
		if heads.IsEarly(o.Key) {
			count++
		}
	}
	return count
}

func TestATakeoverCommitsTheUploadThatBeganWithItsStandby(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p, successor := newPairWithACut(t, dir), heads.Owner{Node: "follower", Lease: "lease"}
		seen := p.owner.Head()
		standby, end := context.WithCancel(t.Context())
		p.follower.StoreEarly(standby, seen, successor.Node)
		synctest.Wait()
		packs := p.earlyPacks()
		claimed, err := p.follower.Repo.Heads.ClaimUnheard(t.Context(), seen, successor, false)
		p.check(err)
		stored, err := p.follower.StoreCut(t.Context(), claimed, p.follower.Provisional(seen).On(seen))
		p.check(err)
		end()
		time.Sleep(2 * gc.StrayTime)
		if !heads.IsEarly(stored.Manifest.Key) || packs == 0 || p.earlyPacks() != packs {
			t.Errorf("the cut is at %s, and %d of %d early packs are left", stored.Manifest.Key, p.earlyPacks(), packs)
		}
	})
}

func TestAFalseAlarmLeavesNoPacksAndStopsNoCuts(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := newPairWithACut(t, dir)
		standby, end := context.WithCancel(t.Context())
		p.follower.StoreEarly(standby, p.owner.Head(), "follower")
		synctest.Wait()
		packs := p.earlyPacks()
		end()
		p.deliver(1 << 20)
		time.Sleep(2 * gc.StrayTime)
		if packs == 0 || p.earlyPacks() > 0 || !p.follower.Wave.Calm() {
			t.Errorf("%d of %d early packs are left, and the wave is calm: %v", p.earlyPacks(), packs, p.follower.Wave.Calm())
		}
	})
}

func TestACopyIsFetchedOnSoonAfterAFalseAlarm(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := newPairWithACut(t, dir)
		if !p.follower.Provisional(p.owner.Head()).Exists() {
			t.Fatal("a standby finds no cut")
		}
		time.Sleep(2 * followSoonest) // Its first look comes meanwhile.
		p.deliver(1 << 20)
		time.Sleep(3 * followSoonest)
		if p.reads.packs.Load() == 0 || p.reads.heads.Load() == 0 {
			t.Error("the follower has fetched nothing of the actor's generation")
		}
	})
}
