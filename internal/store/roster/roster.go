// Package roster decides which nodes make up a store and which of them hold each Raft group.
// It does no I/O.
package roster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/stet-run/stet/internal/base/version"
)

// Copies is the number of replicas of each group, and so of each object.
const Copies = 3

// A NodeID names one life of a node's disk. A node that loses what it promised takes a new one.
type NodeID uint64

const serialBits = 24

// NewNodeID returns a random ID, which is never zero.
func NewNodeID() NodeID { return NodeID(1 + rand.Uint64N(1<<(64-serialBits)-2)) }

// ReplicaID returns the Raft ID of the serial'th replica added to a group. No group ever
// uses an ID twice, so a replica that starts empty has no vote to forget.
func ReplicaID(node NodeID, serial uint64) uint64 { return uint64(node)<<serialBits | serial }

// NodeOf returns the node that holds a replica.
func NodeOf(replica uint64) NodeID { return NodeID(replica >> serialBits) }

// SerialOf returns a replica's serial number in its group.
func SerialOf(replica uint64) uint64 { return replica & (1<<serialBits - 1) }

// A Member is a node of the store.
type Member struct {
	Name, Addr string
	ID         NodeID
	// Zone names the nodes that may fail together. A member without one is a zone of its own.
	Zone string `cbor:",omitempty"`
	// Leaving is set by an operator, and Away by peers after a long silence.
	// Either hands the member's replicas to others.
	Leaving, Away bool
	// Level is the version of the member's release, as [version.Of] reads it.
	Level uint32 `cbor:",omitempty"`
}

// A Fate says what became of a former member.
type Fate uint8

// The fates. The zero value is that of a node that is, or never was, a member.
const (
	Replaced Fate = iota + 1 // another disk took its name
	Removed                  // it handed over its replicas and left
)

// A Roster is one version of a store's membership. It is never modified: changes return a copy.
type Roster struct {
	Store    uint64 // tells this store from all others
	Version  uint64
	Founders []Member
	Members  []Member // sorted by name
	Former   map[NodeID]Fate
	// Placement names the voters of each group, its preferred leader first.
	Placement [][]string
	// Overflows has the groups of which one voter's zone lacks the room for the blobs.
	Overflows map[int]Overflow `cbor:",omitempty"`
	// Room is what the placement went by.
	Room Room `cbor:",omitzero"`
	// Splits counts how often the groups have doubled. Splitting says that some may have yet to do so the last time.
	Splits    int  `cbor:",omitempty"`
	Splitting bool `cbor:",omitempty"`
	// Repeats counts the last doublings that some must make again, since a recovery.
	Repeats int `cbor:",omitempty"`
	// Level is one that all members have had at once. See [Roster.Format].
	Level uint32 `cbor:",omitempty"`
	// Founded is in Unix milliseconds, or zero for a store that is older than this field.
	Founded int64 `cbor:",omitempty"`
}

// An Overflow keeps a group's votes in three zones while its blobs lie in two.
type Overflow struct {
	// Arbiter votes, and keeps only the metadata. Host keeps the blobs in its place, and has a replica without a vote.
	Arbiter, Host string
}

// Found returns the first roster of a store. Equal arguments give equal rosters.
func Found(store uint64, founders []Member, groups int) *Roster {
	r := (&Roster{Store: store, Founders: founders, Members: founders}).changed(func(r *Roster) { r.Level = r.lowestLevel() })
	r.Placement = placeFirst(groups, r.Members)
	return r
}

// Format returns the store's version. Nodes write nothing newer, and shun any node that is older.
func (r *Roster) Format() version.Version { return version.Of(r.Level) }

func (r *Roster) lowestLevel() uint32 {
	return slices.MinFunc(r.Members, func(a, b Member) int { return cmp.Compare(a.Level, b.Level) }).Level
}

// Lowest returns the version of the oldest member.
func (r *Roster) Lowest() version.Version { return version.Of(r.lowestLevel()) }

// Raised returns a roster with that version, or with limit if that is lower. It returns nil if that would be no rise.
func (r *Roster) Raised(limit version.Version) *Roster {
	to := min(r.Lowest(), limit)
	if uint32(to) <= r.Level {
		return nil
	}
	return r.changed(func(r *Roster) { r.Level = uint32(to) })
}

// First returns the roster that r's store began with.
func (r *Roster) First() *Roster {
	first := Found(r.Store, r.Founders, len(r.Placement)>>r.Splits)
	first.Founded = r.Founded
	return first
}

// Precedes reports whether r is of another store than other, and of the one that was there first.
func (r *Roster) Precedes(other *Roster) bool {
	return r.Store != other.Store && cmp.Or(cmp.Compare(r.Founded, other.Founded), cmp.Compare(other.Version, r.Version)) < 0
}

// ByName returns the member with that name.
func (r *Roster) ByName(name string) (Member, bool) {
	if i, found := slices.BinarySearchFunc(r.Members, name, func(m Member, name string) int { return cmp.Compare(m.Name, name) }); found {
		return r.Members[i], true
	}
	return Member{}, false
}

// ByID returns the member with that ID.
func (r *Roster) ByID(id NodeID) (Member, bool) {
	if i := slices.IndexFunc(r.Members, func(m Member) bool { return m.ID == id }); i >= 0 {
		return r.Members[i], true
	}
	return Member{}, false
}

// Holders returns the nodes that should vote in a group, its preferred leader first.
func (r *Roster) Holders(group int) []NodeID {
	ids := make([]NodeID, 0, Copies)
	for _, name := range r.Placement[group] {
		m, _ := r.ByName(name)
		ids = append(ids, m.ID)
	}
	return ids
}

// BlobHolders returns the nodes that should hold a group's blobs.
func (r *Roster) BlobHolders(group int) []NodeID {
	ids := r.Holders(group)
	if arbiter, host := r.OverflowOf(group); host != 0 {
		ids[slices.Index(ids, arbiter)] = host
	}
	return ids
}

// OverflowOf returns the nodes of a group's [Overflow], or zeros.
func (r *Roster) OverflowOf(group int) (arbiter, host NodeID) {
	o, ok := r.Overflows[group]
	if !ok {
		return 0, 0
	}
	a, _ := r.ByName(o.Arbiter)
	h, _ := r.ByName(o.Host)
	return a.ID, h.ID
}

// OtherZone returns the holder that must have a blob too for it to outlive a zone, if an [Overflow] has put all these replicas in one. Otherwise it returns zero.
func (r *Roster) OtherZone(group int, replicas []uint64) NodeID {
	host, overflows := r.ByName(r.Overflows[group].Host)
	elsewhere := func(node NodeID) bool {
		m, _ := r.ByID(node)
		return m.Domain() != host.Domain()
	}
	if !overflows || len(replicas) == 0 || slices.ContainsFunc(replicas, func(id uint64) bool { return elsewhere(NodeOf(id)) }) {
		return 0
	}
	for _, node := range r.BlobHolders(group) {
		if elsewhere(node) {
			return node
		}
	}
	return 0
}

// ErrTooFew refuses a change that would leave fewer nodes than copies.
var ErrTooFew = errors.New("a store needs three nodes: add another first")

// With returns a roster in which m is added, or takes the place of the member with its name.
func (r *Roster) With(m Member) (*Roster, error) {
	if r.Former[m.ID] != 0 {
		return nil, fmt.Errorf("node %s is no longer a member", m.Name)
	}
	others := slices.DeleteFunc(slices.Clone(r.Members), func(o Member) bool { return o.Name == m.Name })
	members := append(others, m)
	if len(active(members)) < Copies {
		return nil, ErrTooFew
	}
	return r.next(func(n *Roster) {
		n.Members = members
		if old, ok := r.ByName(m.Name); ok && old.ID != m.ID {
			n.Former[old.ID] = Replaced
		}
	}), nil
}

// Without returns a roster that forgets a leaving member, once no group has a replica on it.
func (r *Roster) Without(id NodeID) *Roster {
	return r.next(func(n *Roster) {
		n.Members = slices.DeleteFunc(n.Members, func(m Member) bool { return m.ID == id })
		n.Former[id] = Removed
	})
}

// WithAway returns a roster in which so many of the nodes are away as leave enough others, or [ErrTooFew] for none.
func (r *Roster) WithAway(nodes []NodeID) (*Roster, error) {
	spare := len(active(r.Members)) - Copies
	if spare <= 0 {
		return nil, ErrTooFew
	}
	return r.next(func(n *Roster) {
		for i, m := range n.Members {
			n.Members[i].Away = m.Away || slices.Contains(nodes[:min(spare, len(nodes))], m.ID)
		}
	}), nil
}

// Measured returns the same version of the roster, whose next placement goes by that room.
func (r *Roster) Measured(room Room) *Roster {
	n := *r
	n.Room = room
	return &n
}

// Rebalanced returns the next roster if its room calls for another placement, or else nil.
func (r *Roster) Rebalanced() *Roster {
	n := r.next(func(*Roster) {})
	if slices.EqualFunc(n.Placement, r.Placement, slices.Equal) && maps.Equal(n.Overflows, r.Overflows) {
		return nil
	}
	return n
}

func (r *Roster) next(change func(*Roster)) *Roster {
	n := r.changed(change)
	n.Placement, n.Overflows = place(n)
	return n
}

func (r *Roster) changed(change func(*Roster)) *Roster {
	n := *r
	n.Version++
	n.Members = slices.Clone(r.Members)
	n.Former = map[NodeID]Fate{}
	maps.Copy(n.Former, r.Former)
	change(&n)
	slices.SortFunc(n.Members, func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	return &n
}

func active(members []Member) []Member {
	return slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.Leaving || m.Away })
}
