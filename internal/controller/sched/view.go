package sched

import (
	"cmp"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/lease"
)

// A State is how an actor is doing, as users see it.
type State string

// The states of an actor.
const (
	StatePending     State = "pending"
	StateStarting    State = "starting"
	StateRunning     State = "running"
	StateMoving      State = "moving"
	StateUnreachable State = "unreachable"
	StateSuspended   State = "suspended"
	StateExited      State = "exited"
	StateRemoving    State = "removing"
)

// A View describes an actor at one moment.
type View struct {
	Record
	State State
	// Node runs it or is starting it. Address is set only if it runs there.
	Node, Address     string
	Epoch             uint64
	Reason, LastError string
	// Busy says that an earlier request is not over.
	Busy bool
	// Failures counts the steps that have failed in a row.
	Failures   int
	BadCommand bool
}

// Lookup returns the ID of the actor with a name, or "".
func (s *Scheduler) Lookup(name string) string {
	if a := s.byName[name]; a != nil {
		return a.ID
	}
	return ""
}

// Page returns the IDs of up to limit actors whose names come after the given one, in that order.
func (s *Scheduler) Page(after string, limit int) []string {
	i, found := slices.BinarySearch(s.names, after)
	if found {
		i++
	}
	var ids []string
	for _, name := range s.names[i:min(i+limit, len(s.names))] {
		ids = append(ids, s.byName[name].ID)
	}
	return ids
}

// View describes an actor, if there is one with that ID.
func (s *Scheduler) View(now time.Duration, id string) (View, bool) {
	s.now = now
	a := s.actors[id]
	if a == nil || a.Phase == "" {
		return View{}, false
	}
	v := View{
		Record: a.Record, State: StatePending, Epoch: a.epoch, Reason: a.reason, LastError: a.lastError, Failures: a.failures, BadCommand: a.badCommand,
		Busy: a.Phase == Creating || a.Rollback != 0 || a.request != nil && !a.request.done,
	}
	t, c := cmp.Or(a.at, a.holder), a.command
	if c != nil && c.Kind == Start {
		t = c.worker
	}
	if t != nil {
		v.Node = t.node.Name
	}
	if a.at != nil {
		v.Node, v.Address = a.at.node.Name, a.at.node.Address
	}
	switch {
	case a.Phase == Removing || a.Phase == Removed:
		v.State = StateRemoving
	case t != nil && !s.answers(t):
		v.State, v.Reason = StateUnreachable, t.node.Name+" does not answer"
	case a.at != nil && c != nil && c.Kind == Stop && c.target != nil:
		v.State = StateMoving
	case a.at != nil:
		v.State = StateRunning
	case a.Phase == Suspended:
		v.State = StateSuspended
	case a.Phase == Exited:
		v.State = StateExited
	case s.halted && t == nil && c == nil && a.head != nil && !a.dirty:
		v.State, v.Reason = StateSuspended, "the cluster is halted"
	case t != nil || a.Phase == Creating || a.reason == "":
		v.State = StateStarting
	}
	return v, true
}

// Unindexed counts the actors that were found and not yet adopted, and those
// among them whose head has not proved unreadable.
func (s *Scheduler) Unindexed() (all, hopeful int) {
	for a := range s.unknown {
		if a.failures < 5 {
			hopeful++
		}
	}
	return len(s.unknown), hopeful
}

// A NodeView describes a worker at one moment.
type NodeView struct {
	NodeRecord
	Capacity
	// State is ready, unreachable, down, draining or drained.
	State  string
	Actors int
	// Remaining counts the actors that a drain waits for, and Reason says what holds it up.
	Remaining int
	Reason    string
	// Empty says that it is drained and may be switched off.
	Empty bool
}

// Nodes returns the names of the workers.
func (s *Scheduler) Nodes() []string {
	names := make([]string, len(s.nodeList))
	for i, n := range s.nodeList {
		names[i] = n.Name
	}
	slices.Sort(names)
	return names
}

// Node describes a worker, if there is one with that name.
func (s *Scheduler) Node(now time.Duration, name string) (NodeView, bool) {
	s.now = now
	n := s.nodes[name]
	if n == nil {
		return NodeView{}, false
	}
	v := NodeView{NodeRecord: n.NodeRecord, Capacity: n.Capacity}
	sets, open, known := []actorSet{n.left}, false, true
	for _, t := range n.tenures {
		sets = append(sets, t.running, t.held, t.involved)
		v.Actors += len(t.running)
		open = open || t.state < lease.Closing
		// What a silent or earlier lease runs is not known until it has ended.
		known = known && s.answers(t)
	}
	if n.draining() {
		remaining := actorSet{}
		for _, set := range sets {
			for a := range set {
				if remaining[a] = struct{}{}; a.reason != "" {
					v.Reason = max(v.Reason, a.Spec.Name+": "+a.reason)
				}
			}
		}
		if !known {
			v.Reason = cmp.Or(v.Reason, "waiting for "+name+" to answer, or for its lease to end")
		}
		v.Remaining, v.Empty = len(remaining), known && len(remaining) == 0
	}
	if n.Next {
		v.Reason = cmp.Or(v.Reason, "next in line")
	}
	if s.answers(n.current) && n.StoreAway {
		v.Reason = "it cannot reach the store"
	}
	switch {
	case !open:
		v.State = "down"
	case !s.answers(n.current):
		v.State = "unreachable"
	case v.Empty:
		v.State = "drained"
	case n.draining():
		v.State = "draining"
	default:
		v.State = "ready"
	}
	return v, true
}
