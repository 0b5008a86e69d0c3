package member

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

// Config says how a node finds its store, and what it tells the other members.
type Config struct {
	// Addr is where they reach it.
	Addr, Zone string
	// Peers are the founders' addresses, and Groups the number of groups in a store that they found.
	Peers  []string
	Groups int
	// Stall returns how long the node has been waiting for its disk.
	Stall func() time.Duration
	// Grow prepares the node for so many groups.
	Grow func(groups int) error
	// HasAside reports whether the node has metadata in [AsideDir].
	HasAside func() bool
	// Now reads the wall clock.
	Now func() time.Time
}

// A View is what one run of a node knows of its store's members and their replicas. Goroutines may share it.
// Until [View.FindStore] has returned, it only answers hellos and notes claims.
type View struct {
	cfg   Config
	local *Local

	waiting atomic.Pointer[string] // what keeps the node out of the store
	serving atomic.Bool
	claims  claims
	// founded is on the monotonic clock, and is set before the first roster. [View.KeepAge] owns ageNote from then on.
	founded time.Time
	ageNote ageNote

	rosterMu sync.Mutex // held while a newer roster is adopted
	roster   atomic.Pointer[roster.Roster]
	adopters sync.WaitGroup

	gossip gossip
	heard  chan struct{}
	fill   atomic.Pointer[Fill]
	// unlisted has, by name, each roster.Member that has called from another address or disk than its roster lists.
	unlisted sync.Map
}

// NewView returns the view of a node that knows no store yet.
func NewView(local *Local, cfg Config) *View {
	return &View{cfg: cfg, local: local, heard: make(chan struct{}, 1), gossip: gossip{
		heard: map[roster.NodeID]hearing{}, byGroup: map[int][]roster.NodeID{}, unsound: map[roster.NodeID]bool{}, changed: map[roster.NodeID]time.Time{},
	}}
}

// Roster returns the newest roster that the node has adopted, or nil before the first.
func (v *View) Roster() *roster.Roster { return v.roster.Load() }

// Connect has the mesh call the members of the roster.
func (v *View) Connect() {
	v.rosterMu.Lock()
	defer v.rosterMu.Unlock()
	v.connect(v.roster.Load().Members)
}

func (v *View) connect(members []roster.Member) {
	v.local.Mesh.Connect(members)
	v.chooseNear()
}

// leastNear is how many members a node keeps in close touch with, though it shares groups with fewer. They witness its disk.
const leastNear = 5

// chooseNear has the mesh keep in close touch with the nodes that share a group with this one, or are to.
func (v *View) chooseNear() {
	r, near := v.roster.Load(), map[roster.NodeID]bool{v.local.Self.ID: true}
	for _, g := range v.ownGroups(r) {
		for _, node := range v.concerned(r, g, v.local.Host.Report(g).Seats) {
			near[node] = true
		}
	}
	at := slices.IndexFunc(r.Members, func(m roster.Member) bool { return m.Name >= v.local.Self.Name })
	for i := 0; i < len(r.Members) && len(near) <= leastNear; i++ {
		if m := r.Members[(at+1+i)%len(r.Members)]; !m.Away {
			near[m.ID] = true
		}
	}
	delete(near, v.local.Self.ID)
	if nodes := slices.Sorted(maps.Keys(near)); !slices.Equal(nodes, v.local.Mesh.Near()) {
		v.local.Mesh.SetNear(nodes)
	}
}

// ownGroups returns those groups of a roster of which the node has a replica.
func (v *View) ownGroups(r *roster.Roster) []int {
	own := v.local.Host.Groups()
	n, _ := slices.BinarySearch(own, len(r.Placement))
	return own[:n]
}

// Serve notes that the node has started all its parts.
func (v *View) Serve() { v.serving.Store(true) }

// Serving reports whether it has.
func (v *View) Serving() bool { return v.serving.Load() }

// Waiting returns what [View.Await] was last told.
func (v *View) Waiting() (why string) {
	if noted := v.waiting.Load(); noted != nil {
		why = *noted
	}
	return why
}

// Heard has a value once a member has answered a ping. It is for one receiver.
func (v *View) Heard() <-chan struct{} { return v.heard }

// SetFill has the gossip tell how full this node is.
func (v *View) SetFill(mine Fill) { v.fill.Store(&mine) }

// Wait returns once no roster is being saved. The mesh must have been closed.
func (v *View) Wait() { v.adopters.Wait() }

// AsCalled returns what a member has said of itself, if that differs from the roster.
func (v *View) AsCalled(m roster.Member) roster.Member {
	if said, ok := v.unlisted.Load(m.Name); ok {
		return said.(roster.Member)
	}
	return m
}

// FollowMoves calls members where they now are. The roster may not be able to say so until this node votes.
func (v *View) FollowMoves() {
	v.rosterMu.Lock()
	defer v.rosterMu.Unlock()
	members := slices.Clone(v.roster.Load().Members)
	for i, m := range members {
		if said := v.AsCalled(m); said.ID == m.ID {
			members[i].Addr = said.Addr
		}
	}
	v.connect(members)
}

// Succeeded reports whether another disk answers under a member's name.
func (v *View) Succeeded(m roster.Member) bool {
	ctx, cancel := context.WithTimeout(v.local.Ctx, time.Second)
	defer cancel()
	var h hello
	return v.local.Client.Call(ctx, v.AsCalled(m).Addr, HelloPath, greeting{}, &h) == nil && h.Member.Name == m.Name && h.Member.ID != m.ID
}

// Member describes this node as the roster should list it.
func (v *View) Member() roster.Member {
	return roster.Member{Name: v.local.Self.Name, Addr: v.cfg.Addr, ID: v.local.Self.ID, Zone: v.cfg.Zone, Level: uint32(version.Current)}
}

// HasAside reports whether the node has metadata in [AsideDir].
func (v *View) HasAside() bool { return v.cfg.HasAside() }

// Groups returns the number of the store's groups.
func (v *View) Groups() int { return len(v.roster.Load().Placement) }

// Await notes why the node is not in the store yet.
func (v *View) Await(why error) {
	if old := v.waiting.Swap(new(why.Error())); old == nil || *old != why.Error() {
		v.local.Log.Info("waiting to join the store", "why", why)
	}
}

// ErrStarting refuses a request to a node that does not serve yet.
var ErrStarting = fmt.Errorf("%w: this node is starting", catalog.ErrUnavailable)

// CheckServing fails unless the node may answer for the store.
func (v *View) CheckServing() error {
	switch {
	case !v.serving.Load():
		return ErrStarting
	case v.claims.elder.recent():
		return errSecondStore
	}
	return nil
}

// YieldIfReplaced ends the node's life if another disk has taken its name.
func (v *View) YieldIfReplaced() bool {
	replaced := v.roster.Load().Former[v.local.Self.ID] == roster.Replaced
	if replaced {
		v.local.Fail(fmt.Errorf("%w: another has taken its place", ErrOutdated))
	}
	return replaced
}
