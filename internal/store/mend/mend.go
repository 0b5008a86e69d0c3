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

// StatePath is where a node serves [Service.ServeState].
const StatePath = "/recover/state"

// A Service mends one run's database, and helps other members mend theirs.
type Service struct {
	Local *member.Local
	View  *member.View
}

// A request asks a member for a group's state, as of the index Least or later. Store and Version are those of the caller's roster.
type request struct {
	Store, Version uint64
	Member         roster.NodeID
	Group          int
	Least          uint64
}

// ServeState answers from the database, whether or not the node takes part in its groups.
func (svc Service) ServeState(q request, emit func(piece []byte) error) error {
	mine, theirs := svc.View.Roster(), &roster.Roster{Version: q.Version}
	switch {
	case mine == nil || mine.Store != q.Store || q.Member != svc.Local.Self.ID:
		return errors.New("another node has this address")
	case mine.RecoveredSince(theirs) || theirs.RecoveredSince(mine):
		return errors.New("a recovery lies between the two disks")
	}
	snap := svc.Local.DB.NewSnapshot()
	defer snap.Close()
	var at groups.Position
	if _, err := record.Load(snap, catalog.SpaceOf(q.Group).Position(), &at); err != nil {
		return err
	} else if at.Index < max(q.Least, 1) {
		return errors.New("it has too little of the group")
	}
	return groups.Records(snap, []byte(catalog.SpaceOf(q.Group)))(emit)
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
		if err := c.fill(prefix, groups.Records(old, prefix)); err != nil {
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

func (c *Copy) request(to roster.NodeID, group int) request {
	r := c.View.Roster()
	return request{r.Store, r.Version, to, group, c.lacking[group]}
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
	own := func(emit func([]byte) error) error { return c.ServeState(c.request(c.Local.Self.ID, group), emit) }
	if c.fill([]byte(catalog.SpaceOf(group)), own) == nil {
		return nil
	}
	r := c.View.Roster()
	var failures []string
	for _, id := range r.Holders(group) {
		m, _ := r.ByID(id)
		if id == c.Local.Self.ID {
			continue
		}
		err := c.fill([]byte(catalog.SpaceOf(group)), func(emit func([]byte) error) error {
			ctx, cancel := context.WithCancel(c.Local.Ctx)
			defer cancel()
			silence := time.AfterFunc(member.AskTimeout, cancel)
			defer silence.Stop()
			return c.Local.Client.Fetch(ctx, m.Addr, StatePath, c.request(id, group), func(piece []byte) error {
				silence.Reset(member.AskTimeout)
				return emit(piece)
			})
		})
		if err == nil {
			c.Local.Log.Warn("took a group's metadata from another node in place of a damaged one", "group", group, "from", m.Name)
			return nil
		}
		failures = append(failures, fmt.Sprintf("%s: %.100s", m.Name, err))
	}
	return errors.New(strings.Join(failures, "; "))
}

// fill writes all the records under a prefix, or none.
func (c *Copy) fill(prefix []byte, pieces groups.Pieces) error {
	err := pieces(func(piece []byte) error {
		batch := c.db.NewBatch()
		defer batch.Close()
		if err := batch.SetRepr(slices.Clone(piece)); err != nil {
			return err
		}
		return batch.Commit(pebble.NoSync)
	})
	if err != nil {
		return errors.Join(err, c.db.DeleteRange(prefix, record.After(prefix), pebble.NoSync))
	}
	return nil
}
