package placement

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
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
	Node, Address string
	// Holder is the address of a worker that has its head, and may run it without having said so.
	Holder            string
	Epoch             uint64
	Reason, LastError string
	// StoreAway says that the worker which runs it cannot reach the store.
	StoreAway bool
	// Stuck says that it waits there for its last commit.
	Stuck bool
	// Undecided says that it has lost its instance, and may yet go on from a follower's cut that its head lacks.
	Undecided bool
	// Busy says that an earlier request is not over.
	Busy bool
	// Failures counts the steps that have failed in a row.
	Failures   int
	BadCommand bool
	// Unrestorable says that it should run, and that its restores keep failing.
	Unrestorable bool
	// Unread says that the store does not answer for its head. A pending actor may then run unreported.
	Unread bool
	// ExitCode and Unsent are those of the last exit that this term has read.
	ExitCode *int
	Unsent   bool
	// Withheld is the memory that updates under way have taken from its limit, and that its instance may still hold.
	Withheld int64
	// FailedRestart is why the restart of RollbackID has failed, if that happened in this term.
	FailedRestart Result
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
	var ids []string
	s.names.AscendGreaterOrEqual(after+"\x00", func(name string) bool {
		if len(ids) < limit {
			ids = append(ids, s.byName[name].ID)
		}
		return len(ids) < limit
	})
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
		Unread: a.unread, Withheld: a.withheld, ExitCode: a.exitCode, Unsent: a.unsent, FailedRestart: a.failedRestart,
		Busy: a.Phase == Creating || a.Rollback != 0 || a.Undoing || a.request != nil && !a.request.done,
	}
	t := s.tally(a)
	if v.State, v.Unrestorable = s.stateOf(t), t.unrestorable; t.under != nil {
		v.Node = t.under.node.Name
	}
	switch {
	case v.State == StateUnreachable:
		v.Reason = v.Node + " does not answer"
	case a.at != nil && a.hiddenOn(a.at.node):
		v.Reason = strings.TrimSuffix("no gateway reaches "+a.at.node.Name+"; "+a.reason, "; ")
	case v.State == StateSuspended && a.Phase != Suspended:
		v.Reason = "the cluster is halted"
	case t.under != nil && t.under.node.Fault != "":
		v.Reason = cmp.Or(v.Reason, v.Node+" "+t.under.node.Fault)
	case a.at != nil && a.at.node.StoreAway && a.command != nil:
		v.Reason = cmp.Or(v.Reason, a.at.node.Name+" cannot reach the store")
	}
	firstStart := a.at == nil && a.failedStarts == 0 && (v.State == StateStarting || a.command.takesHead()) // Its worker may have a cut that it has not reported.
	v.Undecided = firstStart || s.failovers.soleHolder(a) != nil
	if a.at != nil {
		v.Node, v.Address, v.StoreAway, v.Stuck = a.at.node.Name, a.at.node.Address, a.at.node.StoreAway, a.stuck != nil
	} else if a.holder != nil {
		v.Holder = a.holder.node.Address
	}
	return v, true
}

// A tally is an actor's state for as long as the lease under which it is, if any, answers.
type tally struct {
	state State
	under *tenure
	// unrestorable says that it has run before, and that several starts have failed since. Its state changes with each further one.
	unrestorable bool
}

func (s *Scheduler) tally(a *actor) tally {
	t, c := tally{StatePending, cmp.Or(a.at, a.holder), a.Started && a.Phase == Running && a.failedStarts > 1}, a.command
	if c != nil && c.Kind == Start {
		t.under = c.worker
	}
	switch {
	case a.Phase == Removing || a.Phase == Removed:
		t.state = StateRemoving
	case a.at != nil && c != nil && c.Kind == Stop && c.target != nil:
		t.state = StateMoving
	case a.at != nil:
		t.state = StateRunning
	case a.Phase == Suspended:
		t.state = StateSuspended
	case a.Phase == Exited:
		t.state = StateExited
	case s.halted && t.under == nil && c == nil && a.head != nil && !a.dirty:
		t.state = StateSuspended
	case t.under != nil || a.Phase == Creating || a.reason == "":
		t.state = StateStarting
	}
	return t
}

func (s *Scheduler) stateOf(t tally) State {
	if t.state != StateRemoving && t.under != nil && !s.answers(t.under) {
		return StateUnreachable
	}
	return t.state
}

// recount keeps the census true of an actor that may have changed.
func (s *Scheduler) recount(a *actor) {
	if s.census[a.counted]--; s.census[a.counted] <= 0 {
		delete(s.census, a.counted)
	}
	if a.counted = (tally{}); s.byName[a.Spec.Name] == a {
		a.counted = s.tally(a)
		s.census[a.counted]++
	}
}

// Census counts the named actors in each state, as of the last Ready, without visiting them.
func (s *Scheduler) Census(now time.Duration) map[State]int {
	s.now = now
	counts := map[State]int{}
	for t, n := range s.census {
		counts[s.stateOf(t)] += n
	}
	return counts
}

// Unrestorable counts the actors that should run, and whose restores keep failing.
func (s *Scheduler) Unrestorable() (count int) {
	for t, n := range s.census {
		if t.unrestorable {
			count += n
		}
	}
	return count
}

// Unindexed counts the actors that were found and not yet adopted, those among them whose head has not
// proved damaged, and those whose head has not even failed to come.
func (s *Scheduler) Unindexed() (all, undamaged, hopeful int) {
	for a := range s.unknown {
		if a.failures < 5 {
			hopeful++
		}
		if a.failures < 5 || !a.damaged {
			undamaged++
		}
	}
	return len(s.unknown), undamaged, hopeful
}

// A NodeView describes a worker at one moment.
type NodeView struct {
	NodeRecord
	Capacity
	// State is ready, unhealthy, unreachable, down, draining or drained.
	State  string
	Actors int
	// Remaining counts the actors that a drain waits for, and Reason says what holds it up.
	Remaining int
	Reason    string
	// Empty says that it is drained and may be switched off. Vacated is the same, but for the cuts that it keeps as a follower and that their owners have too.
	Empty, Vacated bool
	// Uninformed says that it answers, and has yet to hear that its cordon has begun or ended.
	Uninformed bool
	// TooOld says that its release is below the cluster's version.
	TooOld bool
	// Forwarded lists the connections that it forwards for actors that have left.
	Forwarded []Forwarded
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
		sets = append(sets, t.running, t.held, t.involved, s.arriving(t))
		v.Actors += len(t.running)
		open = open || t.state < lease.Closing
		// What a silent or earlier lease runs is not known until it has ended.
		known = known && s.answers(t)
		v.Uninformed = v.Uninformed || s.answers(t) && s.uninformed(t)
	}
	var forwards bool
	if v.Forwarded, forwards = s.forwarded(n, open); n.draining() {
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
		if len(s.unseen) > 0 { // An earlier leader may have sent one of them here.
			known, v.Reason = false, cmp.Or(v.Reason, "waiting for a new leader to find every actor")
		}
		v.Remaining, v.Vacated = len(remaining), known && !v.Uninformed && len(remaining) == 0 && !forwards
		if actor := s.failovers.onlyOn(n); actor != "" {
			v.Vacated, v.Reason = false, cmp.Or(v.Reason, "it has the only copy of the latest work of "+actor+", until the store has taken that")
		}
		v.Empty = v.Vacated
		if actor := s.failovers.reliedOn(n); actor != "" {
			v.Empty, v.Reason = false, cmp.Or(v.Reason, "waiting for the newest cut of "+actor+" to be kept elsewhere")
		}
	}
	if n.Next {
		v.Reason = cmp.Or(v.Reason, "next in line")
	}
	if s.answers(n.current) {
		if v.Reason = cmp.Or(v.Reason, strains[n.strain].text); s.now < n.slowUntil {
			v.Reason = cmp.Or(v.Reason, "it has been slow, and is the last choice")
		}
	}
	if v.TooOld = s.answers(n.current) && s.tooOld(n); v.TooOld {
		v.Reason = cmp.Or(v.Reason, "its release is too old for the cluster: upgrade it")
	}
	if s.answers(n.current) && n.hidden {
		v.Reason = "no gateway reaches it"
	}
	if s.answers(n.current) && n.StoreAway {
		v.Reason = "it cannot reach the store"
	}
	if s.answers(n.current) && n.Fault != "" {
		v.Reason = "it " + n.Fault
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
	case n.Fault != "":
		v.State = "unhealthy"
	default:
		v.State = "ready"
	}
	return v, true
}
