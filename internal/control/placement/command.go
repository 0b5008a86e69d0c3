package placement

import (
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/lease"
)

// So many heads are read at once, and one more for each readsPerWidening that are answered in a row, up to the number of workers.
// A busy store takes tenths of a second over each. But each further one costs it a handshake, and thousands at once make all time out.
const maxReads, readsPerWidening = 256, 32

// A Kind is a kind of command.
type Kind string

// Commands for the worker at Address.
const (
	// Start takes the head from From, if it still has HeadToken, for the lease To, and runs the actor.
	Start Kind = "start"
	// Salvage takes the head as a Start does, commits the provisional cut that the worker has, and leaves the head to nobody.
	Salvage Kind = "salvage"
	// Probe is done if the worker's host accepts a connection for it, even though its process does not answer.
	Probe Kind = "probe"
	// Stop saves the instance of Epoch and gives its head to To, which may be nobody.
	// With no instance, it gives up a head that names the worker. With a Restart, it first tries that one's program.
	Stop Kind = "stop"
	// ForceStop is Stop, and ends the instance even if it cannot be saved.
	ForceStop Kind = "force-stop"
	// Kill ends whatever the worker has of the actor. With an Epoch, it spares a later instance that has run.
	Kill Kind = "kill"
	// Evict ends the instance of Epoch unsaved, if it is still starved, or gives up that epoch if it has yet to run.
	Evict Kind = "evict"
	// Prepare rebuilds the actor frozen, for the lease To, as the successor of Epoch. Drop ends that copy.
	// These two go beside the actor's other commands.
	Prepare Kind = "prepare"
	Drop    Kind = "drop"
)

// Commands for the store.
const (
	// Read returns the head.
	Read Kind = "read"
	// Release takes the head from From, if it still has HeadToken, and leaves it to nobody.
	Release Kind = "release"
	// Suspend marks a head that nobody owns as suspended. It always writes,
	// which makes any Start that is still on its way stale.
	Suspend Kind = "suspend"
	// Rollback commits Generation again, or makes the Restart, in a head that still has HeadToken.
	Rollback Kind = "rollback"
	// UndoRestart takes the way back from a restart, in a head that still has HeadToken.
	UndoRestart Kind = "undo-restart"
	// Finish commits Cut for the instance of Epoch and gives the head to To, if From still has it. It is done too if that has happened.
	Finish Kind = "finish"
	// NoteStop notes in the head that the instance of Epoch is to stop, which its worker reads when it next changes its lease.
	NoteStop Kind = "note-stop"
	// WithdrawStop takes that note back. It writes even if it finds none, as one may still be on its way.
	WithdrawStop Kind = "withdraw-stop"
	// Depose fences the instance of Epoch, if From's worker still has the head, and leaves that to the same lease. It returns the head.
	Depose Kind = "depose"
	// Bury makes the head a tombstone.
	Bury Kind = "bury"
	// Sweep frees the storage of a buried actor.
	Sweep Kind = "sweep"
)

// A Command is one step for one actor. Each must end in Done, unless it is abandoned.
type Command struct {
	Token                uint64
	Kind                 Kind
	ID, Address          string
	Epoch, Generation    uint64
	From, To             lease.Owner
	HeadToken, ToAddress string
	RollbackID           uint64
	Restart              *spec.Restart
	// Follower is the address that a Start's worker sends the actor's cuts to until it is told another, or "".
	Follower string
	// Tenant is the actor's, if the command brings that to a worker.
	Tenant string
	// IfIdle makes a Stop fail if the actor is busy, which is no error of the actor's.
	IfIdle bool
	// OrExit lets a Stop or a ForceStop save only the files of an actor whose processes cannot be saved.
	OrExit bool
	// Unasked says that the actor is to run again as soon as a worker takes it.
	Unasked bool
	// Chosen says that a Stop is for a move which no request and no drain has asked for.
	Chosen bool
	// Rest is the reason that a Suspend stores.
	Rest spec.Rest
	// Unrun tells a Start or a Release that From never ran the head's epoch, so that nothing is lost.
	Unrun bool
	// Cut is that of a Finish. Saved says of an Evict that it loses nothing, and Force of a NoteStop that it is for a ForceStop.
	Cut          string
	Saved, Force bool
	// Lags says that an Evict is for a rival's sake. It then ends only an instance that crawls or has yet to run.
	Lags bool
	// Storm is [Scheduler.Storm] as it was sent.
	Storm bool
	// Life is how long a StopNote stands.
	Life time.Duration
	// CutTime is how long the worker of a Start or a Salvage has to commit a cut of the actor, if it holds one.
	CutTime time.Duration

	// worker carries it out, and target is to get memory bytes of actor.
	worker, target *tenure
	// probed is the worker that a Probe is for.
	probed             *node
	memory, swap, disk int64
	hot, trial         bool
	needs              string
	slots              []int
	sent               time.Duration
}

// An Outcome is how a command ended.
type Outcome int

const (
	// Done means that it was carried out.
	Done Outcome = iota
	// Stale means that the head or the instance had changed, and nothing was done.
	Stale
	// Failed means that it was tried and did not work.
	Failed
	// BadCommand means that the actor's program cannot be run.
	BadCommand
	// Unanswered means that the outcome is not known.
	Unanswered
)

// A Result is the end of a command.
type Result struct {
	Outcome Outcome
	// Error is also set if a ForceStop is done without saving.
	Error string
	// TargetFailed says that a Stop has failed at To, and TargetAway that this is because To was not there.
	TargetFailed, TargetAway bool
	// Expires is the end of the lifetime in the head that a Suspend has written.
	Expires time.Time
	// Head answers a Read, a Depose or a Bury, and Report any command for a worker.
	Head   *Head
	Report *Report
}

// send makes c the actor's command.
func (s *Scheduler) send(a *actor, c Command) {
	if c.Kind == Start && !s.Storm() {
		c.Follower = s.failovers.firstFollower(a, c.worker.node)
	}
	if c.takesHead() {
		c.CutTime = s.failovers.timeLeft(a, a.head, c.worker.node)
	}
	a.command = new(s.post(a, c))
	a.head = nil
	s.count(a, 1)
	if t, from := a.laggard(); t != nil && c.Kind == Start {
		s.timers.Set(a, from)
	}
	s.failovers.watch(a)
}

// post completes a command, and has it carried out.
func (s *Scheduler) post(a *actor, c Command) Command {
	s.tokens++
	c.Token, c.ID, c.sent, c.Storm = s.tokens, a.ID, s.now, s.Storm()
	if c.worker != nil {
		c.Address = c.worker.node.Address
	}
	if c.target != nil {
		c.To, c.ToAddress, c.memory, c.hot = c.target.owner, c.target.node.Address, c.target.node.memoryFor(a.need()), a.hot
		c.swap = c.target.node.swapFor(a.cold)
		c.disk, c.slots, c.Tenant = a.disk, a.slots(), spec.Tenant(a.Spec.Name)
		s.fleet.room -= c.memory
	}
	if a.head != nil {
		c.HeadToken, c.needs, c.trial = a.head.Token, a.head.Needs, a.head.Trial
	}
	s.ready.Commands = append(s.ready.Commands, c)
	return c
}

// expect adds the actor of a command to what is on its way to the node, or with -1 takes it away.
func (n *node) expect(c *Command, by int) {
	n.incoming += by
	n.occupy(c.slots, by)
	n.incomingDisk += int64(by) * c.disk
	n.incomingMemory += int64(by) * c.memory
	n.incomingSwap += int64(by) * c.swap
	if c.hot {
		n.incomingHot += by
	}
}

// count adds an actor's command to the work in progress, or with -1 takes it away.
func (s *Scheduler) count(a *actor, by int) {
	c := a.command
	for _, t := range [...]*tenure{c.worker, c.target} {
		if t != nil && by > 0 {
			t.involved[a] = struct{}{}
		} else if t != nil {
			delete(t.involved, a)
		}
	}
	if c.Kind == Read {
		s.reading += by
	}
	if c.target == nil {
		return
	}
	c.target.node.expect(c, by)
	if c.Kind == Stop {
		c.worker.node.outgoing += by
		if by < 0 && c.worker.node.sheds() {
			s.touchAll(c.worker.running)
		}
	}
}

func (s *Scheduler) finish(a *actor) *Command {
	c := a.command
	s.count(a, -1)
	a.command = nil
	s.touch(a)
	return c
}

func (s *Scheduler) abandon(a *actor) {
	s.ready.Abandoned = append(s.ready.Abandoned, s.finish(a).Token)
}

func (s *Scheduler) read(a *actor) {
	if !a.queued {
		a.queued = true
		s.toRead = append(s.toRead, a)
	}
}

func (s *Scheduler) startReads() {
	if s.reading == 0 {
		s.answered = 0
	}
	for len(s.toRead) > 0 && s.reading < max(maxReads, min(maxReads+s.answered/readsPerWidening, len(s.nodeList))) {
		a := s.toRead[0]
		s.toRead, a.queued = s.toRead[1:], false
		if s.actors[a.ID] == a && a.command == nil && a.head == nil && (a.at == nil || a.Phase == "" || a.starved || a.stuck != nil) {
			s.send(a, Command{Kind: Read})
		}
	}
}

// Done takes the result of a command.
func (s *Scheduler) Done(now time.Duration, id string, token uint64, r Result) {
	s.now = now
	a := s.actors[id]
	s.failovers.prepareDone(a, token, r)
	s.failovers.watchDone(a, token, r)
	if a == nil || a.command == nil || a.command.Token != token {
		return
	}
	c := s.finish(a)
	if c.Kind == Probe {
		s.failovers.probed(c, r.Outcome)
		return
	}
	a.failover.cutWait.take(now, c.Kind, r)
	if r.Outcome != Unanswered {
		delete(s.unseen, a)
	}
	if r.Report != nil && r.Report.Lease == c.worker.owner.Lease {
		c.worker.node.shunUntil = 0
		s.report(c.worker, r.Report, c.Kind == Start && r.Outcome == Done)
	}
	switch r.Outcome {
	case Done:
		s.succeed(a, c, r)
	case Stale:
		s.backOff(a, time.Second)
	default:
		s.fail(a, c, r)
	}
}

func (s *Scheduler) succeed(a *actor, c *Command, r Result) {
	switch c.Kind {
	case Read:
		a.head, a.readAt, a.unread = r.Head, s.now, false
		if r.Head.Phase == Exited {
			a.exitCode, a.unsent = new(r.Head.ExitCode), r.Head.Unsent
		}
		s.answered++
		if r.Head.Phase != Removed {
			a.epoch = max(a.epoch, r.Head.Epoch)
		}
		if a.at == nil && (r.Head.Memory > 0 || r.Head.Afresh) {
			a.memory, a.cold, a.disk = r.Head.Memory-r.Head.Cold, r.Head.Cold, r.Head.Disk
		}
		if a.at == nil {
			if a.hot, a.pace = a.hot || r.Head.Hot && a.lastOn == nil, working; r.Head.Idle && r.Head.Phase == Running {
				a.pace = idle
			}
		}
	case Depose:
		s.deposed(a, c, r.Head)
	case Start:
		from := s.terms[c.From]
		a.lastError, a.failover.failedOver = "", from != nil && from.state == lease.Ended
		c.target.node.doubtUntil = 0
		c.target.node.DiskFree -= c.disk
		c.target.node.SwapFree -= c.swap
		c.target.node.MemoryFree -= c.memory // Until its next renewal says more.
		if a.at == nil {
			s.backOff(a, time.Second)
		}
	case Stop, ForceStop, Kill:
		a.lastError, a.failover.failedOver = r.Error, false
		s.hold(a, nil)
		if c.Kind == Kill && c.worker.owner == a.lastOwner {
			a.lastOwner = lease.Owner{}
		}
		if a.at == c.worker && (a.epoch == c.Epoch || c.Kind == Kill && c.Epoch == 0) {
			s.locate(a, nil)
		}
	case Finish:
		a.finished = a.stuck != nil && a.stuck.Cut == c.Cut
	case NoteStop:
		s.stopNoted(a, c)
	case WithdrawStop:
		a.StopNoted, a.stopNotes, a.noteAgainAt = 0, 0, 0
		s.save(a)
	case Evict:
		if c.Lags {
			c.worker.node.slowUntil = s.now + doubt
		} else if !c.Saved {
			a.lastError = "it was rolled back: " + c.worker.node.Name + " could not reach the store"
		}
		a.avoid(c.worker.node)
	case Suspend:
		if a.Spec.LifetimeStopped() {
			a.Spec.Expires = r.Expires
		}
		if a.Spec = a.Spec.AtRest(c.Rest); a.Phase == Suspending && a.at == nil && c.Rest == a.Rest() {
			a.request.finish("")
			s.rest(a, Suspended)
		} else {
			s.save(a)
		}
	case Rollback:
		s.granted(a)
	case Bury:
		a.buried, a.buriedAt, a.lastOwner, a.failures = true, s.now, r.Head.LastOwner, 0
	case Sweep:
		s.forget(a)
	}
}

func (s *Scheduler) fail(a *actor, c *Command, r Result) {
	a.reason, a.lastError = r.Error, r.Error
	limit := 2 * time.Second
	if c.worker != nil {
		a.reason = string(c.Kind) + " on " + c.worker.node.Name + ": " + r.Error
		a.lastError = a.reason
		if r.Outcome == Unanswered {
			c.worker.node.shunUntil = s.now + patience
		} else if c.Kind == Start {
			a.failedStarts++
		}
	}
	switch {
	case c.Kind == Start && c.Storm && r.Outcome == Failed && a.failures < 3: // The store is the likelier cause, and this worker may have the actor's packs.
	case c.Kind == Start && c.trial && r.Outcome == BadCommand && a.Rollback == 0:
		s.beginUndo(a, r)
	case c.Kind == Start:
		n := c.worker.node
		a.avoid(n)
		a.badCommand, limit = r.Outcome == BadCommand, 15*time.Second
		if a.badCommand {
			a.lastError = r.Error
		} else {
			n.doubtUntil = s.now + doubt
		}
	case c.Kind == Salvage:
		a.reason = ""
	case c.Kind == Read:
		a.damaged, a.unread, s.answered = r.Outcome == Failed, r.Outcome == Unanswered, 0
	case c.Kind == Sweep:
		limit = time.Minute
	case r.Outcome == Unanswered:
	case c.Kind == Finish:
		a.lostCut, a.lostAt = c.Cut, s.now
	case c.Kind == Stop && c.target == nil && a.Phase == Suspending:
		s.setPhase(a, Running)
		a.request.finish(r.Error)
		if c.IfIdle {
			a.reason, a.lastError = "", ""
		}
	case c.Kind == Stop && a.Restart != nil && c.RollbackID == a.RollbackID:
		s.callOff(a, r)
	case c.Kind == Stop && a.Rollback != 0 && c.RollbackID == a.RollbackID:
		r.Error = "it runs on, as only a forced rollback may drop a state that cannot be kept: " + r.Error
		s.callOff(a, r)
	case c.Kind == Stop && (r.TargetAway || r.TargetFailed && c.target.node.draining()) && s.awaitsRestart(a.request):
		a.avoid(c.target.node)
		limit = time.Second
	case c.Kind == Stop:
		if r.TargetFailed { // Each attempt stops the actor.
			a.avoid(c.target.node)
			c.target.node.doubtUntil, limit = s.now+doubt, 15*time.Second
		}
		if a.request.is(move) {
			a.request.finish(r.Error)
		}
	case c.Kind == Rollback:
		s.callOff(a, r)
	}
	s.backOff(a, limit)
}
