package member

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/roster"
)

// PingPath is where a node serves [View.ServePing].
const PingPath = "/peer/ping"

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
	Fill     Fill          `cbor:",omitzero"`  // only in the answer
	Stall    time.Duration `cbor:",omitempty"` // of the disk; only in the answer
	// From is the caller, if its roster lists it otherwise.
	From *roster.Member `cbor:",omitempty"`
}

// gossip is the last that each other node has said. It guides, but safety never rests on its being fresh.
type gossip struct {
	mu     sync.RWMutex
	heard  map[roster.NodeID][]holding
	fills  map[roster.NodeID]Fill
	stalls map[roster.NodeID]time.Duration
	// adopting is held while a roster that was heard waits for the disk.
	adopting sync.Mutex
}

func (v *View) holding(group int) holding {
	r := v.local.Host.Report(group)
	h := holding{Replica: r.Replica, Leader: r.Leader, Seats: r.Seats}
	// The ledger learns of an entry before the report does, so it is asked second.
	if missing, audited := v.local.Ledger.Missing(group); audited && missing == 0 {
		h.WholeAt = r.Index
	}
	return h
}

// ServePing answers [View.Ping].
func (v *View) ServePing(_ context.Context, ping exchange) (exchange, error) {
	if ping.Roster != nil {
		v.hear(ping.Roster)
	}
	if ping.From != nil {
		v.unlisted.Store(ping.From.Name, *ping.From)
	}
	r := v.roster.Load()
	p := exchange{Version: r.Version, Fill: v.FillOf(v.local.Self.ID), Stall: v.Stall(v.local.Self.ID)}
	if r.Version > ping.Version {
		p.Roster = r
	}
	for g := range v.Groups() {
		p.Holdings = append(p.Holdings, v.holding(g))
	}
	return p, nil
}

// Ping exchanges news with a member.
func (v *View) Ping(ctx context.Context, to roster.NodeID) {
	var p exchange
	r := v.roster.Load()
	ping := exchange{Version: r.Version}
	if listed, _ := r.ByID(v.local.Self.ID); listed.Addr != v.cfg.Addr {
		ping.From = new(v.Member())
	}
	if v.local.Mesh.Call(ctx, to, PingPath, ping, nil, &p) != nil || len(p.Holdings) != v.Groups() {
		v.claimAddress(ctx, r, to)
		return // the mesh keeps track of who answers
	}
	v.gossip.mu.Lock()
	if v.gossip.heard == nil {
		v.gossip.heard, v.gossip.fills = map[roster.NodeID][]holding{}, map[roster.NodeID]Fill{}
		v.gossip.stalls = map[roster.NodeID]time.Duration{}
	}
	v.gossip.heard[to], v.gossip.fills[to], v.gossip.stalls[to] = p.Holdings, p.Fill, p.Stall
	v.gossip.mu.Unlock()
	select {
	case v.heard <- struct{}{}:
	default:
	}
	if p.Roster != nil {
		v.hear(p.Roster)
	} else if p.Version < r.Version {
		_ = v.local.Mesh.Call(ctx, to, PingPath, exchange{Version: r.Version, Roster: r}, nil, nil) // or at the next ping
	}
}

// hear adopts a roster from the gossip, which will bring it again if need be. Once the node serves, no ping waits for its disk.
func (v *View) hear(r *roster.Roster) {
	if !v.serving.Load() {
		v.adopt(r)
	} else if v.gossip.adopting.TryLock() {
		v.adopters.Go(func() {
			defer v.gossip.adopting.Unlock()
			v.adopt(r)
		})
	}
}

// adopt switches to a committed roster, unless the node has a newer one.
func (v *View) adopt(r *roster.Roster) {
	v.rosterMu.Lock()
	defer v.rosterMu.Unlock()
	if r.Version <= v.roster.Load().Version {
		return
	}
	batch := v.local.DB.NewBatch()
	defer batch.Close()
	if err := v.saveRoster(batch, r); err != nil {
		v.local.Fail(err)
		return
	}
	v.roster.Store(r)
	v.local.Mesh.Connect(r.Members)
	// A lost disk may have known seats that its group, rebuilt without it, never had.
	v.gossip.mu.Lock()
	maps.DeleteFunc(v.gossip.heard, func(id roster.NodeID, _ []holding) bool { return r.Former[id] == roster.Replaced })
	v.gossip.mu.Unlock()
	v.local.Log.Info("the store's members have changed", "version", r.Version, "members", len(r.Members))
}

// Room returns what the node has left once it has all its copies. One that has not told yet is taken to have plenty.
func (f Fill) Room() float64 {
	if f.Used == 0 {
		return math.Inf(1)
	}
	return float64(f.Free - f.Owed)
}

// A Fill says how full a node is. It travels with the gossip.
type Fill struct {
	// Share is the part in use of the room that the node has for data.
	Share float64
	// Full says that the node takes no more data.
	Full bool
	// Used and Free are the bytes behind Share.
	Used, Free int64
	// Owed is the part of Free that will go to copies which the node lacks.
	Owed int64 `cbor:",omitempty"`
}

// FillOf returns how full a node has last said it is, or the zero Fill.
func (v *View) FillOf(node roster.NodeID) Fill {
	if mine := v.fill.Load(); mine != nil && node == v.local.Self.ID {
		return *mine
	}
	v.gossip.mu.RLock()
	defer v.gossip.mu.RUnlock()
	return v.gossip.fills[node]
}
