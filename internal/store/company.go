package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file has a disk that its machine vouches for also wait for one peer that was last in touch with it. That notices a copy which
// has run elsewhere meanwhile. After an orderly stop the wait is limited, or a store that was stopped would need certain nodes to start.

const (
	farewellPath = "/peer/farewell"
	// lastAnswer is how long after a farewell an answer may still be of the run that has ended.
	lastAnswer = 500 * time.Millisecond
	// absentAfter is how long a peer may be silent and still count as company.
	absentAfter = 2 * time.Second
)

var companyKey = []byte("n/company")

// A company is the peers that were last in touch with a disk.
type company struct {
	Nodes []roster.NodeID
	// Mark describes the file that the disk's last run made, unless it could make none.
	Mark string `cbor:",omitempty"`
	// Anchored says that a machine has been asked to keep an anchor for the disk.
	Anchored bool `cbor:",omitempty"`
	// Stopped says that the run ended in good order.
	Stopped bool `cbor:",omitempty"`
	// Doubt is what the run began with, until the disk has caught up.
	Doubt doubt `cbor:",omitzero"`
}

// companyBook keeps a node's company up to date.
type companyBook struct {
	stamp *groups.Stamp
	news  chan struct{}

	mu    sync.Mutex // held while the company is saved
	saved company
	// farewells has when each peer last said that it stops.
	farewells map[roster.NodeID]time.Time

	// unlisted has, by name, each roster.Member that has called from another address or disk than its roster lists.
	unlisted sync.Map
}

func loadCompany(db *pebble.DB, stamp *groups.Stamp) (*companyBook, error) {
	b := &companyBook{stamp: stamp, news: make(chan struct{}, 1), farewells: map[roster.NodeID]time.Time{}}
	_, err := record.Load(db, companyKey, &b.saved)
	return b, err
}

// alert has the company looked at again.
func (b *companyBook) alert() {
	select {
	case b.news <- struct{}{}:
	default:
	}
}

// awaitWitness returns once the disk may be trusted, or the node stops. The node must not advance its stamp before.
func (n *node) awaitWitness() {
	if n.doubt.Load().Why != "" {
		n.awaitMembers()
		return
	}
	last, began := n.company.saved, time.Now()
	_ = retry.Do(n.ctx, 100*time.Millisecond, 100*time.Millisecond, func() error { // It fails only if the node stops.
		n.followMoves()
		var absent []string
		for _, m := range n.roster.Load().Members {
			switch {
			case !slices.Contains(last.Nodes, m.ID):
			case n.mesh.Alive(m.ID):
				return nil
			case !n.succeeded(m):
				absent = append(absent, m.Name)
			}
		}
		if len(absent) == 0 {
			return nil
		}
		names, advice := strings.Join(absent, " or "), "start one of them, or all on empty directories if their disks are lost"
		switch {
		case !last.Stopped || last.Mark == "":
		case time.Since(began) < n.env.witnessTime:
			advice = fmt.Sprintf("it was stopped in good order, and goes on without them after %v", n.env.witnessTime)
		default:
			n.cfg.Log.Warn("trusting a disk that was stopped in good order, though no witness answers", "witnesses", absent)
			return nil
		}
		err := fmt.Errorf("only %s can tell whether this disk is an old copy: %s", names, advice)
		n.await(err)
		return err
	})
}

// beginCompany notes that the disk is in use, and gives it a new mark and anchor. A crash in between leaves it without a mark.
// A peer that has seen nothing of this run is no company, unless the node is alone.
func (n *node) beginCompany() error {
	var nodes []roster.NodeID
	for _, m := range n.roster.Load().Members {
		if m.ID != n.me.ID && n.mesh.Alive(m.ID) {
			nodes = append(nodes, m.ID)
		}
	}
	if len(nodes) == 0 {
		nodes = n.company.saved.Nodes
	}
	c := company{Nodes: nodes, Anchored: n.company.saved.Anchored, Doubt: *n.doubt.Load()}
	if err := n.company.save(n.db, c); err != nil {
		return err
	}
	n.anchor.keep()
	c.Anchored, c.Mark = true, makeMark(n.env.fs, n.cfg.Dir)
	return n.company.save(n.db, c)
}

func (b *companyBook) forgetDoubt(db *pebble.DB) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.saved
	c.Doubt = doubt{}
	return b.save(db, c)
}

func (b *companyBook) save(db *pebble.DB, c company) error {
	b.saved = c
	batch := db.NewBatch()
	defer batch.Close()
	return errors.Join(batch.Set(companyKey, record.Encode(c), nil), b.stamp.Commit(batch))
}

// caller returns what a member has said of itself, if that differs from the roster.
func (b *companyBook) caller(m roster.Member) roster.Member {
	if said, ok := b.unlisted.Load(m.Name); ok {
		return said.(roster.Member)
	}
	return m
}

// followMoves calls members where they now are. The roster may not be able to say so until this node votes.
func (n *node) followMoves() {
	n.rosterMu.Lock()
	defer n.rosterMu.Unlock()
	members := slices.Clone(n.roster.Load().Members)
	for i, m := range members {
		if said := n.company.caller(m); said.ID == m.ID {
			members[i].Addr = said.Addr
		}
	}
	n.mesh.Connect(members)
}

// succeeded reports whether another disk answers under a member's name.
func (n *node) succeeded(m roster.Member) bool {
	ctx, cancel := context.WithTimeout(n.ctx, time.Second)
	defer cancel()
	var h hello
	return n.client.Call(ctx, n.company.caller(m).Addr, helloPath, greeting{}, &h) == nil && h.Member.Name == m.Name && h.Member.ID != m.ID
}

// keepCompany notes who comes and goes, until the node stops.
func (n *node) keepCompany() {
	for n.ctx.Err() == nil {
		if err := n.noteCompany(0); err != nil {
			n.fail(err)
		}
		select {
		case <-n.ctx.Done():
		case <-n.company.news:
		case <-time.After(absentAfter / 8):
		}
	}
}

// noteCompany saves the company if it has changed or a peer is leaving. A node that is left alone keeps its last.
func (n *node) noteCompany(leaving roster.NodeID) error {
	b := n.company
	b.mu.Lock()
	defer b.mu.Unlock()
	if leaving != 0 {
		b.farewells[leaving] = time.Now()
	}
	var now []roster.NodeID
	for _, m := range n.roster.Load().Members {
		near := n.mesh.Alive(m.ID) || slices.Contains(b.saved.Nodes, m.ID) && n.mesh.Silent(m.ID) < absentAfter
		if m.ID != n.me.ID && near && !b.farewells[m.ID].Add(lastAnswer).After(n.mesh.Heard(m.ID)) {
			now = append(now, m.ID)
		}
	}
	if len(now) == 0 {
		now = b.saved.Nodes
	}
	if leaving == 0 && slices.Equal(now, b.saved.Nodes) {
		return nil
	}
	c := b.saved
	c.Nodes = now
	return b.save(n.db, c)
}

// serveFarewell shows a peer that stops a stamp which no copy from the time of its company has.
func (n *node) serveFarewell(_ context.Context, leaving roster.NodeID) (peer.Sighting, error) {
	err := n.noteCompany(leaving)
	return peer.Sighting{Run: n.me.Run, Stamp: n.company.stamp.Load()}, err
}

// takeLeave tells the peers and the disk that this node stops. Whatever fails here leaves things as after a crash.
func (n *node) takeLeave() {
	ctx, cancel := context.WithTimeout(context.Background(), n.env.farewellTime)
	defer cancel()
	var wg sync.WaitGroup
	for _, id := range n.company.saved.Nodes {
		wg.Go(func() {
			var s peer.Sighting
			if n.mesh.Call(ctx, id, farewellPath, n.me.ID, nil, &s) == nil {
				n.witness.Vouch(id, s.Stamp, s)
			}
		})
	}
	wg.Wait()
	n.company.saved.Stopped = true
	_ = n.db.Set(companyKey, record.Encode(n.company.saved), pebble.Sync)
}
