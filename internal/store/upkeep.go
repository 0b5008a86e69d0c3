package store

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// uploadLife is how long a multipart upload may stay open.
const uploadLife = 7 * 24 * time.Hour

// upkeep does the node's chores until it stops.
func (n *node) upkeep() {
	var wg sync.WaitGroup
	every := func(d time.Duration, chore func()) {
		wg.Go(func() {
			for ok := n.ctx.Err() == nil; ok; ok = timers.Sleep(n.ctx, d) == nil {
				chore()
			}
		})
	}
	wg.Go(n.keepCompany)
	wg.Go(n.keepWitness)
	wg.Go(n.outgrowDoubt)
	every(100*time.Millisecond, n.bench)
	every(time.Second, n.stuckReporter())
	every(250*time.Millisecond, n.steer)
	every(250*time.Millisecond, n.keepMembership)
	every(250*time.Millisecond, n.measureRoom)
	every(time.Second, n.compact)
	every(time.Second, n.anchor.keep)
	every(time.Second, n.dropAside)
	// Gossip spreads a roster unless its writer dies before it has heard that it was committed.
	every(5*time.Second, func() { _, _, _ = n.readRoster(n.ctx) })
	every(2*time.Second, n.revocationReader(pki.RevokedWorkersKey))
	every(2*time.Second, n.revocationReader(pki.RevokedOthersKey))
	every(n.env.awayAfter/4, n.markAway)
	every(n.env.pace.Audit, n.settleBlobs)
	every(time.Hour, n.expireUploads)
	wg.Wait()
}

// settleBlobs sends an empty command to each group that has gone quiet after an upload. Without
// it, a slow copy that lands after its object was deleted would wait as a doubtful orphan.
func (n *node) settleBlobs() {
	for g := range n.roster.Load().Placement {
		if n.tickets.news(g) {
			ctx, cancel := context.WithTimeout(n.ctx, n.env.pace.Audit)
			_ = n.Commit(ctx, g, catalog.Command{Op: catalog.Fence}) // An old orphan is fenced in any case.
			cancel()
		}
	}
}

func (n *node) steer() {
	r := n.roster.Load()
	for g := range r.Placement {
		all := n.holdings(g)
		// Until a second replica knows that this one was removed, an election may still need it.
		if len(all) > 1 {
			n.host.Learn(g, all[1].Seats)
		}
		n.host.Steer(g, r, survey{n, all})
	}
}

// keepWitness saves the sightings each second, and at once if a peer's messages wait for that.
func (n *node) keepWitness() {
	for n.ctx.Err() == nil {
		n.saveWitness()
		select {
		case <-n.ctx.Done():
		case <-n.witness.Wanted():
		case <-time.After(time.Second):
		}
	}
}

func (n *node) saveWitness() {
	err := n.witness.Save(func(seen map[roster.NodeID]peer.Sighting) error {
		return n.db.Set(witnessKey, record.Encode(seen), pebble.Sync)
	})
	if err != nil {
		n.fail(err)
	}
}

func (n *node) dropAside() {
	if hasAside(n.env.fs, n.cfg.Dir) && n.status(n.ctx).State == Ready {
		if err := n.env.fs.RemoveAll(path.Join(n.cfg.Dir, asideDir)); err != nil {
			n.cfg.Log.Warn("cannot remove old metadata", "err", err)
		}
	}
}

// readRoster adopts the committed roster, and returns it with the condition for replacing it.
// The roster is an object like any other; while there is none, the first one holds.
func (n *node) readRoster(ctx context.Context) (*roster.Roster, catalog.Condition, error) {
	o, err := n.Get(ctx, catalog.RosterKey)
	if errors.Is(err, catalog.ErrNotFound) {
		return n.roster.Load().First(), catalog.Condition{Absent: true}, nil
	}
	r := &roster.Roster{}
	if err == nil {
		err = record.Decode(o.Inline, r)
	}
	if err != nil {
		return nil, catalog.Condition{}, fmt.Errorf("read the roster: %w", err)
	}
	n.adopt(r)
	return r, catalog.Condition{ETag: o.ETag}, nil
}

// amend replaces the roster with what change makes of it, unless that is nil.
func (n *node) amend(ctx context.Context, change func(*roster.Roster) (*roster.Roster, error)) error {
	for {
		r, cond, err := n.readRoster(ctx)
		if err != nil {
			return err
		}
		if r, err = change(r); r == nil {
			return err
		}
		o := catalog.Object{ETag: strconv.FormatUint(r.Version, 10), Inline: record.Encode(r)}
		err = n.Do(ctx, catalog.Command{Op: catalog.Put, Key: catalog.RosterKey, Condition: cond, Object: o})
		if err == nil {
			n.adopt(r)
		}
		if !errors.Is(err, catalog.ErrPrecondition) {
			return err
		}
	}
}

// yieldIfReplaced ends the node's life if another disk has taken its name.
func (n *node) yieldIfReplaced() bool {
	replaced := n.roster.Load().Former[n.me.ID] == roster.Replaced
	if replaced {
		n.fail(fmt.Errorf("%w: another has taken its place", errOutdated))
	}
	return replaced
}

func (n *node) keepMembership() {
	if n.yieldIfReplaced() || n.Stuck(n.me.ID) {
		return
	}
	next, err := n.nextRoster(n.roster.Load())
	if next != nil {
		err = n.amend(n.ctx, func(r *roster.Roster) (*roster.Roster, error) {
			next, err := n.nextRoster(r)
			if old, ok := r.ByName(n.cfg.Name); next != nil && ok && next.Former[old.ID] == roster.Replaced {
				if err := n.checkSpare(old.ID); err != nil {
					return nil, err
				}
			}
			return next, err
		})
	}
	if _, member := n.roster.Load().ByID(n.me.ID); err != nil && !member {
		n.await(err)
	}
}

// nextRoster enters this node, or forgets a member that has finished leaving. If neither is due it returns nil.
func (n *node) nextRoster(r *roster.Roster) (*roster.Roster, error) {
	me := n.member()
	listed, ok := r.ByName(me.Name)
	switch {
	case r.Former[me.ID] != 0:
		return nil, nil
	case ok && listed.ID != me.ID && n.mesh.Alive(listed.ID):
		return nil, fmt.Errorf("the node at %s is called %s too", listed.Addr, me.Name)
	case listed.ID != me.ID || listed.Addr != me.Addr || listed.Zone != me.Zone || listed.Level != me.Level || listed.Away:
		me.Leaving = listed.Leaving && listed.ID == me.ID
		return r.With(me)
	}
	for _, m := range r.Members {
		if m.Leaving && !n.seated(m.ID) {
			return r.Without(m.ID), nil
		}
	}
	return nil, nil
}

// checkSpare fails unless every group that may count on a silent disk has just committed without it. A disk that is
// replaced gives up its metadata when it returns, and an empty directory may only mean that its volume was not mounted.
func (n *node) checkSpare(disk roster.NodeID) error {
	var checks errgroup.Group
	for g := range n.groups() {
		if !n.seatedIn(g, disk) {
			continue
		}
		checks.Go(func() error {
			if n.Commit(n.ctx, g, catalog.Command{Op: catalog.Fence}) != nil {
				return errors.New("some groups cannot do without this node's earlier disk: " +
					"bring back that disk or their other nodes, or else run 'stet node recover'")
			}
			return nil
		})
	}
	return checks.Wait()
}

// seated reports whether any group may still count on a node.
func (n *node) seated(node roster.NodeID) bool {
	for g := range n.groups() {
		if n.seatedIn(g, node) {
			return true
		}
	}
	return false
}

func (n *node) seatedIn(group int, node roster.NodeID) bool {
	replicas := slices.Concat(n.seatsKnownTo(1, group).All(), n.seatsKnownTo(2, group).All())
	return len(n.holdings(group)) < 2 || slices.ContainsFunc(replicas, func(id uint64) bool { return roster.NodeOf(id) == node })
}

// markAway has a long silent or stuck member's replicas rebuilt elsewhere, if there are nodes to spare.
func (n *node) markAway() {
	for _, m := range n.roster.Load().Members {
		if m.Away || max(n.mesh.Silent(m.ID), n.stall(m.ID)) < n.env.awayAfter {
			continue
		}
		err := n.amend(n.ctx, func(r *roster.Roster) (*roster.Roster, error) {
			now, ok := r.ByID(m.ID)
			if !ok || now.Away || n.mesh.Alive(m.ID) && !n.Stuck(m.ID) {
				return nil, nil
			}
			now.Away = true
			return r.With(now)
		})
		if err != nil && n.ctx.Err() == nil {
			n.cfg.Log.Warn("a member is long silent or stuck, and its replicas cannot move", "member", m.Name, "err", err)
		}
	}
}

func (n *node) expireUploads() {
	for g := range n.groups() {
		if r := n.host.Report(g); r.Replica == 0 || r.Leader != r.Replica {
			continue
		}
		a, err := n.ask(n.ctx, question{Group: g, Query: &catalog.Query{Prefix: catalog.UploadPrefix, Limit: 100_000}})
		for _, e := range a.Page.Entries {
			if time.Since(time.UnixMilli(e.Modified)) > uploadLife {
				err = errors.Join(err, n.Commit(n.ctx, g, catalog.Command{Op: catalog.Abort, Upload: e.Key}))
			}
		}
		if err != nil && n.ctx.Err() == nil {
			n.cfg.Log.Warn("cannot expire old uploads", "group", g, "err", err)
		}
	}
}
