package save

import "github.com/stet-run/stet/internal/snapshot/heads"

// This file has what a handover or an exit asks for. Those calls take turns, as the steps of package life do.

type departureState int

const (
	staying departureState = iota
	// departing awaits the end of the job under way.
	departing
	departed
)

// A departure has the cut lane to itself.
type departure struct {
	state departureState
	began func()
}

func (d *departure) begin() {
	d.state = departed
	d.began()
}

// Depart calls began once the job under way is over. From then until Return, only submitted jobs are taken.
func (m *Machine) Depart(began func()) {
	m.departure = departure{departing, began}
	m.dropSubmitted(ErrCalledOff)
}

// Return ends a departure, or the wait for one. A job of the departure that has begun goes on.
func (m *Machine) Return() {
	m.departure = departure{state: staying}
	m.dropSubmitted(ErrCalledOff)
}

// Submit takes a Round, a Last or a Flush. Precondition: a departure has begun.
func (m *Machine) Submit(job *Job) {
	m.dropSubmitted(ErrCalledOff)
	m.submitted = job
}

// Stream takes a Round before any departure, for an instance that is ahead of the store. Its follower gets further cuts meanwhile.
// The job ends with [ErrNotAhead] for any other instance.
func (m *Machine) Stream(job *Job) {
	if !m.streams() {
		job.tell(Outcome{Err: ErrNotAhead})
		return
	}
	job.Route, job.evicts = ViaSpool, true
	m.Submit(job)
}

func (m *Machine) takeStream() {
	if m.streams() {
		m.takeSubmitted()
	} else {
		m.dropSubmitted(ErrNotAhead)
	}
}

func (m *Machine) takeSubmitted() bool {
	job := m.submitted
	m.submitted = nil
	switch {
	case job == nil:
		return false
	case job.Purpose == Flush:
		m.begin(job)
	default:
		m.hurry(job)
	}
	return true
}

func (m *Machine) dropSubmitted(cause error) {
	if job := m.submitted; job != nil {
		m.submitted = nil
		job.tell(Outcome{Err: cause})
	}
}

// Cancel ends a submitted job that has not begun, or that waits for a promotion's upload. Any other goes on.
func (m *Machine) Cancel(job *Job, cause error) {
	if job == m.submitted {
		m.dropSubmitted(cause)
	} else if job == m.cut.job && m.cut.state == Waiting && !m.cut.captured {
		m.cut.calledOff = cause
	}
}

// HandOver commits the Held cut, and gives the actor to an owner in the same swap. The zero Owner suspends the actor.
func (m *Machine) HandOver(to heads.Owner, accepts bool) {
	if m.cut.state == Held {
		m.cut.handover, m.cut.accepts = &to, accepts
	}
}

// CallOff gives the Held cut up, unless it has been handed over.
func (m *Machine) CallOff() {
	if m.cut.state == Held {
		m.cut.calledOff = ErrCalledOff
	}
}
