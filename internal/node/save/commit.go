package save

import (
	"cmp"
	"time"

	"github.com/stet-run/stet/internal/node/sched"
)

// A CommitState is how far the commit under way has come.
type CommitState int

// The states of the commit lane.
const (
	None CommitState = iota
	Uploading
	// Held awaits the word of a departure on its Last cut.
	Held
	// Swapping awaits a Swap, and Answered a gap between the steps of the cut lane.
	Swapping
	Answered
	Booking
)

// swapPatience is how long a swap that somebody waits for keeps further cuts waiting. A cut that has begun would delay its acknowledgment.
const swapPatience = 500 * time.Millisecond

// The commitLane makes generations of cuts, one at a time.
type commitLane struct {
	state CommitState
	// step has what the steps of this commit share. Its Job is nil for a routine commit of a provisional cut.
	step Step
	// cutsFrom is when cuts may be taken beside the swap.
	cutsFrom time.Time
	// calledOff, if not nil, ends Held. So does a Handover in step.
	calledOff error
}

// commitNewest takes the scheduler's leave for a commit.
func (m *Machine) commitNewest() {
	if _, ahead := m.Instance.Backlog(); !ahead || !m.Instance.MaySpool() || m.newest.At.IsZero() || m.newest.untried {
		m.declineCommit()
		return
	}
	m.mayCommit = false
	m.beginCommit(nil, m.newest)
}

func (m *Machine) declineCommit() {
	m.mayCommit = false
	m.Scheduler().Committed(m.describe(Outcome{}))
}

// beginCommit uploads the stream's newest cut, which is either lent or in the spool. job may be nil. Precondition: the lane is free.
func (m *Machine) beginCommit(job *Job, cut Cut) {
	c := &m.commit
	c.state, c.step = Uploading, Step{Job: job, Cut: cut, Lent: m.cut.state == Lent}
	if job != nil {
		c.step.Label = job.Label
	}
	upload := c.step
	upload.Kind, upload.Background, upload.Deadline = Upload, !upload.Lent, m.cut.overdue
	m.do(upload, func(r Result) {
		switch c.step.Upload = r.Upload; {
		case r.Err != nil:
			m.endCommit(Outcome{Err: r.Err})
		case job != nil && job.Purpose == Last:
			c.state = Held
			job.Held(r.Kept)
		case m.stopped != nil && !c.step.Lent:
			m.endCommit(Outcome{Err: m.stopped})
		default:
			m.swap()
		}
	})
}

func (m *Machine) advanceHold() bool {
	switch cause := cmp.Or(m.stopped, m.commit.calledOff); {
	case m.commit.step.Handover != nil:
		m.swap()
	case cause != nil:
		m.endCommit(Outcome{Err: cause})
	default:
		return false
	}
	return true
}

func (m *Machine) swap() {
	c := &m.commit
	swap := c.step
	routine := swap.Job == nil || swap.Job.Purpose <= Routine
	swap.Kind, swap.Background, swap.Batch = Swap, true, m.Batches && routine && len(m.requests) == 0
	if c.state = Swapping; !routine {
		c.cutsFrom = m.now.Add(swapPatience)
	}
	m.do(swap, func(Result) { c.state = Answered })
}

func (m *Machine) book() {
	book := m.commit.step
	m.commit.state, book.Kind = Booking, Book
	m.do(book, func(r Result) {
		if r.Err != nil {
			m.endCommit(Outcome{Err: r.Err})
			return
		}
		m.endCommit(Outcome{Generation: book.Upload.Generation, Head: r.Head, Stats: book.Upload.Stats, Pause: book.Cut.Pause})
	})
}

// compactAfter asks for a compaction if a commit has left one due. It runs beside both lanes, and a later commit takes it up.
func (m *Machine) compactAfter(o Outcome) {
	if o.Generation > 0 && m.Instance.Wasteful() {
		m.Scheduler().Want(sched.Compact)
	}
}

// endCommit frees the lane. The cut lane ends the job of a cut that is lent.
func (m *Machine) endCommit(o Outcome) {
	step := m.commit.step
	m.commit = commitLane{}
	switch job := step.Job; {
	case step.Lent && o.Err != nil:
		m.takeBack(o.Err)
	case step.Lent:
		m.settle(o)
	default:
		m.Scheduler().Followed(m.Instance.MaySpool())
		m.Scheduler().Committed(m.describe(o))
		m.compactAfter(o)
		if IsLost(o.Err) { // Only a new cut can have those pages, and none reaches the follower before its commit.
			m.again = cmp.Or(job, &Job{Purpose: Routine})
			m.again.lendsOnly = true
			return
		}
		if job != nil {
			job.tell(o)
		}
		if o.Err != nil {
			m.refuseLastCut(o.Err)
		}
	}
}
