package save

import (
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/node/sched"
)

// A Scheduler is the actor's side of its worker's [sched.Plan]. Its grants come back through [Machine.Granted], after the call.
type Scheduler interface {
	Ask()
	Begin(grown uint64) bool
	MayWait() bool
	Hurry()
	End(sched.Outcome)
	Followed(bool)
	Inherit()
	Promoted(sched.Outcome)
	Want(sched.Kind)
}

// An Instance answers the machine's questions. No method waits.
type Instance interface {
	// Charged returns the memory that the actor has, page cache included.
	Charged() int64
	// Backlog returns what promoting the newest spooled cut would cost, and whether the store lacks such a cut.
	Backlog() (bytes uint64, ahead bool)
	// MaySpool reports whether the spool can take a cut. MayRunAhead also needs a follower, and room.
	MaySpool() bool
	MayRunAhead() bool
	// Deserted reports whether the instance has no follower, while its last one holds a cut that the store lacks.
	Deserted() bool
	// Hurried reports whether the instance is about to lose its host.
	Hurried() bool
	// Wasteful reports whether the actor's packs are due for compaction.
	Wasteful() bool
	// CheckLabel returns why a generation cannot have that label.
	CheckLabel(label string) error
	// SpoolEvicted hears that the spool's room is being given back to volumes.
	SpoolEvicted()
}

// Config describes an instance.
type Config struct {
	// Scheduler is first called when the machine has something to tell, so the actor may join only then.
	Scheduler func() Scheduler
	Instance  Instance
	// OnRequest says that the actor takes no routine checkpoints.
	OnRequest bool
	// Batches lets its routine commits wait for those of other actors.
	Batches bool
}

// A Machine decides the steps that save one instance. It is not safe for concurrent use.
type Machine struct {
	Config
	now time.Time
	// ready has the steps that Next has yet to hand out. busy says that one which takes turns is not done.
	ready []*Step
	busy  bool
	// stopped is why the instance ends, or nil.
	stopped error

	cut       cutLane
	promotion promotionLane
	departure departure

	// These wait for the cut lane to be idle. Any may be nil or false.
	submitted  *Job
	audit      func(Result)
	grant      *sched.Job
	mayPromote bool
	crowded    bool
	deserted   bool
	requests   []*Request

	// charged is the actor's memory before its last granted cut.
	charged int64
	// bulky says that the last granted cut that was committed at once rewrote over bulkyCut.
	bulky bool
	// failed says that the last granted cut did.
	failed bool
	// emptied is when the spool last gave its room back.
	emptied time.Time
}

// New returns the machine of an instance that may commit.
func New(c Config) *Machine { return &Machine{Config: c} }

// States returns those of the two lanes.
func (m *Machine) States() (CutState, PromotionState) { return m.cut.state, m.promotion.state }

// Next returns a step to carry out. If there is none, again is when to call next if nothing happens before, or zero.
func (m *Machine) Next(now time.Time) (step *Step, again time.Time) {
	m.now = now
	for len(m.ready) == 0 && !m.busy && m.advance() {
	}
	if len(m.ready) > 0 {
		step, m.ready = m.ready[0], m.ready[1:]
	} else if m.promotion.state == Swapping && now.Before(m.promotion.cutsFrom) {
		again = m.promotion.cutsFrom
	}
	return step, again
}

// Done takes the result of a step. All that the scheduler has granted until then must have been passed to Granted.
func (m *Machine) Done(now time.Time, s *Step, r Result) {
	m.now, m.busy = now, m.busy && s.Background
	s.then(r)
}

func (m *Machine) do(s Step, then func(Result)) {
	s.then = then
	m.ready, m.busy = append(m.ready, &s), m.busy || !s.Background
}

// advance begins the most urgent work that can begin, and reports whether there was any.
// Precondition: no step that takes turns is under way.
func (m *Machine) advance() bool {
	switch p := m.promotion.state; {
	case p == Answered:
		m.bookPromotion()
	case m.cut.state == Waiting:
		return m.advanceWait()
	case m.cut.state == Held:
		return m.advanceHold()
	case m.stopped != nil:
		return false
	case p == Swapping:
		return m.cutBesideSwap()
	case m.departure.state == departed:
		return m.takeSubmitted()
	case m.departure.state == departing:
		m.departure.begin()
	case m.audit != nil:
		m.beginAudit()
	case m.submitted != nil && p == None:
		m.takeStream()
	case p == Stored:
		m.commitPromotion()
	case m.mayPromote:
		m.promoteNewest()
	case m.crowded:
		m.emptySpool()
	case m.deserted:
		m.saveDeserted()
	case m.grant != nil:
		m.takeGrant()
	default:
		return false
	}
	return true
}

// Granted takes the scheduler's leave for a cut or a promotion.
func (m *Machine) Granted(job sched.Job) {
	if job.Kind == sched.Promote {
		m.mayPromote = true
	} else {
		m.grant = &job
	}
}

// SetCharged says how much memory the actor had before any cut, so that the first is not taken for growth.
func (m *Machine) SetCharged(bytes int64) { m.charged = bytes }

// Audit has an Audit step taken between two cuts, and tells then its result. One may be asked for at a time.
func (m *Machine) Audit(then func(Result)) { m.audit = then }

func (m *Machine) beginAudit() {
	then := m.audit
	m.audit = nil
	m.do(Step{Kind: Audit}, then)
}

// Stop says that the instance ends. The machine then only winds down what has begun. Whatever has not begun gets no answer.
func (m *Machine) Stop(cause error) { m.stopped = cause }

// Over reports whether a machine that was stopped has wound down. A Promote may still be under way.
func (m *Machine) Over() bool {
	p := m.promotion.state
	return m.stopped != nil && !m.busy && len(m.ready) == 0 && m.cut.state == Idle && p != Swapping && p != Answered
}

// faultTime is about what the first write to a page after a cut costs the actor.
const faultTime = 1500 * time.Nanosecond

// describe returns the outcome of a cut or a promotion as the scheduler hears it.
func (m *Machine) describe(o Outcome) sched.Outcome {
	backlog, ahead := m.Instance.Backlog()
	return sched.Outcome{
		Committed: o.Generation > 0, Provisional: o.Spooled, Failed: o.Err != nil,
		Stored: o.Stats.StoredBytes, Grown: o.Stats.GrownBytes, Pause: o.Pause,
		Faults: time.Duration(o.Stats.ChangedBytes/page.Size) * faultTime,
		Ahead:  ahead, Backlog: backlog,
	}
}
