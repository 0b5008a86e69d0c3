package member

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// A Catalog reads and writes the store's keys, wherever their groups are.
type Catalog interface {
	Get(ctx context.Context, key string) (catalog.Object, error)
	Do(ctx context.Context, c catalog.Command) error
	Commit(ctx context.Context, group int, c catalog.Command) error
}

// A Registrar changes the roster, which is an object in the store. Every node has one. Goroutines may share it.
type Registrar struct {
	local     *Local
	view      *View
	catalog   Catalog
	awayAfter time.Duration
}

// NewRegistrar returns one that has a member's replicas rebuilt elsewhere once that has been silent for awayAfter.
func NewRegistrar(view *View, keys Catalog, awayAfter time.Duration) *Registrar {
	return &Registrar{local: view.local, view: view, catalog: keys, awayAfter: awayAfter}
}

// ServeRemove has a member hand over its replicas and leave.
func (reg *Registrar) ServeRemove(ctx context.Context, name string) (struct{}, error) {
	return struct{}{}, reg.Amend(ctx, func(r *roster.Roster) (*roster.Roster, error) {
		m, ok := r.ByName(name)
		if !ok {
			return nil, fmt.Errorf("the store has no member called %q", name)
		}
		m.Leaving = true
		return r.With(m)
	})
}

// Read adopts the committed roster, and returns it with the condition for replacing it.
// The roster is an object like any other; while there is none, the first one holds.
func (reg *Registrar) Read(ctx context.Context) (*roster.Roster, catalog.Condition, error) {
	o, err := reg.catalog.Get(ctx, catalog.RosterKey)
	if errors.Is(err, catalog.ErrNotFound) {
		return reg.view.Roster().First(), catalog.Condition{Absent: true}, nil
	}
	r := &roster.Roster{}
	if err == nil {
		err = record.Decode(o.Inline, r)
	}
	if err != nil {
		return nil, catalog.Condition{}, fmt.Errorf("read the roster: %w", err)
	}
	reg.view.adopt(r)
	return r, catalog.Condition{ETag: o.ETag}, nil
}

// Amend replaces the roster with what change makes of it, unless that is nil.
func (reg *Registrar) Amend(ctx context.Context, change func(*roster.Roster) (*roster.Roster, error)) error {
	for {
		r, cond, err := reg.Read(ctx)
		if err != nil {
			return err
		}
		if r, err = change(r); r == nil {
			return err
		}
		o := catalog.Object{ETag: strconv.FormatUint(r.Version, 10), Inline: record.Encode(r)}
		err = reg.catalog.Do(ctx, catalog.Command{Op: catalog.Put, Key: catalog.RosterKey, Condition: cond, Object: o})
		if err == nil {
			reg.view.adopt(r)
		}
		if !errors.Is(err, catalog.ErrPrecondition) {
			return err
		}
	}
}

// Keep makes the change of the roster that is due, if any: it enters this node, or forgets a member that has left.
func (reg *Registrar) Keep() {
	if reg.view.YieldIfReplaced() || reg.view.Stuck(reg.local.Self.ID) {
		return
	}
	next, err := reg.nextRoster(reg.view.Roster())
	if next != nil {
		err = reg.Amend(reg.local.Ctx, func(r *roster.Roster) (*roster.Roster, error) {
			next, err := reg.nextRoster(r)
			if old, ok := r.ByName(reg.local.Self.Name); next != nil && ok && next.Former[old.ID] == roster.Replaced {
				if err := reg.checkSpare(old.ID); err != nil {
					return nil, err
				}
			}
			return next, err
		})
	}
	if _, member := reg.view.Roster().ByID(reg.local.Self.ID); err != nil && !member {
		reg.view.Await(err)
	}
}

// nextRoster enters this node, or forgets a member that has finished leaving. If neither is due it returns nil.
func (reg *Registrar) nextRoster(r *roster.Roster) (*roster.Roster, error) {
	me := reg.view.Member()
	listed, ok := r.ByName(me.Name)
	switch {
	case r.Former[me.ID] != 0:
		return nil, nil
	case ok && listed.ID != me.ID && reg.local.Mesh.Alive(listed.ID):
		return nil, fmt.Errorf("the node at %s is called %s too", listed.Addr, me.Name)
	case listed.ID != me.ID || listed.Addr != me.Addr || listed.Zone != me.Zone || listed.Level != me.Level || listed.Away:
		me.Leaving = listed.Leaving && listed.ID == me.ID
		return r.With(me)
	}
	for _, m := range r.Members {
		if m.Leaving && !reg.view.seated(m.ID) {
			return r.Without(m.ID), nil
		}
	}
	return nil, nil
}

// checkSpare fails unless every group that may count on a silent disk has just committed without it. A disk that is
// replaced gives up its metadata when it returns, and an empty directory may only mean that its volume was not mounted.
func (reg *Registrar) checkSpare(disk roster.NodeID) error {
	var checks errgroup.Group
	for g := range reg.view.Groups() {
		if !reg.view.seatedIn(g, disk) {
			continue
		}
		checks.Go(func() error {
			if reg.catalog.Commit(reg.local.Ctx, g, catalog.Command{Op: catalog.Fence}) != nil {
				return errors.New("some groups cannot do without this node's earlier disk: " +
					"bring back that disk or their other nodes, or else run 'stet node recover'")
			}
			return nil
		})
	}
	return checks.Wait()
}

// MarkAway has a long silent or stuck member's replicas rebuilt elsewhere, if there are nodes to spare.
func (reg *Registrar) MarkAway() {
	for _, m := range reg.view.Roster().Members {
		if m.Away || max(reg.local.Mesh.Silent(m.ID), reg.view.Stall(m.ID)) < reg.awayAfter {
			continue
		}
		err := reg.Amend(reg.local.Ctx, func(r *roster.Roster) (*roster.Roster, error) {
			now, ok := r.ByID(m.ID)
			if !ok || now.Away || reg.local.Mesh.Alive(m.ID) && !reg.view.Stuck(m.ID) {
				return nil, nil
			}
			now.Away = true
			return r.With(now)
		})
		if err != nil && reg.local.Ctx.Err() == nil {
			reg.local.Log.Warn("a member is long silent or stuck, and its replicas cannot move", "member", m.Name, "err", err)
		}
	}
}
