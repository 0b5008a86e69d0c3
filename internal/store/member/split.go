package member

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file doubles a store's groups as it grows. The roster comes first, then each group's leader splits it, and releases
// the child's blobs once the child has its own. The roster then notes that all have done so.

// GroupOf returns the group that has a key, as far as this node knows.
func (v *View) GroupOf(key string) int { return v.Standing(catalog.GroupOf(key, v.Groups())) }

// Standing returns a group, or its parent if the node has heard of no replica of it yet.
func (v *View) Standing(group int) int {
	if parent, ok := v.Parent(group); ok && v.Seats(group).Since == 0 {
		return v.Standing(parent)
	}
	return group
}

// AwaitGroup waits a little for news of a group that a split has only just made.
func (v *View) AwaitGroup(ctx context.Context, group int) error {
	for began := time.Now(); ; {
		if r := v.roster.Load(); group < len(r.Placement) {
			if group < len(r.Placement)>>r.Splits || v.Seats(group).Since > 0 {
				return nil
			}
			v.Refresh(group)
		}
		if time.Since(began) > cutOffAfter || timers.Sleep(ctx, 20*time.Millisecond) != nil {
			return fmt.Errorf("%w: nothing is known of group %d yet", catalog.ErrUnavailable, group)
		}
	}
}

// Parent implements replicator.Store.
func (v *View) Parent(group int) (parent int, ok bool) { return v.roster.Load().Parent(group) }

// dueStep returns the command that brings a group closer to the number that a roster has, if it needs one.
func dueStep(r *roster.Roster, group int, last groups.Split) (_ catalog.Command, due bool) {
	span := catalog.Span{Group: group, Groups: cmp.Or(last.Groups, len(r.Placement)>>r.Splits)}
	if last.Lending {
		return catalog.Command{Op: catalog.Release, Span: span}, span.Groups <= len(r.Placement)
	}
	span.Groups *= 2
	return catalog.Command{Op: catalog.Split, Span: span}, span.Groups <= len(r.Placement)
}

// unsplit returns those of the node's groups that have a step to take, and whether each is lending. On a cramped node that lasts until the blobs are deleted.
func (v *View) unsplit(r *roster.Roster, own []int) map[int]bool {
	unsplit := map[int]bool{}
	for _, g := range own {
		last := v.local.Host.Report(g).Split
		if v.local.Ledger.Releasing(g) && v.cramped(v.local.Self.ID) {
			unsplit[g] = true
		} else if _, due := dueStep(r, g, last); due {
			unsplit[g] = last.Lending
		}
	}
	return unsplit
}

// Split takes the next step in each group that this node leads. It doubles the groups if the nodes have fewer than so many seats each.
func (reg *Registrar) Split(seats int) {
	r := reg.view.Roster()
	var steps sync.WaitGroup
	defer steps.Wait()
	for _, g := range reg.view.ownGroups(r) {
		mine := reg.local.Host.Report(g)
		c, due := dueStep(r, g, mine.Split)
		if !due || !mine.Leads() || mine.Closed {
			continue
		}
		child := c.Span.Child().Group
		c.Founded = reg.view.Seats(child).Since > 0                      // A recovery has taken this group back to before its split.
		commit := func() { _ = reg.catalog.Commit(reg.local.Ctx, g, c) } // Or at the next call.
		switch {
		case c.Op == catalog.Release:
			ready := func() bool { return reg.view.whole(r, child, 0) || reg.view.independent(r, child, mine.Seats) }
			if reg.view.Refresh(child); ready() && reg.view.survey(r.BlobHolders(child)) && ready() {
				steps.Go(commit)
			}
		case len(mine.Seats.Voters) < roster.Copies: // Its child could not do without any founder.
		case !slices.ContainsFunc(reg.view.concerned(r, g, mine.Seats), func(node roster.NodeID) bool { return reg.view.defers(r, node, g) }):
			steps.Go(commit)
		}
	}
	if reg.Steward() && reg.nextSplit(r, seats) != nil {
		reg.amendOrWarn(func(r *roster.Roster) *roster.Roster { return reg.nextSplit(r, seats) })
	}
}

// independent reports whether a child has, on each node of its parent's seats, all that the parent has there. Full nodes may lack other blobs.
func (v *View) independent(r *roster.Roster, child int, parent groups.Seats) bool {
	return !slices.ContainsFunc(v.concerned(r, child, parent), func(node roster.NodeID) bool {
		if node == v.local.Self.ID {
			return !v.local.Ledger.Independent(child)
		}
		return !slices.Contains(v.gossip.of(node).Independent, child)
	})
}

// cramped reports whether a node's groups should split one at a time. A child's blobs take twice their room until they are released.
func (v *View) cramped(node roster.NodeID) bool {
	f := v.FillOf(node)
	return f.Room() < float64(f.Used/2+f.Used-f.Apart)
}

// defers reports whether a group must wait for its turn on a node. The lowest goes first, so that leaders on different nodes agree.
func (v *View) defers(r *roster.Roster, node roster.NodeID, group int) bool {
	heard := v.gossip.of(node)
	if node == v.local.Self.ID {
		heard.Groups, heard.Unsplit = len(r.Placement), v.unsplit(r, v.ownGroups(r))
	}
	if !v.cramped(node) {
		return v.FillOf(node).Used == 0 && v.local.Mesh.Alive(node) // It has yet to tell.
	}
	for other, lending := range heard.Unsplit {
		if lending || other < group {
			return true
		}
	}
	return heard.Groups != len(r.Placement)
}

// nextSplit returns the roster that begins or ends a split, if either is due. None begins while a node is missed, as it would have to wait for that.
func (reg *Registrar) nextSplit(r *roster.Roster, seats int) *roster.Roster {
	if !r.Splitting {
		next := r.Doubled(seats)
		if next != nil && len(idsOf(r.Members, func(id roster.NodeID) bool { return !reg.view.sound(id) })) > 0 {
			return nil
		}
		return next
	}
	done := true
	for g := range len(r.Placement) / 2 {
		if !reg.view.hasSplit(r, g) {
			done = false
			reg.local.Mesh.Hasten(r.Holders(g)[0])
		}
	}
	if !done {
		return nil
	}
	return r.SplitDone()
}

// hasSplit reports whether any replica of a group has finished the split of a roster.
func (v *View) hasSplit(r *roster.Roster, group int) bool {
	return slices.ContainsFunc(v.holdings(group), func(h holding) bool {
		if node := roster.NodeOf(h.Replica); node != v.local.Self.ID {
			heard := v.gossip.of(node)
			_, due := heard.Unsplit[group]
			return !due && heard.Groups == len(r.Placement) && heard.Replicas[group].Replica != 0
		}
		_, due := dueStep(r, group, v.local.Host.Report(group).Split)
		return !due
	})
}
