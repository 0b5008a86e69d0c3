package trust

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
	// FarewellPath is where a node serves [Disk.ServeFarewell].
	FarewellPath = "/peer/farewell"
	// lastAnswer is how long after a farewell an answer may still be of the run that has ended.
	lastAnswer = 500 * time.Millisecond
	// absentAfter is how long a peer may be silent and still count as a contact.
	absentAfter = 2 * time.Second
)

var contactsKey = []byte("n/company")

// contacts are the peers that were last in touch with a disk.
type contacts struct {
	Nodes []roster.NodeID
	// Mark describes the file that the disk's last run made, unless it could make none.
	Mark string `cbor:",omitempty"`
	// Run is what that file holds, and Mounting what [Disk.mounting] gave then.
	Run      uint64 `cbor:",omitempty"`
	Mounting string `cbor:",omitempty"`
	// Anchored says that a machine has been asked to keep an anchor for the disk.
	Anchored bool `cbor:",omitempty"`
	// Stopped says that the run ended in good order.
	Stopped bool `cbor:",omitempty"`
	// Doubt is what the run began with, until the disk has caught up.
	Doubt Doubt `cbor:",omitzero"`
}

// contactBook keeps a node's contacts up to date.
type contactBook struct {
	stamp *groups.Stamp

	mu    sync.Mutex // held while the contacts are saved
	saved contacts
	// farewells has when each peer last said that it stops.
	farewells map[roster.NodeID]time.Time
}

func loadContacts(db *pebble.DB, stamp *groups.Stamp) (*contactBook, error) {
	b := &contactBook{stamp: stamp, farewells: map[roster.NodeID]time.Time{}}
	_, err := record.Load(db, contactsKey, &b.saved)
	return b, err
}

// AwaitWitness returns once the disk may be trusted, or the node stops. The node must not advance its stamp before.
func (disk *Disk) AwaitWitness() {
	if disk.doubt.Load().Why != "" {
		disk.awaitMembers()
		return
	}
	last, began := disk.contacts.saved, time.Now()
	_ = retry.Do(disk.local.Ctx, 100*time.Millisecond, 100*time.Millisecond, func() error { // It fails only if the node stops.
		disk.view.FollowMoves()
		var absent []string
		for _, m := range disk.view.Roster().Members {
			switch {
			case !slices.Contains(last.Nodes, m.ID):
			case disk.local.Mesh.Alive(m.ID):
				return nil
			case !disk.view.Succeeded(m):
				absent = append(absent, m.Name)
			}
		}
		if len(absent) == 0 {
			return nil
		}
		names, advice := strings.Join(absent, " or "), "start one of them, or all on empty directories if their disks are lost"
		switch {
		case !last.Stopped || last.Mark == "":
		case time.Since(began) < disk.cfg.WitnessTime:
			advice = fmt.Sprintf("it was stopped in good order, and goes on without them after %v", disk.cfg.WitnessTime)
		default:
			disk.local.Log.Warn("trusting a disk that was stopped in good order, though no witness answers", "witnesses", absent)
			return nil
		}
		err := fmt.Errorf("only %s can tell whether this disk is an old copy: %s", names, advice)
		disk.view.Await(err)
		return err
	})
}

// Begin notes that the disk is in use, and gives it a new mark and anchor. A crash in between leaves it without a mark.
// A peer that has seen nothing of this run is no contact, unless the node is alone.
func (disk *Disk) Begin() error {
	var nodes []roster.NodeID
	for _, m := range disk.view.Roster().Members {
		if m.ID != disk.local.Self.ID && disk.local.Mesh.Alive(m.ID) {
			nodes = append(nodes, m.ID)
		}
	}
	if len(nodes) == 0 {
		nodes = disk.contacts.saved.Nodes
	}
	c := contacts{Nodes: nodes, Anchored: disk.contacts.saved.Anchored, Doubt: *disk.doubt.Load()}
	if disk.proven.Load() {
		c.Doubt = Doubt{}
	}
	if err := disk.contacts.save(disk.local.DB, c); err != nil {
		return err
	}
	disk.anchor.keep()
	c.Mark, c.Run = makeMark(disk.cfg.FS, disk.cfg.Dir, disk.local.Self.Run)
	if c.Anchored, c.Mounting = true, disk.mounting(); c.Mounting != "" {
		disk.inner.keep()
	}
	return disk.contacts.save(disk.local.DB, c)
}

func (b *contactBook) forgetDoubt(db *pebble.DB) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.saved
	c.Doubt = Doubt{}
	return b.save(db, c)
}

func (b *contactBook) save(db *pebble.DB, c contacts) error {
	b.saved = c
	batch := db.NewBatch()
	defer batch.Close()
	return errors.Join(batch.Set(contactsKey, record.Encode(c), nil), b.stamp.Commit(batch))
}

// KeepContacts notes who comes and goes, until the node stops.
func (disk *Disk) KeepContacts() {
	for disk.local.Ctx.Err() == nil {
		if err := disk.noteContacts(0); err != nil {
			disk.local.Fail(err)
		}
		select {
		case <-disk.local.Ctx.Done():
		case <-disk.view.Heard():
		case <-time.After(absentAfter / 8):
		}
	}
}

// noteContacts saves the contacts if they have changed or a peer is leaving. A node that is left alone keeps its last.
func (disk *Disk) noteContacts(leaving roster.NodeID) error {
	b := disk.contacts
	b.mu.Lock()
	defer b.mu.Unlock()
	if leaving != 0 {
		b.farewells[leaving] = time.Now()
	}
	var now []roster.NodeID
	for _, id := range disk.local.Mesh.Near() { // The others see too little of the disk to be its witnesses.
		present := disk.local.Mesh.Alive(id) || slices.Contains(b.saved.Nodes, id) && disk.local.Mesh.Silent(id) < absentAfter
		if present && !b.farewells[id].Add(lastAnswer).After(disk.local.Mesh.Heard(id)) {
			now = append(now, id)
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
	return b.save(disk.local.DB, c)
}

// ServeFarewell shows a peer that stops a stamp which no copy from the time that they were in touch has.
func (disk *Disk) ServeFarewell(_ context.Context, leaving roster.NodeID) (peer.Sighting, error) {
	err := disk.noteContacts(leaving)
	return peer.Sighting{Run: disk.local.Self.Run, Stamp: disk.contacts.stamp.Load()}, err
}

// takeLeave tells the peers and the disk that this node stops. Whatever fails here leaves things as after a crash.
func (disk *Disk) takeLeave() {
	ctx, cancel := context.WithTimeout(context.Background(), disk.cfg.FarewellTime)
	defer cancel()
	var wg sync.WaitGroup
	for _, id := range disk.contacts.saved.Nodes {
		wg.Go(func() {
			var s peer.Sighting
			if disk.local.Mesh.Call(ctx, id, FarewellPath, disk.local.Self.ID, nil, &s) == nil {
				disk.witness.Vouch(id, s.Stamp, s)
			}
		})
	}
	wg.Wait()
	disk.contacts.saved.Stopped = true
	_ = disk.local.DB.Set(contactsKey, record.Encode(disk.contacts.saved), pebble.Sync)
}
