package member

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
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
	Version uint64
	Roster  *roster.Roster
	// Brief is set in each ping, or a node of version 6 would answer without Replicas.
	Brief    bool            `cbor:",omitempty"`
	Replicas map[int]holding `cbor:",omitempty"`
	// Unsplit has those of the node's groups that are not yet one of Groups, and whether each is lending.
	Unsplit map[int]bool `cbor:",omitempty"`
	Groups  int          `cbor:",omitempty"`
	// Independent has those of its new groups that need nothing more of their parents on that node.
	Independent []int `cbor:",omitempty"`
	// News says which nodes the one that answers has lately found to have become sound, or to have ceased to be.
	News  map[roster.NodeID]bool `cbor:",omitempty"`
	Fill  Fill                   `cbor:",omitzero"`  // only in the answer
	Stall time.Duration          `cbor:",omitempty"` // of the disk; only in the answer
	// From is the caller, if its roster lists it otherwise.
	From *roster.Member `cbor:",omitempty"`
}

// A hearing is an answer, and when it was asked for.
type hearing struct {
	exchange
	asked time.Time
}

// newsLife is for how long a node passes on that another has failed or recovered.
const newsLife = 5 * time.Second

// gossip is the last that each other node has said. It guides, but safety never rests on its being fresh.
type gossip struct {
	mu    sync.RWMutex
	heard map[roster.NodeID]hearing
	// byGroup has the nodes that have told of a replica of each group.
	byGroup map[int][]roster.NodeID
	// unsound has the nodes that were silent or stuck at their last ping, and changed when that has lately changed.
	unsound map[roster.NodeID]bool
	changed map[roster.NodeID]time.Time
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
	own := v.local.Host.Groups()
	p.Replicas, p.Unsplit, p.Groups, p.News = make(map[int]holding, len(own)), v.unsplit(r, own), len(r.Placement), v.gossip.news()
	for _, g := range own {
		if p.Replicas[g] = v.holding(g); r.Splitting && v.local.Ledger.Independent(g) {
			p.Independent = append(p.Independent, g)
		}
	}
	return p, nil
}

// Ping exchanges news with a member.
func (v *View) Ping(ctx context.Context, to roster.NodeID) {
	var p exchange
	r := v.roster.Load()
	ping, asked := exchange{Version: r.Version, Brief: true}, time.Now()
	defer func() { v.gossip.judge(to, v.sound(to)) }()
	if listed, _ := r.ByID(v.local.Self.ID); listed.Addr != v.cfg.Addr {
		ping.From = new(v.Member())
	}
	if v.local.Mesh.Call(ctx, to, PingPath, ping, nil, &p) != nil {
		v.claimAddress(ctx, r, to)
		return // the mesh keeps track of who answers
	}
	v.gossip.note(to, hearing{exchange{Groups: p.Groups, Replicas: p.Replicas, Unsplit: p.Unsplit, Independent: p.Independent, Fill: p.Fill, Stall: p.Stall}, asked})
	chans.Signal(v.heard)
	for node, sound := range p.News {
		if sound != v.sound(node) {
			v.local.Mesh.Hasten(node)
		}
	}
	if p.Roster != nil {
		v.hear(p.Roster)
	} else if p.Version < r.Version {
		_ = v.local.Mesh.Call(ctx, to, PingPath, exchange{Version: r.Version, Roster: r}, nil, nil) // or at the next ping
	}
}

func (v *View) sound(node roster.NodeID) bool { return v.local.Mesh.Alive(node) && !v.Stuck(node) }

// survey pings nodes, and reports whether each has answered a ping that was sent after the call.
func (v *View) survey(nodes []roster.NodeID) bool {
	began := time.Now()
	var pings sync.WaitGroup
	for _, node := range nodes {
		if node != v.local.Self.ID {
			pings.Go(func() { v.local.Mesh.Ping(v.local.Ctx, node) })
		}
	}
	pings.Wait()
	return !slices.ContainsFunc(nodes, func(node roster.NodeID) bool { return node != v.local.Self.ID && v.gossip.of(node).asked.Before(began) })
}

func (g *gossip) of(node roster.NodeID) hearing {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.heard[node]
}

// note keeps what a node has said, unless it has answered a later ping.
func (g *gossip) note(node roster.NodeID, h hearing) {
	g.mu.Lock()
	defer g.mu.Unlock()
	old := g.heard[node]
	if h.asked.Before(old.asked) {
		return
	}
	for group := range old.Replicas {
		if _, stays := h.Replicas[group]; !stays {
			g.byGroup[group] = slices.DeleteFunc(g.byGroup[group], func(other roster.NodeID) bool { return other == node })
		}
	}
	for group := range h.Replicas {
		if _, known := old.Replicas[group]; !known {
			g.byGroup[group] = append(g.byGroup[group], node)
		}
	}
	g.heard[node] = h
}

func (g *gossip) judge(node roster.NodeID, sound bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unsound[node] == sound {
		g.unsound[node], g.changed[node] = !sound, time.Now()
	}
	maps.DeleteFunc(g.changed, func(_ roster.NodeID, at time.Time) bool { return time.Since(at) > newsLife })
}

func (g *gossip) news() map[roster.NodeID]bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	news := map[roster.NodeID]bool{}
	for node := range g.changed {
		news[node] = !g.unsound[node]
	}
	return news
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
	old := v.roster.Load()
	if r.Version <= old.Version {
		return
	}
	batch := v.local.DB.NewBatch()
	defer batch.Close()
	if err := v.saveRoster(batch, r); err != nil {
		v.local.Fail(err)
		return
	}
	if len(r.Placement) > len(old.Placement) {
		if err := v.cfg.Grow(len(r.Placement)); err != nil {
			v.local.Fail(err)
			return
		}
	}
	v.roster.Store(r)
	v.connect(r.Members)
	// A lost disk may have known seats that its group, rebuilt without it, never had.
	for _, m := range old.Members {
		if r.Former[m.ID] == roster.Replaced || r.RecoveredSince(old) && !v.local.Mesh.Alive(m.ID) {
			v.gossip.note(m.ID, hearing{asked: time.Now()})
		}
	}
	for g := old.Established(); old.Splitting && !r.Splitting && g < len(r.Placement); g++ {
		v.Refresh(g)
	}
	for _, g := range v.local.Host.Groups() {
		if (old.Overflows[g].Arbiter == v.local.Self.Name) != (r.Overflows[g].Arbiter == v.local.Self.Name) {
			v.local.Ledger.Reset(g)
		}
	}
	v.local.Log.Info("the store's members have changed", "version", r.Version, "members", len(r.Members), "groups", len(r.Placement))
}

// Room returns what the node has left once it has all the copies that it will take. One that has not told yet is taken to have plenty.
func (f Fill) Room() float64 {
	if f.Used == 0 {
		return math.Inf(1)
	}
	return float64(f.Free - f.Owed + f.Deferred)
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
	// Deferred is the part of Owed that waits for more room than the node has.
	Deferred int64 `cbor:",omitempty"`
	// Apart is the part of Used that does not move with the groups.
	Apart int64 `cbor:",omitempty"`
	// Dead is the part of Apart that is deleted, and not yet freed.
	Dead int64 `cbor:",omitempty"`
}

// FillOf returns how full a node has last said it is, or the zero Fill.
func (v *View) FillOf(node roster.NodeID) Fill {
	if mine := v.fill.Load(); mine != nil && node == v.local.Self.ID {
		return *mine
	}
	return v.gossip.of(node).Fill
}
