package groups

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file founds the child of a group that has split. The child begins with the seats that its parent had at that entry.

// eagerTicks is for how long the child of a leader asks for votes at every tick, while the other nodes found theirs.
const eagerTicks = 2 * electionTicks

// A Split is a group's last.
type Split struct {
	// Groups is among how many the group has had its keys since.
	Groups int
	// Lending says that the group still keeps the first state of its child, which has these seats.
	Lending bool
	Seats   Seats
}

// split applies a [catalog.Split] or a [catalog.Release]. One that comes again, or out of turn, does nothing.
func (p *Position) split(txn *catalog.Txn, c *catalog.Command) {
	switch last := p.Split; {
	case c.Op == catalog.Release && last.Lending && c.Span.Groups == last.Groups:
		txn.Release()
		p.Split = Split{Groups: last.Groups}
	case c.Op == catalog.Split && !last.Lending && c.Span.Groups > last.Groups:
		txn.Split(c.Span)
		if p.Split = (Split{Groups: c.Span.Groups, Lending: true}); !c.Founded {
			p.Split.Seats = p.Seats
		}
	}
}

// Grow raises the number of groups. The node must have saved a roster that has them: it makes no promise in a group that a crash could make it overlook.
func (h *Host) Grow(groups int) {
	h.count.Store(int64(groups))
	h.splits.push(struct{}{})
}

func (h *Host) has(group int) bool { return group >= 0 && int64(group) < h.count.Load() }

func (h *Host) foundChildren() {
	for ok := true; ok; ok = h.splits.take(h.ctx) != nil {
		for _, g := range h.Groups() {
			if err := h.foundChild(g); err != nil && !errors.Is(err, catalog.ErrUnavailable) {
				h.cfg.Fail(fmt.Errorf("split group %d: %w", g, err))
			}
		}
	}
}

// foundChild gives the node its first replica of a group's child, unless it has or has had one.
func (h *Host) foundChild(group int) error {
	parent := h.Report(group)
	child := group + parent.Split.Groups/2
	if !slices.Contains(parent.Split.Seats.All(), parent.Replica) || !h.has(child) || h.Replica(child) >= parent.Replica {
		return nil
	}
	if h.Replica(child) != 0 && h.eraseEmpty(h.ctx, child, parent.Replica) != nil { // It is left of a child that a recovery has undone.
		return catalog.ErrUnavailable
	}
	return h.found(group, parent, parent.Replica, Position{Seats: parent.Split.Seats})
}

// Refound founds a group's child anew, closed and on this node alone, in place of an empty replica.
// The caller must know that no replica of the child has a state, and that its first seats can never again form a quorum.
func (h *Host) Refound(ctx context.Context, group int) error {
	parent := h.Report(group)
	child := group + parent.Split.Groups/2
	if !parent.Split.Lending {
		return fmt.Errorf("group %d keeps nothing for a child", group)
	}
	if err := h.eraseEmpty(ctx, child, math.MaxUint64); err != nil {
		return err
	}
	h.mu.Lock()
	serial := max(h.floors[child], parent.Seats.Serial) + serialGap
	h.mu.Unlock()
	id := roster.ReplicaID(h.cfg.Node, serial)
	return h.found(group, parent, id, Position{Seats: Seats{Voters: []uint64{id}, Serial: serial}, Closed: true})
}

// eraseEmpty destroys the local replica of a group if it has no state, and an ID below the given one. It waits for the disk.
func (h *Host) eraseEmpty(ctx context.Context, group int, below uint64) error {
	h.mu.Lock()
	if r := h.replicas[group].Load(); r != nil && r.id < below && h.Report(group).Index == 0 {
		h.destroyLocked(r)
	}
	h.mu.Unlock()
	erased := make(chan struct{})
	h.writes.push(write{replica: &replica{group: group}, done: erased})
	return chans.Await(ctx, erased)
}

// found makes a replica of a group's child from what the group keeps for it.
func (h *Host) found(group int, parent Report, id uint64, at Position) error {
	child := group + parent.Split.Groups/2
	at.Split = Split{Groups: parent.Split.Groups}
	batch := h.cfg.DB.NewBatch()
	defer batch.Close()
	err := h.View(group, func(v catalog.View) error {
		var now Position
		if _, err := record.Load(v.Reader, v.Space.Position(), &now); err != nil {
			return err
		} else if !now.Split.Lending || now.Split.Groups != parent.Split.Groups {
			return catalog.ErrUnavailable // The child is whole elsewhere, and its leader sends what is needed.
		}
		return v.CopyChild(batch, catalog.SpaceOf(child))
	})
	if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.Replica(child) != 0 || roster.SerialOf(id) < h.floors[child] {
		return nil
	}
	first, err := stageFirst(batch, child, id, at)
	if err == nil {
		err = h.cfg.Stamp.Commit(batch)
	}
	if err != nil {
		return err
	}
	r, err := h.add(child, first)
	if h.cfg.Observer.Reset(child); err == nil && parent.Leads() {
		r.do(func() { r.eager = eagerTicks })
	}
	return err
}

// Claim gives the node an empty replica under an ID that a group counts on, if it has none. That one can have a bar, and is never founded anew.
func (h *Host) Claim(group int, id uint64) {
	if h.has(group) && h.Replica(group) == 0 {
		h.create(group, id)
	}
}
