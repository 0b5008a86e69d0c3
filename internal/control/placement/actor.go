package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/lease"
)

// A Phase is what is wished for an actor, or where it has come to rest.
type Phase string

// The phases. An actor with none was found without a record, and its head has yet to be read.
const (
	Creating   Phase = "creating"
	Running    Phase = "running"
	Suspending Phase = "suspending"
	Suspended  Phase = "suspended"
	Exited     Phase = "exited"
	Removing   Phase = "removing"
	// Removed actors have no name, and wait only for their storage to be freed.
	Removed Phase = "removed"
)

// A Record is an actor's entry in the index.
type Record struct {
	ID string `json:"id"`
	// Spec lacks the environment.
	Spec      spec.Actor `json:"spec"`
	Phase     Phase      `json:"phase"`
	RequestID string     `json:"request_id,omitempty"`
	Created   time.Time  `json:"created,omitzero"`
	// Rollback, if not 0, is the generation to commit again before it may run. It is
	// stored because a swap that timed out can still land, and so must be repeated until it resolves.
	Rollback uint64 `json:"rollback,omitempty"`
	// RollbackID tells that wish from every other, so that a new leader does not grant it again.
	RollbackID uint64 `json:"rollback_id,omitempty"`
	// IfSaved says that the rollback is called off unless the instance can be saved. An older leader makes it all the same.
	IfSaved bool `json:"if_saved,omitempty"`
	// Restart, if set, is made in the place of that rollback.
	Restart *spec.Restart `json:"restart,omitempty"`
	// RestartedIn, if not 0, says that the restart of RollbackID has reached the head, and is the first epoch after it.
	// The head says so too, unless a worker of version 5 has written it since.
	RestartedIn uint64 `json:"restarted_in,omitempty"`
	// Undoing says that the program of its restart cannot be run, until the record has what the head has gone back to.
	Undoing bool `json:"undoing,omitempty"`
	// StopNoted, if not 0, is the epoch for which its head may hold a StopNote.
	StopNoted uint64 `json:"recalled,omitempty"`
	// IfIdle says that a suspension is called off unless the actor is still idle.
	IfIdle bool `json:"if_idle,omitempty"`
	// Paused and Kept hold [Record.Rest], in a form that older leaders read.
	Paused bool `json:"paused,omitempty"`
	Kept   bool `json:"kept,omitempty"`
	// FirstNode, if set, is where it is to start. Started says that it has been seen to run.
	FirstNode string `json:"first_node,omitempty"`
	Started   bool   `json:"started,omitempty"`
	// Inherited has the slots of a fork's ancestors, oldest first.
	Inherited []int `json:"inherited,omitempty"`
	// Update names the last change of Spec that was begun. No earlier one may be tried again.
	Update string `json:"update,omitempty"`
	// Updating is not zero until Spec is known to be the head's again.
	Updating int `json:"level,omitempty"`
	// Growth is what that update adds to its memory. It counts against its tenant's quota meanwhile.
	Growth int64 `json:"growth,omitempty"`
	// Extra is the bytes that restores have added to its limit on memory. They count against its tenant's quota.
	Extra int64 `json:"extra,omitempty"`
	// Follower names the one that it was last given. Quiet says that the actor has not been busy since it was given its first.
	Follower string `json:"follower,omitempty"`
	Quiet    bool   `json:"quiet,omitempty"`
	// CutHolder names the worker that was last reported to have a provisional cut of it.
	CutHolder string `json:"cut_holder,omitempty"`
	// Reached is what its head is known to have had. It is stored when the actor comes to rest, and with any other change.
	Reached Numbers `json:"reached,omitzero"`
	// Settled lets the next leader date its losses. The scheduler neither sets nor reads it.
	Settled Settled `json:"settled,omitzero"`
}

// Settled says that an actor had got over the losses of all epochs before one, at least so long before its record was written.
type Settled struct {
	Epoch uint64        `json:"epoch"`
	For   time.Duration `json:"for"`
}

// Rest returns why the actor is, or is being, suspended.
func (r Record) Rest() spec.Rest {
	switch {
	case !r.Paused:
		return spec.Asleep
	case r.Kept:
		return spec.Kept
	}
	return spec.Paused
}

func (r *Record) setRest(why spec.Rest) { r.Paused, r.Kept = why >= spec.Paused, why == spec.Kept }

// A Head is what the scheduler needs of an actor's head.
type Head struct {
	// Token changes with every write.
	Token string
	// Phase is Running, Suspended, Exited or Removed, or empty if there is no head.
	Phase Phase
	Epoch uint64
	Owner lease.Owner
	// LastOwner is whom a tombstone has taken it from.
	LastOwner lease.Owner
	// LastHeard, unless it is empty, is the worker of whose instance a follower's cut may still be committed.
	LastHeard string
	// Due says that a suspended head only waits for a worker.
	Due   bool
	Rest  spec.Rest
	Needs string
	// Memory and Disk are the bytes that its newest generation takes of a worker, or 0 if that is not recorded.
	Memory, Disk int64
	// Cold is the part of Memory that a worker may put in swap.
	Cold int64
	// ExitCode and Unsent are those of an Exited head.
	ExitCode int
	Unsent   bool
	// Afresh says that the newest generation has no processes, and Trial that the restart which made it can be undone.
	Afresh, Trial bool
	// Idle says that it had changed little of late, and Hot that it had changed very much.
	Idle, Hot bool
	// Spec makes a lost record again.
	Spec spec.Actor
}

type actor struct {
	Record
	dirty, queued bool
	// further says that Reached has risen since the record was saved.
	further bool

	// at is the lease under which a worker reports it, in epoch.
	at *tenure
	// lastOn is the worker that last stopped reporting it.
	lastOn *node
	// epoch is the highest seen.
	epoch        uint64
	memory, disk int64
	// cold is what it has in swap, beyond memory.
	cold      int64
	hot, busy bool
	// needs is from the last report of its instance.
	needs string
	// starved says that its instance waits for pages which its worker cannot fetch.
	starved bool
	// crawls and unsaved are as in its last [Instance].
	crawls, unsaved bool
	// fragile says that its cuts are late, or that its instance is too new to know its pace. A change of follower would then cost most.
	fragile bool
	// settlesUntil is when it may next be moved for its worker's sake.
	settlesUntil time.Duration
	// stuck is set while its worker says so, and finished once that commit has been made for it.
	stuck    *Stuck
	finished bool
	// lostCut is a last cut that the store turns out not to have.
	lostCut string
	// unstuckAt is when it ceased to be stuck, and lostAt when its cut was found lost.
	unstuckAt, lostAt time.Duration

	failover failover
	// head is set if it was read since the actor last ran or was sent a command.
	head   *Head
	readAt time.Duration
	// holder is the live lease that the head has named since heldAt, with no instance to show for it.
	holder *tenure
	heldAt time.Duration
	// leaving is the draining node that it has left, until it runs again.
	leaving  *node
	buried   bool // Its head is a tombstone.
	buriedAt time.Duration
	// lastOwner is the lease that the tombstone names, until it is known not to run the actor.
	lastOwner lease.Owner
	// defiedBy is a lease that has left an order to end its instance unanswered.
	defiedBy *tenure
	// deposedFrom is the last lease from which it has been expelled.
	deposedFrom *tenure
	// promisedBy is the worker that had room for it then.
	promisedBy *node
	// notedFrom is the lease that must end for its last StopNote to be read, and noteAgainAt when another may be sent.
	notedFrom   *tenure
	noteAgainAt time.Duration
	stopNotes   int  // Those since a worker last reported it.
	noteForced  bool // The last was for a ForceStop.
	damaged     bool // The last read of its head has found damage.

	counted tally
	claim   claim
	// displaced says that it waits for a failover or a restore, and not for room, and has not for too long. It began to at displacedAt, unless that is 0.
	displaced   bool
	displacedAt time.Duration
	// pressing says that it is displaced and was busy, and deferred that it is among [Scheduler.deferrals].
	pressing, deferred bool
	// resumed says that it has not run since it rested.
	resumed bool
	// pace is from its head, while it does not run.
	pace pace
	// homeless says that it has looked for a worker in vain, and offeredAt, unless it is 0, since when it has left room to others.
	homeless  bool
	offeredAt time.Duration

	command *Command
	request *Request

	failures   int
	failedOn   []*node
	badCommand bool
	startedAt  time.Duration
	retryAt    time.Duration
	// unread says that the last read of its head went unanswered, and exitCode and unsent are from the last that found an exit.
	unread   bool
	exitCode *int
	unsent   bool
	// withheld is as in [View].
	withheld int64
	// failedRestart is the failure that has ended its last restart in this term.
	failedRestart Result
	// awaitsUntil is when a new actor stops waiting for a worker that is away.
	awaitsUntil time.Duration
	// failedStarts counts those since it last ran that a worker has tried in vain.
	failedStarts int
	// reason says why it waits, and lastError how the last command failed.
	reason, lastError string
}

type actorSet map[*actor]struct{}

// sorted gives the same order in every run.
func (set actorSet) sorted() []*actor {
	return slices.SortedFunc(maps.Keys(set), func(a, b *actor) int { return cmp.Compare(a.ID, b.ID) })
}

// find returns the actor with an ID. One that has no record is added, to be adopted from its head.
func (s *Scheduler) find(id string) *actor {
	a := s.actors[id]
	if a == nil {
		a = &actor{Record: Record{ID: id}}
		s.add(a)
		s.unknown[a] = struct{}{}
		s.touch(a)
	}
	return a
}

// adopt makes the record of an actor from its head.
func (s *Scheduler) adopt(a *actor, h *Head) {
	delete(s.unknown, a)
	if h.Phase == Removed {
		a.Phase, a.buried = Removed, true
		return
	}
	a.Spec, a.Started = h.Spec, true
	if s.byName[a.Spec.Name] != nil {
		a.Spec.Name = a.Spec.Name[:min(len(a.Spec.Name), 62-len(a.ID))] + "-" + a.ID
	}
	s.name(a)
	switch {
	case h.Phase == Suspended && h.Due:
		s.setPhase(a, Running)
	case h.Phase == Suspended:
		a.setRest(h.Rest)
		s.setPhase(a, Suspending) // A Start from before the index was lost may still be on its way.
	default:
		s.setPhase(a, h.Phase)
	}
}

func (s *Scheduler) name(a *actor) {
	a.Spec.Env = nil
	s.byName[a.Spec.Name] = a
	s.names.ReplaceOrInsert(a.Spec.Name)
}

func (s *Scheduler) setPhase(a *actor, p Phase) {
	s.touch(a)
	if a.Phase == p {
		return
	}
	a.Phase, a.IfIdle = p, a.IfIdle && p == Suspending
	if p != Suspending && p != Suspended {
		a.setRest(spec.Asleep)
	}
	if p == Removed && s.byName[a.Spec.Name] == a {
		s.names.Delete(a.Spec.Name)
		delete(s.byName, a.Spec.Name)
	}
	s.save(a)
}

func (s *Scheduler) save(a *actor) {
	a.further = false
	s.write(Write{Actor: new(a.Record)})
}

// forget drops an actor of which nothing is left.
func (s *Scheduler) forget(a *actor) {
	s.failovers.dismiss(a, nil)
	s.locate(a, nil)
	s.hold(a, nil)
	s.leave(a, nil)
	s.failovers.noteCutHolder(a, "")
	s.timers.Set(a, timers.Never)
	if s.actors[a.ID] != nil {
		s.slotUsers[spec.Slot(a.ID)]--
	}
	delete(s.actors, a.ID)
	delete(s.unknown, a)
	delete(s.bound, a)
	s.write(Write{Actor: &Record{ID: a.ID}, Delete: true})
}

// locate records where an actor runs, if anywhere.
func (s *Scheduler) locate(a *actor, t *tenure) {
	if a.at == t {
		return
	}
	if a.at != nil {
		delete(a.at.running, a)
		a.at.node.occupy(a.slots(), -1)
		a.lastOn = a.at.node
	}
	a.at, a.head, a.reason, a.retryAt, a.starved = t, nil, "", 0, false
	a.stuck, a.finished = nil, false
	if c := a.command; c != nil && c.Kind == Read && a.Phase != "" {
		s.abandon(a) // It may be from before this news.
	}
	if t != nil {
		t.running[a] = struct{}{}
		t.node.occupy(a.slots(), 1)
		delete(s.unseen, a)
		delete(s.bound, a)
		a.stopNotes, a.noteAgainAt, a.deposedFrom, a.defiedBy = 0, 0, nil, nil
		a.failures, a.failedStarts, a.failedOn, a.badCommand, a.startedAt = 0, 0, nil, false, s.now
		a.pace, a.homeless, a.offeredAt, a.resumed = working, false, 0, false
		s.failovers.ran(a, t)
		s.hold(a, nil)
		s.leave(a, nil)
		if !a.Started && a.Phase == Running {
			a.Started = true
			s.save(a)
		}
	}
	s.touch(a)
}

func (s *Scheduler) hold(a *actor, t *tenure) {
	if a.holder == t {
		return
	}
	if a.holder != nil {
		delete(a.holder.held, a)
	}
	if a.holder, a.heldAt = t, s.now; t != nil {
		t.held[a] = struct{}{}
	}
}

func (s *Scheduler) leave(a *actor, n *node) {
	if a.leaving != nil {
		delete(a.leaving.left, a)
	}
	if a.leaving = n; n != nil {
		n.left[a] = struct{}{}
	}
}

// avoid makes a worker the actor's last choice, until it runs again.
func (a *actor) avoid(n *node) {
	a.failedOn = append(slices.DeleteFunc(a.failedOn, func(o *node) bool { return o == n }), n)
}

// backOff delays an actor's next step: not at all after one failure, and by up to limit after many.
func (s *Scheduler) backOff(a *actor, limit time.Duration) {
	if a.failures++; a.failures > 1 {
		d := min(50*time.Millisecond<<min(a.failures, 10), limit)
		a.retryAt = s.now + d/2 + time.Duration(s.rand.Int64N(int64(d/2)))
	}
	s.timers.Set(a, a.retryAt)
}
