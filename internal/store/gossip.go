package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

const pingPath = "/peer/ping"

// A holding is what a node says about its replica of a group. The zero value is no replica.
type holding struct {
	_       struct{} `cbor:",toarray"`
	Replica uint64
	Leader  uint64
	Seats   groups.Seats
	// WholeAt is an index as of which the replica has every blob, or zero.
	WholeAt uint64
}

// An exchange is a ping or its answer. Whichever side has the newer roster sends it.
type exchange struct {
	Version  uint64
	Roster   *roster.Roster
	Holdings []holding     // by group; only in the answer
	Fill     fill          `cbor:",omitzero"`  // only in the answer
	Stall    time.Duration `cbor:",omitempty"` // of the disk; only in the answer
	// From is the caller, if its roster lists it otherwise.
	From *roster.Member `cbor:",omitempty"`
}

// gossip is the last that each other node has said. It guides, but safety never rests on its being fresh.
type gossip struct {
	mu     sync.RWMutex
	heard  map[roster.NodeID][]holding
	fills  map[roster.NodeID]fill
	stalls map[roster.NodeID]time.Duration
	// adopting is held while a roster that was heard waits for the disk.
	adopting sync.Mutex
}

func (n *node) holding(group int) holding {
	r := n.host.Report(group)
	h := holding{Replica: r.Replica, Leader: r.Leader, Seats: r.Seats}
	// The ledger learns of an entry before the report does, so it is asked second.
	if missing, audited := n.ledger.Missing(group); audited && missing == 0 {
		h.WholeAt = r.Index
	}
	return h
}

func (n *node) servePing(_ context.Context, ping exchange) (exchange, error) {
	if ping.Roster != nil {
		n.hear(ping.Roster)
	}
	if ping.From != nil {
		n.company.unlisted.Store(ping.From.Name, *ping.From)
	}
	r := n.roster.Load()
	p := exchange{Version: r.Version, Fill: n.fillOf(n.me.ID), Stall: n.stall(n.me.ID)}
	if r.Version > ping.Version {
		p.Roster = r
	}
	for g := range n.groups() {
		p.Holdings = append(p.Holdings, n.holding(g))
	}
	return p, nil
}

func (n *node) ping(ctx context.Context, to roster.NodeID) {
	var p exchange
	r := n.roster.Load()
	ping := exchange{Version: r.Version}
	if listed, _ := r.ByID(n.me.ID); listed.Addr != n.cfg.PeerAdvertise {
		ping.From = new(n.member())
	}
	if n.mesh.Call(ctx, to, pingPath, ping, nil, &p) != nil || len(p.Holdings) != n.groups() {
		n.claimAddress(ctx, r, to)
		return // the mesh keeps track of who answers
	}
	n.gossip.mu.Lock()
	if n.gossip.heard == nil {
		n.gossip.heard, n.gossip.fills = map[roster.NodeID][]holding{}, map[roster.NodeID]fill{}
		n.gossip.stalls = map[roster.NodeID]time.Duration{}
	}
	n.gossip.heard[to], n.gossip.fills[to], n.gossip.stalls[to] = p.Holdings, p.Fill, p.Stall
	n.gossip.mu.Unlock()
	n.company.alert()
	if p.Roster != nil {
		n.hear(p.Roster)
	} else if p.Version < r.Version {
		_ = n.mesh.Call(ctx, to, pingPath, exchange{Version: r.Version, Roster: r}, nil, nil) // or at the next ping
	}
}

// hear adopts a roster from the gossip, which will bring it again if need be. Once the node serves, no ping waits for its disk.
func (n *node) hear(r *roster.Roster) {
	if !n.serving.Load() {
		n.adopt(r)
	} else if n.gossip.adopting.TryLock() {
		n.servers.Go(func() {
			defer n.gossip.adopting.Unlock()
			n.adopt(r)
		})
	}
}

// adopt switches to a committed roster, unless the node has a newer one.
func (n *node) adopt(r *roster.Roster) {
	n.rosterMu.Lock()
	defer n.rosterMu.Unlock()
	if r.Version <= n.roster.Load().Version {
		return
	}
	if err := n.db.Set(rosterKey, record.Encode(r), pebble.Sync); err != nil {
		n.fail(err)
		return
	}
	n.roster.Store(r)
	n.mesh.Connect(r.Members)
	// A lost disk may have known seats that its group, rebuilt without it, never had.
	n.gossip.mu.Lock()
	maps.DeleteFunc(n.gossip.heard, func(id roster.NodeID, _ []holding) bool { return r.Former[id] == roster.Replaced })
	n.gossip.mu.Unlock()
	n.cfg.Log.Info("the store's members have changed", "version", r.Version, "members", len(r.Members))
}

// holdings returns the replicas of a group that have a state, those with the newest seats first.
func (n *node) holdings(group int) []holding {
	all := []holding{n.holding(group)}
	n.gossip.mu.RLock()
	for _, heard := range n.gossip.heard {
		all = append(all, heard[group])
	}
	n.gossip.mu.RUnlock()
	all = slices.DeleteFunc(all, func(h holding) bool { return h.Seats.Since == 0 })
	slices.SortFunc(all, func(a, b holding) int { return cmp.Compare(b.Seats.Since, a.Seats.Since) })
	return all
}

// Seats implements replicator.Store.
func (n *node) Seats(group int) groups.Seats { return n.seatsKnownTo(1, group) }

// seatsKnownTo returns the newest seats that so many replicas have applied, or none.
func (n *node) seatsKnownTo(replicas, group int) groups.Seats {
	if all := n.holdings(group); len(all) >= replicas {
		return all[replicas-1].Seats
	}
	return groups.Seats{}
}

// Excused implements replicator.Store.
func (n *node) Excused(group int) bool {
	r := n.roster.Load()
	_, member := r.ByID(n.me.ID)
	if r.Former[n.me.ID] != roster.Removed && (!member || slices.Contains(r.Holders(group), n.me.ID)) {
		return false
	}
	all := n.holdings(group)
	return !slices.ContainsFunc(r.Holders(group), func(node roster.NodeID) bool {
		return !n.mesh.Alive(node) || !slices.ContainsFunc(all, func(h holding) bool {
			return roster.NodeOf(h.Replica) == node && slices.Contains(all[0].Seats.Voters, h.Replica) && h.WholeAt >= all[0].Seats.Since
		})
	})
}

// A survey is a node's knowledge of one group's replicas, as groups.Peers.
type survey struct {
	*node
	all []holding
}

func (s survey) Steady(node roster.NodeID) bool { return s.mesh.Steady(node) && !s.Stuck(node) }

func (s survey) WholeAt(replica uint64) uint64 {
	if i := slices.IndexFunc(s.all, func(h holding) bool { return h.Replica == replica }); i >= 0 {
		return s.all[i].WholeAt
	}
	return 0
}
