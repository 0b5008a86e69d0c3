// Package sim runs the real code of leases, placement, instances' lives and their saving in simulated time,
// against models of the network, the store, etcd and actors' processes. A seed fixes the whole run.
//
// It checks throughout that a head is never taken from a worker where an instance may still run, that no
// instance runs once its head was taken, and that each runs once, alone, from what its head names. A handover
// must commit all that its actor has done, and name a worker that has rebuilt just that. No actor starts on a drained worker,
// and none runs once its removal is over. Each generation holds all of the one before, and an acknowledged checkpoint all that preceded its request.
// An instance that runs from a follower's cut is neither heard nor reported before that cut is committed.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A Sim is one cluster. Its exported fields may be changed between calls of Run.
type Sim struct {
	// Trace, if not nil, gets a line for each command and each change of a lease.
	Trace io.Writer
	// Loss is the share of messages that are lost, and Late that of those held up for seconds.
	Loss, Late float64
	// Jitter is the most that is added to every message's millisecond.
	Jitter time.Duration
	// RestoreFailures is the share of starts that fail.
	RestoreFailures float64
	// WarmTime is how long a move takes before its actor stops, and FetchTime what a cold start adds to a warm one.
	WarmTime, FetchTime time.Duration
	// RoundTime is how long a handover takes to save an actor that runs.
	RoundTime time.Duration
	// SlowUploads is added to the time in which a follower stores its cut.
	SlowUploads time.Duration
	// FullUntil is when the store has room for that cut.
	FullUntil time.Duration
	// CutTime is what a last cut takes.
	CutTime time.Duration
	// Fails, if not nil, says which steps on instances and between workers fail.
	Fails func(*Worker, *life.Step) bool
	// OneKernel makes every rebuild beside another instance a rehearsal, unless it has the head.
	OneKernel bool
	// Busy, if not nil, says which actors are not idle.
	Busy func(id string) bool
	// Unsavable, if not nil, says which actors' processes cannot be saved.
	Unsavable func(id string) bool
	// Foresees lets a worker find out, before it stops an actor, that the program of its restart is missing.
	Foresees bool
	// Working, if not nil, says which actors their workers report as busy.
	Working func(id string) bool
	// Hot, if not nil, says which actors are hot.
	Hot func(id string) bool
	// Behind, if not nil, says which actors' cuts are too old on a worker.
	Behind func(w *Worker, id string) bool
	// Load, if not nil, gives the share of a worker's eight processors that is taken.
	Load func(*Worker) float64
	// AsS3 has the leaders from now on take the store for a cloud's, and keep followers near.
	AsS3 bool
	// Pace, if not nil, gives the bytes a second that each actor changes. Instances are then saved by the real machine and scheduler.
	Pace func(id string) float64
	// SaveFailures is the share of their captures, trials and uploads that fail, and OnSave, if not nil, sees each step as it begins.
	SaveFailures float64
	OnSave       func(w *Worker, id string, step *save.Step)
	// Detours lets a worker that is cut off from the store reach it through the others.
	Detours bool
	// Size, if not nil, gives each actor's memory in place of ActorMemory.
	Size func(id string) int64
	// Idle, if not nil, says which actors change little.
	Idle func(id string) bool
	// Zones, if not 0, is to how many zones new workers are dealt. New actors then have followers.
	Zones int
	// StoreDownUntil is the end of an outage of the store.
	StoreDownUntil time.Duration
	// HeadDownUntil has, by actor, the end of an outage of the part of the store that its head is in.
	HeadDownUntil map[string]time.Duration

	// Violations lists the broken invariants.
	Violations []string
	// Freezes counts the times that a lease with actors ran out and was then extended or replaced.
	Freezes int
	// Failovers counts the heads taken from a lease, and Writes the writes to etcd.
	Failovers, Writes int
	// Deposals counts the instances that were fenced while their leases lived.
	Deposals int
	// Adoptions counts the provisional cuts that followers have committed.
	Adoptions int
	// Unheard counts the instances that have run before such a commit, and LastUnheard is when one last began to.
	Unheard     int
	LastUnheard time.Duration
	// Acknowledged counts the requested checkpoints that were, and FromSpool the commits of provisional cuts that began.
	// Overdue counts the cuts that were spooled during their swaps, and Inherited the spools that a new process took up.
	Acknowledged, FromSpool, Overdue, Inherited int
	// Rates are those of the workers that start from now on.
	Rates sched.Rates
	// LastFailover is the time of the last failover.
	LastFailover time.Duration
	// Rebuilds counts the instances that were made, and LastThaw is when one last ran for the first time.
	Rebuilds int
	LastThaw time.Duration

	rand   *rand.Rand
	now    time.Duration
	events timers.Queue[*func()]

	Workers []*Worker
	byName  map[string]*Worker
	// cordoned holds the workers that have ever been.
	cordoned []*Worker
	// leader is the controller that etcd takes for the leader, or nil. Earlier ones may not know yet.
	leader *leader
	index  index

	heads     map[string]*head
	records   map[string]lease.Record
	instances map[string][]*instance
	manifests int
	// madeAt has the time of each manifest, by its key.
	madeAt      map[string]time.Duration
	lastCuts    map[format.Ref]*lastCut
	provisional map[format.Ref]*provisionalCut
	ran         map[life.Epoch]bool
	// states has the cut that each manifest of a saver holds, and generations the one that each commit did.
	states      map[format.Ref]*state
	generations map[generation]*state
	// uploads has them by the machine's handle, and uploadOf by their manifests.
	uploads  map[*snapshot.Upload]*upload
	uploadOf map[format.Ref]*upload
	// removed has the leader that last buried each actor.
	removed map[string]*leader
}

// A head is the model of an actor's head. Version stands for its tag.
type head struct {
	placement.Head
	version    int
	generation uint64
	manifest   format.Ref
	unrun      bool
	cut        heads.CutID
	// used is a number that has been forgone.
	used uint64
	// deposed says that its epoch is a Depose's, so that an earlier one may still run on its owner.
	deposed      bool
	stopNote     *heads.StopNote
	stopNoteEnds time.Duration
	// before is the way back of its Trial, and restarts has the IDs of all that it has had.
	before   *head
	restarts []uint64
	// losses counts the epochs that have ended without a last commit, and may have run. loss is the last.
	losses int
	loss   heads.Loss
}

// lose records that the present epoch ends so.
func (h *head) lose() {
	h.losses, h.loss = h.losses+1, heads.Loss{Epoch: h.Epoch, Node: h.Owner.Node, Generation: h.generation}
}

// push adds a generation.
func (h *head) push(manifest format.Ref) {
	h.generation, h.manifest, h.Afresh, h.Trial = max(h.generation, h.used)+1, manifest, false, false
	h.cut = heads.CutID{}
}

// New returns a cluster with a leader and no workers.
func New(seed uint64) *Sim {
	s := &Sim{
		HeadDownUntil: map[string]time.Duration{},
		rand:          rand.New(rand.NewPCG(seed, 1)), byName: map[string]*Worker{},
		heads: map[string]*head{}, records: map[string]lease.Record{}, instances: map[string][]*instance{},
		provisional: map[format.Ref]*provisionalCut{}, lastCuts: map[format.Ref]*lastCut{}, madeAt: map[string]time.Duration{}, ran: map[life.Epoch]bool{}, removed: map[string]*leader{},
		states: map[format.Ref]*state{}, generations: map[generation]*state{}, uploads: map[*snapshot.Upload]*upload{}, uploadOf: map[format.Ref]*upload{},
	}
	s.LoseIndex()
	s.Elect(0)
	return s
}

func (s *Sim) size(id string) int64 {
	if s.Size == nil {
		return ActorMemory
	}
	return s.Size(id)
}

// Run lets time pass.
func (s *Sim) Run(d time.Duration) {
	end := s.now + d
	for s.events.Next() <= end {
		s.now = s.events.Next()
		event, _ := s.events.Pop(s.now)
		(*event)()
	}
	s.now = end
}

func (s *Sim) tracef(format string, args ...any) {
	if s.Trace != nil {
		fmt.Fprintf(s.Trace, "%6.2fs %s\n", s.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (s *Sim) violate(format string, args ...any) {
	s.Violations = append(s.Violations, fmt.Sprintf("%v: %s", s.now, fmt.Sprintf(format, args...)))
}

// A process is something that can be paused or die.
type process struct {
	pausedUntil time.Duration
	dead        bool
	// alarm is when its state machine is next woken.
	alarm time.Duration
}

// after runs f in p after d, or when p's pause is over. A nil p is always there.
func (s *Sim) after(p *process, d time.Duration, f func()) {
	event := func() {
		switch {
		case p != nil && p.dead:
		case p != nil && p.pausedUntil > s.now:
			s.after(p, p.pausedUntil-s.now, f)
		default:
			f()
		}
	}
	s.events.Set(&event, s.now+max(d, 0))
}

// wake makes sure that f runs in p no later than after d.
func (s *Sim) wake(p *process, d time.Duration, f func()) {
	at := s.now + min(max(d, 0), time.Hour) + time.Microsecond
	if p.alarm > s.now && p.alarm <= at {
		return
	}
	p.alarm = at
	s.after(p, at-s.now, func() {
		if p.alarm == at {
			f()
		}
	})
}

// send delivers a message, unless the link is cut until later or it is lost.
func (s *Sim) send(to *process, cutUntil time.Duration, deliver func()) {
	if s.now < cutUntil || s.rand.Float64() < s.Loss {
		return
	}
	delay := time.Millisecond + time.Duration(s.rand.Float64()*float64(s.Jitter))
	if s.rand.Float64() < s.Late {
		delay += time.Duration(s.rand.Float64() * float64(15*time.Second))
	}
	s.after(to, delay, deliver)
}

// call makes a request, and calls done once: with the reply, or at the timeout.
// The request may still arrive after that.
func call[T any](s *Sim, from, to *process, cutUntil func() time.Duration, timeout time.Duration, serve func(reply func(T)), done func(reply T, ok bool)) {
	finished := false
	finish := func(reply T, ok bool) {
		if !finished {
			finished = true
			done(reply, ok)
		}
	}
	s.send(to, cutUntil(), func() {
		serve(func(reply T) { s.send(from, cutUntil(), func() { finish(reply, true) }) })
	})
	s.after(from, timeout, func() { finish(*new(T), false) })
}
