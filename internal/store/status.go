package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/mend"
	"github.com/stet-run/stet/internal/store/roster"
)

func (n *node) serveStatus(ctx context.Context, _ struct{}) (Status, error) {
	return n.status(ctx), nil
}

// status asks the groups' leaders, so that a node that is behind never calls itself ready.
func (n *node) status(ctx context.Context) Status {
	s := Status{Name: n.cfg.Name, Zone: n.cfg.Zone, State: Joining, Reason: n.view.Waiting(), Issued: n.cfg.Identity.Issued().Unix()}
	if r := n.view.Roster(); r != nil {
		s.Lowest = uint32(max(r.Lowest(), r.Format()))
	}
	if !n.view.Serving() {
		return s
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var err error
	if stall := n.view.Stall(n.local.Self.ID); stall >= member.StuckAfter {
		err = fmt.Errorf("its disk has been full or stuck for %v", stall.Round(time.Second))
	} else if n.damaged.Load() {
		err = mend.ErrDamaged
	} else if err = cmp.Or(n.disk.CheckBars(), n.checkHistories()); err == nil {
		err = n.registrar.Refresh(ctx)
	}
	r := n.view.Roster()
	s.Members = map[string]string{}
	for _, m := range r.Members {
		s.Members[m.Name] = m.Addr
	}
	if count := len(slices.DeleteFunc(slices.Collect(maps.Values(r.Overflows)), func(o roster.Overflow) bool { return o.Arbiter != s.Name })); count > 0 {
		s.Warning = fmt.Sprintf("its zone lacks room, so the data of %d groups lies in only two zones: add nodes to it, or bring them back", count)
	} else if count := n.shards.Stranded(); count > 0 {
		s.Warning = fmt.Sprintf("shards of %d objects have no node in their zone, so those outlive fewer failures: add nodes, or bring them back", count)
	}
	me, member := r.ByID(n.local.Self.ID)
	switch {
	case r.Former[n.local.Self.ID] == roster.Removed:
		s.State, s.Reason = Left, ""
	case !member || me.Away:
	case me.Leaving:
		s.State, s.Reason = Leaving, ""
	default:
		if err == nil {
			err = n.checkGroups(ctx, r)
		}
		if err == nil {
			err = n.shards.Check()
			s.Splitting = err != nil && r.Splitting
		}
		if s.State, s.Reason = Ready, ""; err != nil {
			s.State, s.Reason = CatchingUp, err.Error()
		}
	}
	return s
}

func (n *node) checkHistories() error {
	for _, g := range n.local.Host.Groups() {
		if n.local.Host.Diverged(g) {
			return fmt.Errorf("group %d has two histories, since an old disk was trusted: "+
				"start either this node or the group's others on empty directories, and run 'stet node recover'", g)
		}
	}
	return nil
}

func (n *node) checkGroups(ctx context.Context, r *roster.Roster) error {
	var checks errgroup.Group
	for g := range r.Placement {
		if n.view.Standing(g) != g {
			continue
		}
		if _, err := n.view.Candidates(g); err != nil {
			checks.Go(func() error { return err })
		} else if slices.Contains(append(r.Holders(g), r.BlobHolders(g)...), n.local.Self.ID) {
			checks.Go(func() error {
				if err := n.checkGroup(ctx, r, g); err != nil {
					return fmt.Errorf("group %d: %w", g, err)
				}
				return nil
			})
		}
	}
	if err := checks.Wait(); err != nil || !n.disk.Doubted() {
		return err
	}
	return errors.New("its disk has yet to catch up")
}

func (n *node) checkGroup(ctx context.Context, r *roster.Roster, group int) error {
	arbiter, host := r.OverflowOf(group)
	if mine := n.local.Host.Report(group); host != n.local.Self.ID && !slices.Contains(mine.Seats.Voters, mine.Replica) {
		return errors.New("no vote yet")
	}
	if n.local.Host.Read(ctx, group, func(catalog.View) error { return nil }) != nil {
		return errors.New("behind its leader, or without one")
	}
	// While the replica that this one relieves still counts, the group cannot lose another node.
	mine := n.local.Host.Report(group)
	if mine.Closed {
		return catalog.ErrClosed
	}
	if roster.SerialOf(mine.Replica) == mine.Seats.Serial && len(mine.Seats.Voters) > roster.Copies {
		return errors.New("still taking over")
	}
	switch missing, audited := n.local.Ledger.Missing(group); {
	case arbiter == n.local.Self.ID:
	case !audited:
		return errors.New("data not checked yet")
	case missing > 0:
		return fmt.Errorf("%d blobs missing", missing)
	}
	return nil
}

// serveScrub reads the metadata first, as that names the blobs. If it is damaged, they wait for the next scrub.
func (n *node) serveScrub(ctx context.Context, _ struct{}) (int, error) {
	unlimited := rate.NewLimiter(rate.Inf, 0)
	if damaged, err := n.scrubMetadata(ctx, unlimited); damaged > 0 || err != nil {
		return damaged, err
	}
	copies, err := n.keeper.Scrub(ctx, unlimited)
	if err != nil {
		return copies, err
	}
	coded, err := n.shards.Scrub(ctx, unlimited)
	return copies + coded, err
}
