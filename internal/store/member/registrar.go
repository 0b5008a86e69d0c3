package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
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
	// Tag returns the ETag of an object without its bytes, or "" if there is none.
	Tag(ctx context.Context, key string) (string, error)
	Do(ctx context.Context, c catalog.Command) error
	Commit(ctx context.Context, group int, c catalog.Command) error
	// HoldsShards reports whether any stripe may still count on the member with that name.
	HoldsShards(ctx context.Context, name string) bool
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

// ServeRemove has a member hand over its replicas and leave, unless the others lack the room.
func (reg *Registrar) ServeRemove(ctx context.Context, name string) (struct{}, error) {
	return struct{}{}, reg.Amend(ctx, func(r *roster.Roster) (*roster.Roster, error) {
		m, ok := r.ByName(name)
		if !ok {
			return nil, fmt.Errorf("the store has no member called %q", name)
		}
		moves := !m.Leaving && !m.Away
		m.Leaving = true
		next, err := r.With(m)
		if err != nil || !moves {
			return next, err
		}
		if err := reg.view.checkRoomWithout(next, m); err != nil {
			return nil, err
		}
		return next, nil
	})
}

// checkRoomWithout fails if the members that hold groups in next, by what they have last told, cannot hold the leaver's copies too.
// They would fill up trying, and then take no checkpoint.
func (v *View) checkRoomWithout(next *roster.Roster, leaver roster.Member) error {
	const mib = 1 << 20
	moving := func(f Fill) int64 { return max(0, f.Used-f.Apart) }
	copies := moving(v.FillOf(leaver.ID))
	var sizes []int64
	for _, m := range next.Members {
		if m.Leaving || m.Away {
			continue
		}
		f := v.FillOf(m.ID)
		if f.Used == 0 {
			return nil // It has not told its room.
		}
		copies += moving(f)
		sizes = append(sizes, moving(f)+max(0, f.Free))
	}
	each := copies / roster.Copies
	lacking := each * roster.Copies
	for _, size := range sizes {
		lacking -= min(size, each) // No node holds two copies of a group.
	}
	if lacking > 0 {
		return fmt.Errorf("the other store nodes lack %d MiB for the copies of %s: add a node or remove data first", (lacking+mib-1)/mib, leaver.Name)
	}
	return nil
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

// Refresh adopts the committed roster. It costs little if the node has that already.
func (reg *Registrar) Refresh(ctx context.Context) error {
	tag, err := reg.catalog.Tag(ctx, catalog.RosterKey)
	if err != nil {
		return fmt.Errorf("read the roster: %w", err)
	}
	if tag != "" && tag != tagOf(reg.view.Roster()) {
		_, _, err = reg.Read(ctx)
	}
	return err
}

func tagOf(r *roster.Roster) string { return strconv.FormatUint(r.Version, 10) }

// Amend replaces the roster with what change makes of it, unless that is nil.
func (reg *Registrar) Amend(ctx context.Context, change func(*roster.Roster) (*roster.Roster, error)) error {
	for {
		r, cond, err := reg.Read(ctx)
		if err != nil {
			return err
		}
		if r, err = change(r.Measured(reg.view.room(r))); r == nil {
			return err
		}
		o := catalog.Object{ETag: tagOf(r), Inline: record.Encode(r)}
		err = reg.catalog.Do(ctx, catalog.Command{Op: catalog.Put, Key: catalog.RosterKey, Condition: cond, Object: o})
		if err == nil {
			reg.view.adopt(r)
		}
		if !errors.Is(err, catalog.ErrPrecondition) {
			return err
		}
	}
}

// Outrank commits the newest roster known, under a version that no lost disk has seen. So such a disk that comes back learns that it was replaced.
// The given groups, in order, are to be split off their parents again.
func (reg *Registrar) Outrank(ctx context.Context, forgotten []int) error {
	if r := reg.view.Roster(); slices.Contains(forgotten, catalog.GroupOf(catalog.RosterKey, len(r.Placement))) {
		reg.view.adopt(r.Recovered(forgotten)) // Only that leads to the roster's key. Nobody can have changed it meanwhile.
	}
	return reg.Amend(ctx, func(*roster.Roster) (*roster.Roster, error) { return reg.view.Roster().Recovered(forgotten), nil })
}

// Keep enters this node in the roster, unless that lists it as it is.
func (reg *Registrar) Keep() {
	if reg.view.YieldIfReplaced() || reg.view.Stuck(reg.local.Self.ID) {
		return
	}
	next, err := reg.nextRoster(reg.view.Roster())
	if next != nil {
		err = reg.Amend(reg.local.Ctx, func(r *roster.Roster) (*roster.Roster, error) {
			next, err := reg.nextRoster(r)
			if old, ok := r.ByName(reg.local.Self.Name); next != nil && ok && next.Former[old.ID] == roster.Replaced {
				reg.view.survey(idsOf(r.Members, reg.local.Mesh.Alive))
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

// nextRoster enters this node, or returns nil if that is not due.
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
	return nil, nil
}

// Dismiss forgets the members that have finished leaving.
func (reg *Registrar) Dismiss() {
	if !reg.Steward() {
		return
	}
	for _, m := range reg.view.Roster().Members {
		free := func() bool { return !reg.view.seated(m.ID) && !reg.catalog.HoldsShards(reg.local.Ctx, m.Name) }
		if !m.Leaving || !free() {
			continue
		}
		reg.amendOrWarn(func(r *roster.Roster) *roster.Roster {
			reg.view.survey(idsOf(r.Members, reg.local.Mesh.Alive)) // None is given up on old news.
			if now, _ := r.ByID(m.ID); !now.Leaving || !free() {
				return nil
			}
			return r.Without(m.ID)
		})
	}
}

// checkSpare fails unless every group that may count on a silent disk has just committed without it. A disk that is
// replaced gives up its metadata when it returns, and an empty directory may only mean that its volume was not mounted.
func (reg *Registrar) checkSpare(disk roster.NodeID) error {
	var checks errgroup.Group
	for g := range reg.view.Groups() {
		if !reg.view.seatedIn(g, disk) || reg.view.Standing(g) != g {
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

func idsOf(members []roster.Member, keep func(roster.NodeID) bool) (ids []roster.NodeID) {
	for _, m := range members {
		if !m.Away && keep(m.ID) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// MarkAway has long silent or stuck members' replicas rebuilt elsewhere, if there are nodes to spare.
// Those that failed at about the same time go together, so that none is given another's groups.
func (reg *Registrar) MarkAway() {
	failedFor := func(r *roster.Roster, d time.Duration) []roster.NodeID {
		return idsOf(r.Members, func(id roster.NodeID) bool { return max(reg.local.Mesh.Silent(id), reg.view.Stall(id)) >= d })
	}
	if len(failedFor(reg.view.Roster(), reg.awayAfter)) == 0 {
		return
	}
	err := reg.Amend(reg.local.Ctx, func(r *roster.Roster) (*roster.Roster, error) {
		if len(failedFor(r, reg.awayAfter)) == 0 {
			return nil, nil
		}
		return r.WithAway(failedFor(r, reg.awayAfter*9/10))
	})
	if err != nil && reg.local.Ctx.Err() == nil {
		for _, id := range failedFor(reg.view.Roster(), reg.awayAfter) {
			m, _ := reg.view.Roster().ByID(id)
			reg.local.Log.Warn("a member is long silent or stuck, and its replicas cannot move", "member", m.Name, "err", err)
		}
	}
}

// Steward reports whether this node leads the roster's group, and so makes the changes that any one node can.
func (reg *Registrar) Steward() bool {
	return reg.local.Host.Report(reg.view.GroupOf(catalog.RosterKey)).Leads()
}

// Rebalance moves groups if the nodes' room has come to call for that.
func (reg *Registrar) Rebalance() {
	if r := reg.view.Roster(); !reg.Steward() || r.Measured(reg.view.room(r)).Rebalanced() == nil {
		return
	}
	reg.amendOrWarn((*roster.Roster).Rebalanced)
}

func (reg *Registrar) amendOrWarn(change func(*roster.Roster) *roster.Roster) {
	err := reg.Amend(reg.local.Ctx, func(r *roster.Roster) (*roster.Roster, error) { return change(r), nil })
	if err != nil && reg.local.Ctx.Err() == nil {
		reg.local.Log.Warn("cannot change the placement", "err", err)
	}
}

// room returns the members' room as they have told it, or else as the roster has it.
func (v *View) room(r *roster.Roster) roster.Room {
	room := roster.Room{Sizes: map[roster.NodeID]int64{}, Group: r.Room.Group}
	var sizes []int64
	for _, m := range r.Members {
		f, own := v.FillOf(m.ID), slices.Collect(maps.Keys(v.gossip.of(m.ID).Replicas))
		if m.ID == v.local.Self.ID {
			own = slices.Clone(v.local.Host.Groups())
		}
		if room.Sizes[m.ID] = r.Room.Sizes[m.ID]; f.Used == 0 {
			continue
		}
		room.Sizes[m.ID] = f.Used + max(f.Free, 0)
		own = slices.DeleteFunc(own, func(g int) bool { return r.Overflows[g].Arbiter == m.Name })
		if len(own) > 0 && v.local.Mesh.Alive(m.ID) {
			sizes = append(sizes, (f.Used+f.Owed-f.Apart)/int64(len(own)))
		}
	}
	if slices.Sort(sizes); len(sizes) > 0 && !r.Splitting {
		room.Group = sizes[len(sizes)/2]
	}
	return room
}
