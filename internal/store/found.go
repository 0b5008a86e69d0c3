package store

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
	helloPath = "/hello"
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
}

// A greeting asks for a hello. A member sends its roster to the address of another that has refused a ping.
type greeting struct {
	Roster *roster.Roster `cbor:",omitempty"`
}

func (n *node) serveHello(_ context.Context, g greeting) (hello, error) {
	if g.Roster != nil {
		n.hearClaim(g.Roster)
	}
	h := hello{Member: n.member(), Roster: n.roster.Load()}
	if h.Roster == nil {
		h.Roster, h.Used, h.Called = n.claims.invitation.Load(), hasAside(n.env.fs, n.cfg.Dir), n.claims.called.recent()
	} else if n.claims.elder.recent() {
		h.Roster = n.claims.invitation.Load()
	}
	return h, nil
}

// choose decides which store an empty node belongs to, given the founders' answers (nil for
// none). A new one is founded only if every founder answers that it has never had one.
func choose(me roster.NodeID, answers []*hello, groups int) (*roster.Roster, error) {
	var newest *roster.Roster
	for _, a := range answers {
		if a == nil || a.Roster == nil {
			continue
		}
		if newest == nil || a.Roster.Precedes(newest) || a.Roster.Store == newest.Store && a.Roster.Version > newest.Version {
			newest = a.Roster
		}
	}
	if newest != nil {
		return newest, nil
	}
	var founders []roster.Member
	for _, a := range answers {
		switch {
		case a == nil:
			return nil, errors.New("not all founding nodes answer")
		case a.Used:
			return nil, fmt.Errorf("no node has the store's metadata, and %s has set some aside in %s", a.Member.Name, asideDir)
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

// findStore gives the node its first roster: from its disk, its peers, or by founding.
func (n *node) findStore() error {
	saved := &roster.Roster{}
	if found, err := record.Load(n.db, rosterKey, saved); found || err != nil {
		n.roster.Store(saved)
		return err
	}
	var emptySince time.Time
	return retry.Do(n.ctx, 100*time.Millisecond, 100*time.Millisecond, func() error {
		asked := time.Now()
		answers, failure := n.greet()
		if r := n.claims.invitation.Load(); r != nil {
			answers = append(answers, &hello{Roster: r})
		}
		r, err := choose(n.me.ID, answers, n.cfg.Groups)
		if err == nil && !slices.ContainsFunc(answers, func(a *hello) bool { return a != nil && a.Roster != nil }) {
			if emptySince = cmp.Or(emptySince, time.Now()); asked.Sub(emptySince) < listenFor+lagsPerListen*n.Lag() {
				return errors.New("listening for an earlier store")
			}
			r.Founded = time.Now().UnixMilli()
		}
		if err == nil {
			return retry.Stop(n.enter(r))
		}
		emptySince = time.Time{}
		if failure != nil {
			err = fmt.Errorf("%w: %w", err, failure)
		}
		n.await(err)
		return err
	})
}

func (n *node) greet() ([]*hello, error) {
	ctx, cancel := context.WithTimeout(n.ctx, time.Second)
	defer cancel()
	answers, errs := make([]*hello, len(n.cfg.Peers)), make([]error, len(n.cfg.Peers))
	var wg sync.WaitGroup
	for i, addr := range n.cfg.Peers {
		wg.Go(func() { errs[i] = n.client.Call(ctx, addr, helloPath, greeting{}, &answers[i]) })
	}
	wg.Wait()
	return answers, cmp.Or(errs...)
}

// enter joins a store. Only the very disk that was a founder starts with replicas; a wiped
// founder has a new ID, and gets its replicas from their leaders like any other newcomer.
func (n *node) enter(r *roster.Roster) error {
	batch := n.db.NewBatch()
	defer batch.Close()
	if err := errors.Join(groups.Found(batch, r.First(), n.me.ID), batch.Set(rosterKey, record.Encode(r), nil)); err != nil {
		return err
	}
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	n.roster.Store(r)
	return nil
}
