package placement

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/lease"
)

type requestKind int

const (
	move requestKind = iota
	suspend
	rollback
)

// A Request is a user's wish that takes several steps. It is known for the term only.
type Request struct {
	kind requestKind
	node string
	// rests says that a rollback has found its actor suspended, and rest why.
	rests bool
	rest  spec.Rest
	// sent says that the instance of epoch was told to move.
	sent  bool
	epoch uint64
	// until is when a move stops waiting for a target that is away.
	until time.Duration

	done bool
	err  error
}

// targetPoll is how often a move or a new actor looks at a target that does not answer.
const targetPoll = 50 * time.Millisecond

// awaitsRestart reports whether r is a move that should try again, although its target was away or has begun to drain. R may be nil.
func (s *Scheduler) awaitsRestart(r *Request) bool {
	if !r.is(move) {
		return false
	}
	r.until = cmp.Or(r.until, s.now+patience)
	return s.now < r.until
}

// awaitsTarget reports whether a move that found no worker should look again.
func (s *Scheduler) awaitsTarget(r *Request) bool { return s.mayReturn(r.node) && s.awaitsRestart(r) }

// awaitsFirstNode reports whether a new actor that found no worker should look again, without counting that as a failure.
func (s *Scheduler) awaitsFirstNode(a *actor) bool {
	if a.Started || !s.mayReturn(a.firstNode()) {
		return false
	}
	a.awaitsUntil = cmp.Or(a.awaitsUntil, s.now+patience)
	return s.now < a.awaitsUntil
}

// ExpectsWorker reports whether a call for which no worker fits should ask again. A new leader may lack even the workers' names.
func (s *Scheduler) ExpectsWorker(now time.Duration) bool {
	s.now = now
	return s.mayReturn("") || now < s.began+lease.TTL
}

// mayReturn reports whether the named worker, or any if the name is empty, has missed a heartbeat or has
// only just lost its lease. It may be restarting, and that should fail no call.
func (s *Scheduler) mayReturn(name string) bool {
	return slices.ContainsFunc(s.nodeList, func(n *node) bool {
		between := len(n.tenures) == 0 && n.current != nil && s.now-n.current.heard < patience && !n.draining()
		return (name == "" || name == n.Name) && (between || s.misfit(n, need{}) == unanswering)
	})
}

// Result reports whether the request is over, and why if it failed.
func (r *Request) Result() (done bool, err error) { return r.done, r.err }

// Withdraw ends a move that nobody waits for, which could otherwise wait for ever. R may be nil.
func (r *Request) Withdraw() {
	if r.is(move) {
		r.finish("it was withdrawn")
	}
}

func (r *Request) is(kind requestKind) bool { return r != nil && !r.done && r.kind == kind }

func (r *Request) finish(failure string) {
	if r != nil && !r.done {
		if r.done = true; failure != "" {
			r.err = errors.New(failure)
		}
	}
}

// Room returns why a new actor could not start now, on node if that is not empty, and for how long in all that is worth asking again.
func (s *Scheduler) Room(now time.Duration, node string) (wait time.Duration, err error) {
	s.now, wait = now, time.Second // A worker may be a moment from joining.
	if s.halted {
		return wait, errors.New("the cluster is halted: bring it up first")
	}
	if _, err = s.placeOn(node, need{memory: leastMemory, fresh: true}); err != nil && s.mayReturn(node) {
		wait = patience
	}
	if err != nil && node == "" {
		s.refusedUntil = now + refusalMemory
	}
	return wait, err
}

// Create reserves a name, which must be free, for an actor whose head is yet to be written.
func (s *Scheduler) Create(r Record) {
	a := &actor{Record: r}
	a.Phase = ""
	s.add(a)
	s.name(a)
	s.setPhase(a, Creating)
}

// Launch runs an actor whose head has been written.
func (s *Scheduler) Launch(id string) {
	if a := s.actors[id]; a != nil && a.Phase == Creating {
		s.setPhase(a, Running)
	}
}

// LaunchSuspended is Launch for a fork that is to run nothing until it is resumed.
func (s *Scheduler) LaunchSuspended(id string) {
	if a := s.actors[id]; a != nil && a.Phase == Creating {
		s.Suspend(id)
	}
}

// Discover adopts an actor that was found in the store, unless it is known.
func (s *Scheduler) Discover(id string) { s.find(id) }

// Remove ends an actor and frees its storage.
func (s *Scheduler) Remove(id string) {
	a := s.actors[id]
	if a == nil || a.Phase == Removing || a.Phase == Removed {
		return
	}
	if c := a.command; c != nil {
		if a.at == nil && c.worker != nil {
			s.hold(a, c.worker)
		}
		s.abandon(a)
	}
	a.request.finish("it was removed")
	a.failures, a.retryAt, a.lastError = 0, 0, ""
	s.setPhase(a, Removing)
}

// The calls below are for an actor whose View is not Busy.

// Move hands an actor to the named worker, or to any other. The request is over when it runs again.
func (s *Scheduler) Move(id, node string) *Request {
	return s.begin(id, &Request{kind: move, node: node}, Running)
}

// Suspend saves an actor and stops it. If it cannot be saved, it keeps running.
func (s *Scheduler) Suspend(id string) *Request { return s.SuspendAs(id, spec.Paused) }

// Doze is Suspend, unless the actor's worker finds that it is idle no longer.
func (s *Scheduler) Doze(id string) *Request { return s.SuspendAs(id, spec.Asleep) }

// SuspendAs is Suspend for a reason, which never replaces a firmer one. The head of an actor that rests already is written again.
func (s *Scheduler) SuspendAs(id string, why spec.Rest) *Request {
	a := s.actors[id]
	a.IfIdle = why == spec.Asleep && (a.Phase == Running || a.IfIdle)
	if a.setRest(max(why, a.Rest())); a.Phase == Suspending {
		s.save(a)
	}
	return s.begin(id, &Request{kind: suspend}, Suspending)
}

// Resume lets a suspended actor run.
func (s *Scheduler) Resume(id string) {
	a := s.actors[id]
	a.resumed = a.resumed || a.Phase == Suspended
	s.begin(id, nil, Running)
}

func (s *Scheduler) begin(id string, r *Request, p Phase) *Request {
	a := s.actors[id]
	a.request, a.head, a.failures, a.retryAt = r, nil, 0, 0
	s.setPhase(a, p)
	return r
}

// Cordon starts or ends the drain of a worker, which is known from then on. It is then no longer next in line.
func (s *Scheduler) Cordon(name string, on bool) {
	n := s.node(name)
	if n.Cordoned == on && !n.Next {
		return
	}
	if on && !n.Cordoned {
		n.Cordon = max(n.Cordon+1, uint64(s.now), 2)
	}
	n.Cordoned, n.Next = on, false
	s.write(Write{Node: new(n.NodeRecord)})
	clear(s.noRoom)
	for _, t := range n.tenures {
		s.touchAll(t.running)
	}
}

// Line puts a worker, which must be known, next in line for a drain: it gets an actor only if no other fits.
func (s *Scheduler) Line(name string) {
	if n := s.nodes[name]; !n.Cordoned && !n.Next {
		n.Next = true
		s.write(Write{Node: new(n.NodeRecord)})
	}
}

// Halt starts or ends a halt, during which every actor is saved and none runs.
// It returns the IDs of those that it concerns.
func (s *Scheduler) Halt(on bool) []string {
	changed := s.halted != on
	if s.halted = on; changed {
		s.write(Write{Halted: &on})
	}
	var ids []string
	for _, id := range s.Page("", len(s.byName)) {
		if a := s.actors[id]; a.Phase == Running || a.Phase == Suspending {
			ids = append(ids, a.ID)
			if changed {
				a.failures, a.retryAt, a.lastError = 0, 0, ""
				s.touch(a)
			}
		}
	}
	return ids
}
