package save

import (
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
)

// A Scheduler is the actor's side of its worker's [sched.Plan]. Its grants come back through [Machine.Granted], after the call.
type Scheduler interface {
	Ask()
	Begin(grown uint64) bool
	Hurry()
	End(sched.Outcome)
	Followed(bool)
	Committed(sched.Outcome)
	Want(sched.Kind)
}

// An Instance answers the machine's questions. No method waits.
type Instance interface {
	// Charged returns the memory that the actor has, page cache included.
	Charged() int64
	// Used returns all the processor time that the actor has had.
	Used() time.Duration
	// Backlog returns about what committing the newest spooled cut would store, and whether the store lacks such a cut.
	Backlog() (_ snapshot.Stats, ahead bool)
	// MaySpool reports whether the instance has a follower, and a spool that can take a cut.
	MaySpool() bool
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
	commit    commitLane
	departure departure
	// newest is the last cut that this worker has spooled, or zero.
	newest Cut

	// These wait for the cut lane to be idle, and all but a grant for the follower also for the commit lane. Any may be nil or false.
	again, submitted *Job
	audit            func(Result)
	grant            *sched.Job
	mayCommit        bool
	crowded          bool
	deserted         bool
	requests         []*Request

	// charged is the actor's memory at its last cut.
	charged int64
	// failed says that the last cut that was not a departure's did.
	failed bool
	// emptied is when the spool last gave its room back.
	emptied time.Time
}

// New returns the machine of an instance that may commit.
func New(c Config) *Machine { return &Machine{Config: c} }

// States returns those of the two lanes.
func (m *Machine) States() (CutState, CommitState) { return m.cut.state, m.commit.state }

// Next returns a step to carry out. If there is none, again is when to call next if nothing happens before, or zero.
func (m *Machine) Next(now time.Time) (step *Step, again time.Time) {
	m.now = now
	for len(m.ready) == 0 && !m.busy && m.advance() {
	}
	if len(m.ready) > 0 {
		step, m.ready = m.ready[0], m.ready[1:]
	} else if m.cut.state == Lent && m.commit.state == Swapping {
		again = m.cut.overdue
	} else if now.Before(m.commit.cutsFrom) {
		again = m.commit.cutsFrom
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
	switch {
	case m.commit.state == Answered:
		m.book()
	case m.commit.state == Held:
		return m.advanceHold()
	case m.cut.state == Lent:
		if m.cut.overdue.IsZero() || m.now.Before(m.cut.overdue) {
			return false
		}
		m.spoolLent()
	case m.stopped != nil:
		return false
	case m.departure.state == departing:
		m.departure.begin()
	case m.commit.state != None:
		return m.cutBesideCommit()
	case m.submitted != nil:
		m.takeSubmitted()
	case m.departure.state == departed:
		return false
	case m.again != nil:
		m.hurry(m.again)
		m.again = nil
	case m.audit != nil:
		m.beginAudit()
	case m.crowded:
		m.emptySpool()
	case m.deserted:
		m.saveDeserted()
	case m.mayCommit:
		m.commitNewest()
	case m.grant != nil:
		m.takeGrant()
	default:
		return false
	}
	return true
}

// cutBesideCommit takes a cut for the follower while the store is at work. Any other job waits for the commit.
func (m *Machine) cutBesideCommit() bool {
	if m.grant == nil || !m.grant.Provisional || m.departure.state == departed || m.now.Before(m.commit.cutsFrom) {
		return false
	}
	m.takeGrant()
	return true
}

// Granted takes the scheduler's leave for a cut or a commit.
func (m *Machine) Granted(job sched.Job) {
	if job.Kind == sched.Commit {
		m.mayCommit = true
	} else {
		m.grant = &job
	}
}

// SetCharged says how much memory the actor had before any cut, so that the first is not taken for growth.
func (m *Machine) SetCharged(bytes int64) { m.charged = bytes }

// Audit has an Audit step taken while both lanes are free, and tells then its result. One may be asked for at a time.
func (m *Machine) Audit(then func(Result)) { m.audit = then }

func (m *Machine) beginAudit() {
	then := m.audit
	m.audit = nil
	m.do(Step{Kind: Audit}, then)
}

// Stop says that the instance ends. The machine then only winds down what has begun. Whatever has not begun gets no answer.
func (m *Machine) Stop(cause error) { m.stopped = cause }

// Over reports whether a machine that was stopped has wound down. The Upload of a provisional cut may still be under way.
func (m *Machine) Over() bool {
	return m.stopped != nil && !m.busy && len(m.ready) == 0 && m.cut.state == Idle && m.commit.state <= Uploading
}

// faultTime is about what the first write to a page after a cut costs the actor.
const faultTime = 1500 * time.Nanosecond

// describe returns the outcome of a cut or a commit as the scheduler hears it.
func (m *Machine) describe(o Outcome) sched.Outcome {
	backlog, ahead := m.Instance.Backlog()
	return sched.Outcome{
		Committed: o.Generation > 0, Provisional: o.Spooled, Failed: o.Err != nil,
		Stored: o.Stats.StoredBytes, Grown: o.Stats.GrownBytes, Pause: o.Pause,
		Faults: time.Duration(o.Stats.ChangedBytes/page.Size) * faultTime,
		Ahead:  ahead, Backlog: backlog.StoredBytes - backlog.GrownBytes, Growth: backlog.GrownBytes,
	}
}
