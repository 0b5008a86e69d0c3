package life

import (
	"context"
	"errors"
	"time"

	"github.com/stet-run/stet/internal/snapshot/heads"
)

// retryAfter spaces the attempts at a step that has to succeed in the end.
const retryAfter = 500 * time.Millisecond

// A State is how far an instance has come.
type State int

// The states.
const (
	// Gone is no instance.
	Gone State = iota
	// Starting reads or takes the head, with nothing built yet.
	Starting
	// Restoring builds the instance.
	Restoring
	// Frozen is whole, has never run, and waits for the head.
	Frozen
	// Unheard has the head, and runs from a cut that is not committed yet. Nothing of it reaches anyone.
	Unheard
	// Running has the head, under the open lease.
	Running
	// Fenced has a head that names an earlier lease. It runs until that ends or for as long as it is kept, and takes no orders.
	Fenced
	// HandingOver is on its way to another worker, and Suspending to the store alone.
	HandingOver
	Suspending
	// Exiting saves what its program has left.
	Exiting
	// Ending will never run again, and is being removed.
	Ending
)

func (s State) String() string {
	return [...]string{"gone", "starting", "restoring", "frozen", "unheard", "running", "fenced", "handing over", "suspending", "exiting", "ending"}[s]
}

// thawed reports whether an instance in this state has run where it can be heard, and is still the actor.
func (s State) thawed() bool { return s >= Running && s < Ending }

// A life is all that a worker has to do with one actor.
type life struct {
	node  *Node
	id    string
	state State
	instance

	// step and order are under way, and queue holds the orders to come.
	step  *Step
	order *Order
	queue []*Order
	// adoption is nil unless the order is one. Aside then has its steps on the store, which run beside those on the instance.
	adoption *adoption
	aside    []*Step
	// place, unless it is nil, is where it holds a place for a cold restore, and tenant for whom it holds or awaits that.
	place  *places
	tenant string
	// spent is an epoch that has ended here, while its head may still name this worker.
	spent uint64
	// ahead is the last epoch to have ended here of which a follower may have a cut. Its head is left for that one to claim.
	// Told is the last such epoch for which a Start has been refused.
	ahead, told uint64
	// ran is the last epoch that may have been heard here. It is kept for as long as its head may name this worker.
	ran     uint64
	retryAt time.Duration
	// reserved and reservedSwap are the memory and the swap that are kept for its rebuild.
	reserved, reservedSwap int64
	// reservedDisk is the same for its files, until it runs.
	reservedDisk int64
}

// An instance is what is known of one, from its Rebuild to its End.
type instance struct {
	plan Plan
	// head is as it was when it last took owner, which is zero until the instance has the head.
	head  heads.Head
	owner heads.Owner
	custody
	// open says that it can commit.
	open bool
	// provisional is the cut that the worker had when it set out to make a standby.
	provisional heads.Provisional
	// preparedBy is the order that has made a frozen copy, which is kept until expiry.
	preparedBy *Order
	expiry     time.Duration
	// lastCut is what a handover commits, and stuckAt when its last commit is overdue. Forced says that a ForceStop has come.
	lastCut heads.Kept
	stuckAt time.Duration
	forced  bool
	// exit is set once its program has ended.
	exit *int
	// cause is set once it must end. Ended, if not nil, then finishes the order under way.
	cause error
	ended func()
}

func (l *life) become(s State) {
	l.node.ready.Changed = l.node.ready.Changed || l.state.thawed() != s.thawed() || l.standsBy() || l.node.cordon != 0
	if l.state = s; s != Restoring {
		l.reserved, l.reservedSwap = 0, 0
	}
	if s != Restoring && s != Frozen {
		l.reservedDisk = 0
	}
}

// run begins a step, whose result goes to then.
func (l *life) run(s Step, then func(Result)) {
	s.ID, s.then = l.id, then
	l.step = &s
	l.node.ready.Steps = append(l.node.ready.Steps, &s)
}

// do is run, except for an instance that must end.
func (l *life) do(s Step, then func(Result)) {
	if l.cause == nil {
		l.run(s, then)
	}
}

// doAside is do for an adoption's step on the store.
func (l *life) doAside(s Step, then func(Result)) *Step {
	if l.cause == nil {
		s.ID, s.then = l.id, then
		l.aside, l.node.ready.Steps = append(l.aside, &s), append(l.node.ready.Steps, &s)
	}
	return &s
}

// dropAside cancels those steps. Nothing waits for them.
func (l *life) dropAside() {
	l.aside, l.node.ready.Canceled = nil, append(l.node.ready.Canceled, l.aside...)
}

// interrupt has the instance ended as soon as its step is over.
func (l *life) interrupt(cause error) {
	if l.cause != nil {
		return
	}
	l.adoption = nil
	l.dropAside()
	if l.cause = cause; l.step != nil {
		l.node.ready.Canceled = append(l.node.ready.Canceled, l.step)
	}
}

// callOff makes way for something more pressing, if the step under way can be given up.
func (l *life) callOff() {
	if l.step != nil && l.step.optional {
		l.node.ready.Canceled = append(l.node.ready.Canceled, l.step)
	}
}

// advance begins the most pressing step, unless one is under way.
func (l *life) advance() {
	for l.step == nil && l.decide() {
	}
	l.overtake()
	if l.step == nil && l.state == Gone && l.spent == 0 && len(l.queue) == 0 && l.node.actors[l.id] == l {
		delete(l.node.actors, l.id)
	}
}

// decide does one thing, and reports whether there was any.
func (l *life) decide() bool {
	n := l.node
	due := n.now >= l.retryAt
	switch {
	case l.cause != nil:
		l.end()
	case l.adoption != nil:
		return l.adoption.proceed()
	case l.state == Running && l.owner != n.self:
		l.fence()
	case l.state == Fenced && n.self.Lease != "" && due:
		l.rebind()
	case l.state == Running && !l.open && due:
		l.openWriter()
	case l.state == Running && l.open && l.exit != nil:
		l.recordExit()
	case len(l.queue) > 0:
		return l.begin()
	case l.state == Frozen && n.now >= l.expiry:
		l.interrupt(ErrUnused)
	case l.state == Frozen:
		n.timers.Set(l, l.expiry)
		return false
	case l.state == Gone && l.spent != 0 && due:
		l.release(func(error) {})
	default:
		if !due {
			n.timers.Set(l, l.retryAt)
		}
		return false
	}
	return true
}

// failed takes the error of a step that is repeated until it works or the actor proves to be another's.
func (l *life) failed(err error) bool {
	if errors.Is(err, heads.ErrFenced) {
		l.interrupt(err)
	} else if err != nil && !errors.Is(err, context.Canceled) {
		l.retryAt = l.node.now + retryAfter
	}
	return err != nil
}

// rebind moves the instance to the open lease. The swap also rules out any handover that an earlier process had sent.
func (l *life) rebind() {
	to := l.node.self
	l.do(Step{Kind: Reclaim, Epoch: l.plan.Epoch, Owner: to, optional: true}, func(r Result) {
		if !l.failed(r.Err) {
			l.own(r.Head)
			l.thaw(func() { l.heed(r.Head.StopNote) })
		}
	})
}

// heed takes the order that a leader which cannot reach this worker has left in the head, if there is one.
func (l *life) heed(stopNote *heads.StopNote) {
	if stopNote != nil && stopNote.Epoch == l.plan.Epoch {
		o := &Order{Kind: Stop, ID: l.id, Epoch: stopNote.Epoch, Unasked: true}
		if stopNote.Force {
			o.Kind = ForceStop
		}
		l.queue = append(l.queue, o)
	}
}

// own notes that head names the instance.
func (l *life) own(head heads.Head) {
	l.head, l.owner, l.spent = head, head.Owner, 0
	l.node.ready.Changed = l.node.ready.Changed || l.state.thawed()
}

// thaw lets the instance run, and then calls then. If it cannot, the instance ends.
func (l *life) thaw(then func()) { l.letRun(Thaw, then) }

// letRun is thaw by a Thaw or a Hear.
func (l *life) letRun(kind StepKind, then func()) {
	ran, first := l.ran, !l.state.thawed()
	if l.cause == nil {
		l.ran = l.plan.Epoch
	}
	l.do(Step{Kind: kind, Head: l.head}, func(r Result) {
		if r.Unrun {
			l.ran = ran
		}
		if r.Err != nil {
			l.fail(r.Err)
			return
		}
		l.become(Running)
		then()
		if first && l.step == nil { // Not even a change of lease comes first: that needs the store, and the actor runs meanwhile.
			l.openWriter()
		}
	})
}

// openWriter comes after the thaw, so that the actor does not wait for it. A new instance needs no store for it.
func (l *life) openWriter() {
	l.do(Step{Kind: Open, Head: l.head, optional: true}, func(r Result) { l.open = !l.failed(r.Err) })
}

func (l *life) recordExit() {
	l.become(Exiting)
	code := *l.exit
	l.awaitLastCommit()                                   // The Fence waits for a checkpoint under way, and so for the store too.
	l.do(Step{Kind: Fence, Flush: true}, func(r Result) { // Stops what the program has left running.
		if r.Err != nil {
			l.interrupt(r.Err)
			return
		}
		l.do(Step{Kind: Exit, Code: code}, func(r Result) {
			if r.Err == nil {
				l.cause = &ExitError{code}
			}
			l.interrupt(r.Err)
		})
	})
}

// fail ends the instance for err, which also is the reply to the order under way. The head is given up first,
// so that the leader finds it free.
func (l *life) fail(err error) {
	if l.cause == nil && l.order != nil {
		l.ended = func() { l.release(func(error) { l.finish(err) }) }
	}
	l.interrupt(err)
}

func (l *life) end() {
	l.become(Ending)
	l.run(Step{Kind: End, Cause: l.cause}, func(r Result) {
		was := l.instance
		if r.Ahead {
			l.ahead = was.plan.Epoch
		}
		_, exited := errors.AsType[*ExitError](was.cause)
		if was.owner.Node != "" && !exited && !errors.Is(was.cause, ErrHandedOver) && !errors.Is(was.cause, heads.ErrFenced) {
			l.spent, l.node.ready.Changed = was.plan.Epoch, true
		}
		l.node.ready.Changed = l.node.ready.Changed || was.keeping != notKept
		l.state, l.instance, l.retryAt = Gone, instance{}, 0
		switch {
		case was.ended != nil:
			was.ended()
		case l.order != nil:
			l.finish(was.cause)
		}
	})
}

// release tries once to give up the head of the spent epoch.
func (l *life) release(then func(error)) {
	over := func(err error) {
		if err != nil {
			l.retryAt = l.node.now + retryAfter
		} else {
			l.spent, l.node.ready.Changed = 0, true
		}
		then(err)
	}
	if l.spent == 0 {
		then(nil)
		return
	}
	l.do(Step{Kind: Read}, func(r Result) {
		if r.Err != nil || r.Head.Owner.Node != l.node.self.Node || r.Head.Epoch != l.spent {
			over(r.Err)
			return
		}
		if l.spent == l.ahead {
			l.retryAt = l.node.now + retryAfter
			then(nil)
			return
		}
		l.do(Step{Kind: Claim, Head: r.Head, Unrun: l.unrun(r.Head)}, func(r Result) { over(r.Err) })
	})
}

// unrun reports whether head names an epoch of this worker's that never ran. Of an earlier process's that is not known.
func (l *life) unrun(head heads.Head) bool {
	return head.Owner == l.node.self && head.Epoch > l.ran
}
