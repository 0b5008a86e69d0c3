package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

const (
	// HelloPath is where a node serves [View.ServeHello].
	HelloPath = "/hello"
	// listenFor is how long all founders must have been empty and uncalled. Members ping an address several times in that.
	listenFor = time.Second
	// On a node that is short of processors, a call may wait so many times its lag before it is heard.
	lagsPerListen = 8
)

// A hello is what a node tells another that belongs to no store yet.
type hello struct {
	Member roster.Member
	Roster *roster.Roster // nil if it belongs to none either
	Used   bool           // it has set aside the metadata of a store
	Called bool           `cbor:",omitempty"` // a member or client of a store has lately taken it for a node of that store
	Age    time.Duration  `cbor:",omitempty"` // of the roster's store
}

// A greeting asks for a hello. A member sends its roster to the address of another that has refused a ping.
type greeting struct {
	Roster *roster.Roster `cbor:",omitempty"`
	Age    time.Duration  `cbor:",omitempty"`
}

// ServeHello tells the caller which store this node's address belongs to.
func (v *View) ServeHello(_ context.Context, g greeting) (hello, error) {
	if g.Roster != nil {
		v.hearClaim(date(g.Roster, g.Age))
	}
	h, store := hello{Member: v.Member()}, v.ownStore()
	if store == nil {
		store, h.Used, h.Called = v.claims.invitation.Load(), v.cfg.HasAside(), v.claims.called.recent()
	} else if v.claims.elder.recent() {
		store = v.claims.invitation.Load()
	}
	h.Roster, h.Age = store.tell()
	return h, nil
}

// choose decides which store an empty node belongs to, given the founders' answers (nil for
// none). A new one is founded only if every founder answers that it has never had one.
func choose(me roster.NodeID, answers []*hello, groups int) (*roster.Roster, error) {
	var newest *dated
	for _, a := range answers {
		if a == nil || a.Roster == nil {
			continue
		}
		if told := date(a.Roster, a.Age); newest == nil || told.precedes(newest) || a.Roster.Store == newest.roster.Store && a.Roster.Version > newest.roster.Version {
			newest = told
		}
	}
	if newest != nil {
		return newest.roster, nil
	}
	var founders []roster.Member
	for _, a := range answers {
		switch {
		case a == nil:
			return nil, errors.New("not all founding nodes answer")
		case a.Used:
			return nil, fmt.Errorf("no node has the store's metadata, and %s has set some aside in %s", a.Member.Name, AsideDir)
		case a.Called:
			return nil, fmt.Errorf("no founding node has the store's metadata, but other nodes know a store at the address of %s: "+
				"bring back the disks, or to found a new store, stop all nodes and remove store-id on workers and controllers", a.Member.Name)
		case slices.ContainsFunc(founders, func(m roster.Member) bool { return m.Name == a.Member.Name }):
			return nil, fmt.Errorf("two founding nodes are called %s", a.Member.Name)
		}
		founders = append(founders, a.Member)
	}
	if len(founders) < roster.Copies {
		return nil, errors.New("the peers belong to no store, and are too few to found one")
	}
	if first := slices.MinFunc(founders, func(a, b roster.Member) int { return cmp.Compare(a.Name, b.Name) }); first.ID != me {
		return nil, fmt.Errorf("%s has yet to found the store", first.Name)
	}
	return roster.Found(rand.Uint64(), founders, groups), nil
}

// load adopts the roster that a database has, if any.
func (v *View) load(db *pebble.DB) (found bool, err error) {
	saved := &roster.Roster{}
	if found, err = record.Load(db, rosterKey, saved); !found || err != nil {
		return found, err
	}
	note := ageNote{At: saved.Founded}
	_, err = record.Load(db, ageKey, &note)
	v.adoptFirst(saved, note)
	return true, err
}

// Recall takes the node's ID and roster from a database, in place of a run.
func (v *View) Recall(db *pebble.DB) error {
	if found, err := v.load(db); !found || err != nil {
		return cmp.Or(err, ErrStarting)
	}
	_, err := record.Load(db, selfKey, &v.local.Self)
	return err
}

// FindStore gives the node its first roster: from its disk, its peers, or by founding.
func (v *View) FindStore() error {
	if found, err := v.load(v.local.DB); found || err != nil {
		return err
	}
	var emptySince time.Time
	return retry.Do(v.local.Ctx, 100*time.Millisecond, 100*time.Millisecond, func() error {
		asked := time.Now()
		answers, failure := v.greet()
		if r, age := v.claims.invitation.Load().tell(); r != nil {
			answers = append(answers, &hello{Roster: r, Age: age})
		}
		r, err := choose(v.local.Self.ID, answers, v.cfg.Groups)
		if err == nil && !slices.ContainsFunc(answers, func(a *hello) bool { return a != nil && a.Roster != nil }) {
			if emptySince = cmp.Or(emptySince, time.Now()); asked.Sub(emptySince) < listenFor+lagsPerListen*v.local.Lag() {
				return errors.New("listening for an earlier store")
			}
			r.Founded = v.cfg.Now().UnixMilli()
		}
		if err == nil {
			return retry.Stop(v.enter(r, answers))
		}
		emptySince = time.Time{}
		if failure != nil {
			err = fmt.Errorf("%w: %w", err, failure)
		}
		v.Await(err)
		return err
	})
}

func (v *View) greet() ([]*hello, error) {
	ctx, cancel := context.WithTimeout(v.local.Ctx, time.Second)
	defer cancel()
	answers, errs := make([]*hello, len(v.cfg.Peers)), make([]error, len(v.cfg.Peers))
	var wg sync.WaitGroup
	for i, addr := range v.cfg.Peers {
		wg.Go(func() { errs[i] = v.local.Client.Call(ctx, addr, HelloPath, greeting{}, &answers[i]) })
	}
	wg.Wait()
	return answers, cmp.Or(errs...)
}

// enter joins a store. Only the very disk that was a founder starts with replicas; a wiped
// founder has a new ID, and gets its replicas from their leaders like any other newcomer.
func (v *View) enter(r *roster.Roster, answers []*hello) error {
	note := ageNote{At: r.Founded}
	for _, a := range answers {
		if a != nil && a.Roster == r && a.Age != 0 {
			note = ageNote{a.Age, v.cfg.Now().UnixMilli()}
		}
	}
	batch := v.local.DB.NewBatch()
	defer batch.Close()
	if err := errors.Join(groups.Found(batch, r.First(), v.local.Self.ID), batch.Set(ageKey, record.Encode(note), nil)); err != nil {
		return err
	}
	if err := v.saveRoster(batch, r); err != nil {
		return err
	}
	v.adoptFirst(r, note)
	return nil
}
