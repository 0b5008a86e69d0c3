// Package life decides what a worker does with each of its actors, as a state machine without I/O.
//
// An instance comes about in one way: it is rebuilt frozen, its head is swapped, and it is
// thawed. A move's target and a failover's successor only rebuild early, and a follower runs it unheard until
// its cut is committed. It leaves in one way too:
// it is stopped and cut, the target rebuilds that cut, and one swap commits it and names the target.
// Until that swap is sent, any failure thaws the source. Once it is sent, the source never runs
// again, unless a later worker process first makes a swap of its own that rules it out.
//
// Only the worker that a head names gives that head away while its lease lives, unless it has
// reported the epoch as spent. It lets one instance of an epoch be heard at most.
//
// The caller passes in events, then calls [Node.Ready] and carries out the result. Each actor
// has one step on its instance under way at most, so steps need no locks between them.
package life

import (
	"maps"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A Node is the actors of one worker process. It is not safe for concurrent use.
// Its times are readings of the clock that its lease's deadline is on.
type Node struct {
	// Room, if not nil, returns the bytes of memory that are left beside the instances which have been rebuilt.
	Room func() int64
	// SwapRoom is the same for the cold pages of an actor that arrives.
	SwapRoom func() int64
	// DiskRoom, if not nil, returns the bytes for files that are left beside the instances which run.
	DiskRoom func() int64

	self          heads.Owner
	now, deadline time.Duration
	actors        map[string]*life
	timers        timers.Queue[*life]
	// inherited is the earlier process's lease, while that stands in for an open one.
	inherited string
	places    places
	failovers places
	ready     Ready
	// cordon is not 0 while no actor may be added. Offers has, by actor, the Prepare of each move that may yet end here.
	cordon    uint64
	offers    map[string]*Order
	offerEnds timers.Queue[string]
	// stopping is set by TurnAway, and fault by SetFault.
	stopping bool
	fault    error
}

// Ready is what the caller must do.
type Ready struct {
	// Steps must each end in [Node.Done], even if they are canceled.
	Steps []*Step
	// Canceled holds earlier steps that should give up.
	Canceled []*Step
	Replies  []Reply
	// Reprieves must be passed to the fence before any further step begins.
	Reprieves []Reprieve
	// Changed says that the Report may differ.
	Changed bool
}

// New returns a node with no lease and no actors, which restores up to coldStarts of one tenant's from the store at once.
// A crowd that shares a slow store would all run out of time together.
func New(name string, coldStarts int) *Node {
	return &Node{
		self: heads.Owner{Node: name}, places: places{usual: coldStarts, held: map[string]int{}},
		failovers: places{usual: coldStarts, held: map[string]int{}},
		actors:    map[string]*life{}, offers: map[string]*Order{},
	}
}

func (n *Node) life(id string) *life {
	l := n.actors[id]
	if l == nil {
		l = &life{node: n, id: id}
		n.actors[id] = l
	}
	return l
}

func (n *Node) sorted() []*life {
	all := make([]*life, 0, len(n.actors))
	for _, id := range slices.Sorted(maps.Keys(n.actors)) {
		all = append(all, n.actors[id])
	}
	return all
}

// Recovered adds an instance that an earlier process has left, and that the fence lets run until deadline.
func (n *Node) Recovered(now time.Duration, id string, epoch uint64, deadline time.Duration) {
	n.now = now
	l := n.life(id)
	l.ran = epoch
	l.instance = instance{plan: Plan{Epoch: epoch}, owner: heads.Owner{Node: n.self.Node}, custody: custody{safeUntil: deadline}}
	l.fence()
	l.advance()
}

// SetLease says which lease is open, if any, and until when it is granted. With none, that is the inherited one's deadline.
func (n *Node) SetLease(now time.Duration, lease string, deadline time.Duration) {
	n.now, n.deadline = now, deadline
	if lease == n.self.Lease {
		return
	}
	n.self.Lease, n.inherited = lease, ""
	for _, l := range n.sorted() {
		l.retryAt, l.vouchedUntil = 0, 0
		l.callOff()
		l.advance()
	}
}

// grants reports whether lease is the open one, and has not run out.
func (n *Node) grants(lease string) bool {
	return lease != "" && lease == n.self.Lease && n.now < n.deadline
}

// Exited says that the program of an instance has ended.
func (n *Node) Exited(now time.Duration, id string, code int) {
	n.now = now
	if l := n.actors[id]; l != nil && l.state != Gone {
		if l.exit = &code; l.state == HandingOver || l.state == Suspending {
			l.callOff()
		}
		l.advance()
	}
}

// Broke says that an instance cannot go on.
func (n *Node) Broke(now time.Duration, id string, cause error) {
	n.now = now
	l := n.actors[id]
	switch {
	case l == nil || l.state == Gone:
		return
	case l.adoption == nil:
		l.interrupt(cause)
	case l.step == nil || l.step.Kind != End: // Otherwise the adoption itself has ended it.
		l.adoption.spoil()
	}
	l.advance()
}

// Impatient says that an instance has waited as long for the outside as its program can be relied on to. If it is still
// unheard, it is discarded, and its cut runs again only once that is committed. Impatient reports whether it has had that effect.
func (n *Node) Impatient(now time.Duration, id string) bool {
	n.now = now
	l := n.actors[id]
	if l == nil || l.adoption == nil {
		return false
	}
	if runs := l.step == nil && l.state == Unheard || l.step != nil && l.step.Kind == Thaw; !runs {
		return false
	}
	l.adoption.spoiled, l.adoption.needsOutside = true, true
	l.advance()
	return true
}

// Done takes the result of a step.
func (n *Node) Done(now time.Duration, s *Step, r Result) {
	n.now = now
	if l := n.actors[s.ID]; l != nil && l.step == s {
		l.step = nil
		s.then(r)
		l.advance()
	} else if l != nil && slices.Contains(l.aside, s) {
		l.aside = slices.DeleteFunc(l.aside, func(other *Step) bool { return other == s })
		s.then(r)
		l.advance()
	}
}

// Next returns when Ready is next due, if no event comes first.
func (n *Node) Next() time.Duration { return min(n.timers.Next(), n.offerEnds.Next()) }

// Ready lets time pass and returns what is to be done.
func (n *Node) Ready(now time.Duration) Ready {
	n.now = now
	for l, ok := n.timers.Pop(now); ok; l, ok = n.timers.Pop(now) {
		n.ready.Changed = n.ready.Changed || l.stuck()
		l.advance()
	}
	for id, ok := n.offerEnds.Pop(now); ok; id, ok = n.offerEnds.Pop(now) {
		n.setOffer(id, nil)
	}
	n.failovers.fill()
	n.places.fill()
	n.keep()
	ready := n.ready
	n.ready = Ready{}
	return ready
}

// An Epoch names one instance.
type Epoch struct {
	ID    string
	Epoch uint64
}

// Spent is an epoch that has ended here. Unrun says that it never ran, if it was had under the open lease.
type Spent struct {
	ID    string
	Epoch uint64
	Unrun bool
}

// A Report is what the leader should know of a node.
type Report struct {
	// Running has the instances whose heads name Lease, the open one, and those of Kept that have waited long for that.
	Lease   string
	Running []Epoch
	// Kept has the actors that may run here although their heads name an earlier lease.
	Kept []string
	// Spent has the epochs that have ended here, although their heads may still name this worker.
	Spent []Spent
	// Standbys has the epochs elsewhere for which a frozen successor waits here.
	Standbys []Epoch
	// Stuck has those of Running that are.
	Stuck []Stuck
	// Cordon is the one that it keeps to, if not 0. Arriving then has the only other actors that may ever run here.
	Cordon   uint64
	Arriving []Epoch
}

// Report describes the node.
func (n *Node) Report() Report {
	self := heads.Owner{Node: n.self.Node, Lease: n.renewed()}
	r := Report{Lease: self.Lease, Cordon: n.cordon, Arriving: n.arriving()}
	for _, l := range n.sorted() {
		kept := l.kept()
		if kept != notKept {
			r.Kept = append(r.Kept, l.id)
		}
		switch {
		case l.state.thawed() && l.owner == self || kept == keptHeard:
			r.Running = append(r.Running, Epoch{l.id, l.plan.Epoch})
			if l.stuck() {
				s := Stuck{ID: l.id, Epoch: l.plan.Epoch}
				if l.step.Kind == Commit {
					s.Cut, s.To = heads.LastCut{Kept: l.lastCut, Accepts: l.step.Accepts}, l.step.Owner
				}
				r.Stuck = append(r.Stuck, s)
			}
		case l.spent != 0:
			r.Spent = append(r.Spent, Spent{l.id, l.spent, l.spent > l.ran && n.inherited == ""}) // What that process ran is not known.
		case l.standsBy():
			r.Standbys = append(r.Standbys, Epoch{l.id, l.preparedBy.Epoch})
		}
	}
	return r
}

// Census counts the instances in each state.
func (n *Node) Census() map[State]int {
	counts := map[State]int{}
	for _, l := range n.actors {
		if l.state != Gone {
			counts[l.state]++
		}
	}
	return counts
}
