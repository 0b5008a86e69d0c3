// Package mend makes a node's metadata whole again after some of its blocks were found damaged.
//
// All that can be read is copied to a new database. A group's state follows from its log alone, so a damaged one is taken from any
// other member that has got far enough, also from one that is itself being mended. The node keeps its identity, its votes and its logs,
// and so every promise. The damaged database stays as it is until the new one is complete. There are no locks.
package mend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// Where a node serves [Service.ServeState] and [Service.ServeLog].
const StatePath, LogPath = "/recover/state", "/recover/log"

// A Service mends one run's database, and helps other members mend theirs.
type Service struct {
	Local *member.Local
	View  *member.View
	// Still says that no replica runs on the database.
	Still bool
}

// A request asks a member for a group's state, as of the index Least or later. Store and Version are those of the caller's roster.
type request struct {
	Store, Version uint64
	Member         roster.NodeID
	Group          int
	Least          uint64
	// From, unless empty, asks only for the records from that key on, and only of the state as of the entry At.
	From []byte
	At   groups.LogEnd
	// Entries end with At, and let a member that has stopped before it get there.
	Entries [][]byte `cbor:",omitempty"`
}

func (svc Service) check(q request) error {
	mine, theirs := svc.View.Roster(), &roster.Roster{Version: q.Version}
	switch {
	case mine == nil || mine.Store != q.Store || q.Member != svc.Local.Self.ID:
		return errors.New("another node has this address")
	case mine.RecoveredSince(theirs) || theirs.RecoveredSince(mine):
		return errors.New("a recovery lies between the two disks")
	}
	return nil
}

// ServeLog returns the entries of a group's log that lead up to the request's At.
func (svc Service) ServeLog(_ context.Context, q request) ([][]byte, error) {
	if err := svc.check(q); err != nil {
		return nil, err
	}
	snap := svc.Local.DB.NewSnapshot()
	defer snap.Close()
	return groups.LogUpTo(snap, q.Group, q.At), nil
}

// ServeState answers from the database, whether or not the node takes part in its groups.
func (svc Service) ServeState(q request, emit func(piece []byte) error) error {
	if err := svc.check(q); err != nil {
		return err
	}
	var state pebble.Reader = svc.Local.DB.NewSnapshot()
	defer state.Close()
	var at groups.Position
	if _, err := record.Load(state, catalog.SpaceOf(q.Group).Position(), &at); err != nil {
		return err
	}
	if svc.Still && at.Index > 0 && at.Index < q.At.Index {
		later := svc.Local.DB.NewIndexedBatch() // It is never committed.
		defer later.Close()
		if err := at.Replay(later, q.Group, q.Entries); err != nil {
			return err
		}
		state = later
	}
	if at.Index < max(q.Least, 1) {
		return errors.New("it has too little of the group")
	} else if len(q.From) > 0 && q.At != (groups.LogEnd{Term: at.Term, Index: at.Index}) {
		return errors.New("it has another state of the group")
	}
	return groups.Records(state, []byte(catalog.SpaceOf(q.Group)), q.From)(emit)
}

// WholeElsewhere reports whether each group that this node should hold has another that reads its state to the end, and all those take at most so many bytes.
func (svc Service) WholeElsewhere(bytes int64) bool {
	count := func(piece []byte) error {
		if bytes -= int64(len(piece)); bytes < 0 {
			return errors.New("they take more")
		}
		return nil
	}
	r, me := svc.View.Roster(), svc.Local.Self.ID
	for g := range r.Placement {
		whole := func(id roster.NodeID) bool {
			return id != me && svc.ask(request{Store: r.Store, Version: r.Version, Member: id, Group: g}, count) == nil
		}
		if holders := r.Holders(g); slices.Contains(holders, me) && !slices.ContainsFunc(holders, whole) {
			return false
		}
	}
	return true
}

// ask passes a member's answer to take. That may be this node.
func (svc Service) ask(q request, take func(piece []byte) error) error {
	if q.Member == svc.Local.Self.ID {
		return svc.ServeState(q, take)
	}
	ctx, cancel := context.WithCancel(svc.Local.Ctx)
	defer cancel()
	silence := time.AfterFunc(member.AskTimeout, cancel)
	defer silence.Stop()
	m, _ := svc.View.Roster().ByID(q.Member)
	return svc.Local.Client.Fetch(ctx, m.Addr, StatePath, q, func(piece []byte) error {
		silence.Reset(member.AskTimeout)
		return take(piece)
	})
}

// A Copy is a new database that is being filled.
type Copy struct {
	Service
	db *pebble.DB
	// lacking has the least index of each group's state that has yet to be fetched.
	lacking map[int]uint64
}

// Salvage copies into db the node's own records and its logs. It fails if the damage is in what only this node knows, such as its votes.
func (svc Service) Salvage(db *pebble.DB) (*Copy, error) {
	c, old := &Copy{svc, db, map[int]uint64{}}, svc.Local.DB
	for prefix := range groups.OwnPrefixes {
		if err := record.Scan(old, prefix, func(key, value []byte) error { return db.Set(slices.Concat(prefix, key), value, pebble.NoSync) }); err != nil {
			return nil, err
		}
	}
	for g := range svc.View.Groups() {
		least, err := groups.SalvageLog(old, db, g)
		if err != nil {
			return nil, err
		} else if least > 0 {
			c.lacking[g] = least
		}
	}
	return c, nil
}

// Complete fetches the states that the copy lacks. If it fails, it can be called again.
func (c *Copy) Complete() (failure error) {
	for _, g := range slices.Sorted(maps.Keys(c.lacking)) {
		if err := c.fetch(g); err != nil {
			failure = fmt.Errorf("no other node has supplied group %d: %s", g, err.Error())
			continue
		}
		if err := groups.JoinLog(c.db, g); err != nil {
			return err
		}
		delete(c.lacking, g)
	}
	return failure
}

// fetch copies the node's own state of a group, or else that of another which should hold it.
func (c *Copy) fetch(group int) error {
	me, space := c.Local.Self.ID, []byte(catalog.SpaceOf(group))
	sources := append([]roster.NodeID{me}, slices.DeleteFunc(c.View.Roster().Holders(group), func(id roster.NodeID) bool { return id == me })...)
	var failures []string
	for _, first := range sources {
		_, err := c.extend(first, group, nil)
		if err == nil || c.patch(sources, group) {
			return nil
		}
		m, _ := c.View.Roster().ByID(first)
		failures = append(failures, fmt.Sprintf("%s: %.100s", m.Name, err))
		if err := c.db.DeleteRange(space, record.After(space), pebble.NoSync); err != nil {
			return err
		}
	}
	return errors.New(strings.Join(failures, "; "))
}

// patch has the sources take turns at a state that is partly copied, each as far as its own damage. It reports whether they reach its end.
func (c *Copy) patch(sources []roster.NodeID, group int) bool {
	entries := c.longestLog(sources, group)
	for progress := true; progress; {
		progress = false
		for _, id := range sources {
			added, err := c.extend(id, group, entries)
			if err == nil {
				return true
			}
			progress = progress || added
		}
	}
	return false
}

// longestLog returns the most that any source has of the entries which lead to a state that is partly copied.
func (c *Copy) longestLog(sources []roster.NodeID, group int) (longest [][]byte) {
	for _, id := range sources {
		ctx, cancel := context.WithTimeout(c.Local.Ctx, member.AskTimeout)
		m, _ := c.View.Roster().ByID(id)
		var entries [][]byte
		if q, err := c.request(id, group); err == nil && c.Local.Client.Call(ctx, m.Addr, LogPath, q, &entries) == nil && len(entries) > len(longest) {
			longest = entries
		}
		cancel()
	}
	return longest
}

// extend copies from one node the records of a group's state that follow those which the copy has. It fails unless it reaches their end.
func (c *Copy) extend(id roster.NodeID, group int, entries [][]byte) (added bool, _ error) {
	q, err := c.request(id, group)
	if err != nil {
		return false, err
	}
	q.Entries = entries
	err = c.ask(q, func(piece []byte) error {
		batch := c.db.NewBatch()
		defer batch.Close()
		if err := batch.SetRepr(slices.Clone(piece)); err != nil {
			return err
		}
		added = added || !batch.Empty()
		return batch.Commit(pebble.NoSync)
	})
	if m, _ := c.View.Roster().ByID(id); err == nil && id != c.Local.Self.ID {
		c.Local.Log.Warn("took a group's metadata from another node in place of a damaged one", "group", group, "from", m.Name)
	}
	return added, err
}

// request asks for what the copy lacks of a group's state.
func (c *Copy) request(to roster.NodeID, group int) (request, error) {
	r, space := c.View.Roster(), catalog.SpaceOf(group)
	q := request{Store: r.Store, Version: r.Version, Member: to, Group: group, Least: c.lacking[group]}
	it, err := c.db.NewIter(&pebble.IterOptions{LowerBound: []byte(space), UpperBound: record.After([]byte(space))})
	if err != nil {
		return q, err
	}
	if it.Last() {
		q.From = append(slices.Clone(it.Key()[len(space):]), 0)
	}
	var at groups.Position
	_, err = record.Load(c.db, space.Position(), &at)
	q.At = groups.LogEnd{Term: at.Term, Index: at.Index}
	return q, errors.Join(err, it.Close())
}
