package store

import (
	"slices"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

// The shares of a node's room in use from which the store is [blob.Short] and [blob.Scarce] of it.
const shortFrom, scarceFrom = 0.75, 0.85

// A fill says how full a node is. It travels with the gossip.
type fill struct {
	// Share is the part in use of the room that the node has for data.
	Share float64
	// Full says that the node takes no more data.
	Full bool
	// Used and Free are the bytes behind Share.
	Used, Free int64
	// Owed is the part of Free that will go to copies which the node lacks.
	Owed int64 `cbor:",omitempty"`
	// vacancy stays with the node that has measured it.
	vacancy *vacancy
}

// measureRoom notes how full this node is, and the fullest that answers. One whose disk is stuck or swamped counts only if most are.
func (n *node) measureRoom() {
	owed := n.keeper.Owed() // First, so that a copy which arrives meanwhile is not missed.
	blobs, free, err := n.blobs.Room()
	if err != nil {
		return // Writes report it.
	}
	used := blobs + int64(n.db.Metrics().DiskSpaceUsage())
	mine := fill{Share: float64(used) / float64(used+max(free, 0)), Full: !n.blobs.Takes(0), Used: used, Free: free, Owed: owed}
	mine.vacancy = n.measureVacancy(mine, blobs+owed)
	n.fill.Store(&mine)

	worst, room := 0.0, blob.Ample
	members := slices.DeleteFunc(slices.Clone(n.roster.Load().Members), func(m roster.Member) bool { return !n.mesh.Alive(m.ID) || m.Leaving })
	faulty := func(m roster.Member) bool {
		f := n.fillOf(m.ID)
		return n.Stuck(m.ID) || blobdir.Swamped(f.Used, f.Free)
	}
	if sound := slices.DeleteFunc(slices.Clone(members), faulty); 2*len(sound) > len(members) {
		members = sound
	}
	for _, m := range members {
		worst = max(worst, n.fillOf(m.ID).Share)
	}
	if worst >= scarceFrom {
		room = blob.Scarce
	} else if worst >= shortFrom {
		room = blob.Short
	}
	n.room.Store(int32(room))
}

func (n *node) compact() {
	policy := blobdir.Thrifty
	if n.fillOf(n.me.ID).Share >= shortFrom {
		policy = blobdir.Eager
	}
	if err := n.blobs.Compact(n.ctx, policy); err != nil {
		n.cfg.Log.Warn("cannot compact segments", "err", err)
	}
}

func (n *node) fillOf(node roster.NodeID) fill {
	if mine := n.fill.Load(); mine != nil && node == n.me.ID {
		return *mine
	}
	n.gossip.mu.RLock()
	defer n.gossip.mu.RUnlock()
	return n.gossip.fills[node]
}

// checkRoom refuses data that would lie in a group's metadata, and so in the reserve of its full disks.
func (n *node) checkRoom(group int) error {
	full := func(node roster.NodeID) bool { return n.fillOf(node).Full }
	if len(slices.DeleteFunc(slices.Clone(n.roster.Load().Holders(group)), full)) < catalog.MinCopies {
		return catalog.ErrFull
	}
	return nil
}
