package store

import (
	"path"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/replicator"
)

// often is a multiple of Raft's heartbeat, for which the process wakes anyway.
const often = 240 * time.Millisecond

// upkeep does the node's chores until it stops.
func (n *node) upkeep() {
	var wg sync.WaitGroup
	every := func(d time.Duration, chore func()) {
		wg.Go(func() {
			for ok := n.local.Ctx.Err() == nil; ok; ok = timers.Sleep(n.local.Ctx, timers.UntilBeat(d)) == nil {
				chore()
			}
		})
	}
	wg.Go(n.disk.KeepContacts)
	wg.Go(n.disk.KeepWitness)
	wg.Go(n.disk.OutgrowDoubt)
	wg.Go(func() { replicator.ScrubForever(n.local.Ctx, n.env.pace, n.local.Log, n.scrubMetadata) })
	wg.Go(n.endIfDamaged)
	wg.Go(n.awaitGlut)
	wg.Go(n.data.ReviewLosses)
	wg.Go(func() { n.budget.Reclaim(n.local.Ctx, n.local.DB, n.local.Log) })
	every(100*time.Millisecond, n.view.Bench)
	every(time.Second, n.view.StuckReporter())
	every(often, n.view.Steer)
	every(often, n.registrar.Keep)
	every(often, n.registrar.Dismiss)
	every(often, func() { n.registrar.Split(n.env.seats) })
	every(often, func() { n.data.MeasureRoom(n.neighbours.Accounts()) })
	every(2*time.Second, n.publishReserve)
	every(often, n.rebuild.CloseIfAsked)
	every(time.Second, n.data.Compact)
	every(5*time.Second, n.data.Shed)
	every(time.Second, n.disk.KeepAnchor)
	every(time.Second, n.dropAside)
	every(often, n.raiseVersion)
	every(time.Second, n.view.KeepAge)
	// Gossip spreads a roster unless its writer dies before it has heard that it was committed.
	every(5*time.Second, func() { _ = n.registrar.Refresh(n.local.Ctx) })
	every(2*time.Second, n.revocationReader(pki.RevokedWorkersKey))
	every(2*time.Second, n.revocationReader(pki.RevokedOthersKey))
	every(n.env.awayPoll(), n.registrar.MarkAway)
	every(n.env.pace.Audit, n.registrar.Rebalance)
	every(n.env.pace.Audit, n.data.SettleBlobs)
	every(time.Hour, n.data.ExpireUploads)
	wg.Wait()
	n.view.KeepAge()
}

// publishReserve tells the workers that share the node's disk what their largest volume must leave.
func (n *node) publishReserve() {
	reserve := blobdir.ReserveFor(n.view.FillOf(n.local.Self.ID).Used)
	_ = n.neighbours.Publish(room.StoreAccount(reserve)) // They then go by their own accounts.
}

func (n *node) dropAside() {
	if hasAside(n.env.fs, n.cfg.Dir) && n.status(n.local.Ctx).State == Ready {
		if err := n.env.fs.RemoveAll(path.Join(n.cfg.Dir, member.AsideDir)); err != nil {
			n.local.Log.Warn("cannot remove old metadata", "err", err)
		}
	}
}
