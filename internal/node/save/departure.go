package save

import "github.com/stet-run/stet/internal/snapshot/heads"

// This file has what a handover or an exit asks for. Those calls take turns, as the steps of package life do.

type departureState int

const (
	staying departureState = iota
	// departing awaits the end of the cut under way.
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

// Depart calls began once the cut under way is over. From then until Return, only submitted jobs are taken.
func (m *Machine) Depart(began func()) {
	m.departure = departure{departing, began}
	m.dropSubmitted(ErrCalledOff)
}

// Return ends a departure, or the wait for one. A job of the departure that has begun goes on.
func (m *Machine) Return() {
	m.departure = departure{state: staying}
	m.dropSubmitted(ErrCalledOff)
}

// Submit takes a Round, a Last or a Flush. Only a Round may come before a departure, and further cuts then reach the follower meanwhile.
func (m *Machine) Submit(job *Job) {
	m.dropSubmitted(ErrCalledOff)
	m.submitted = job
}

func (m *Machine) takeSubmitted() {
	job := m.submitted
	if m.submitted = nil; job.Purpose == Flush {
		job.tell(Outcome{})
	} else {
		m.hurry(job)
	}
}

func (m *Machine) dropSubmitted(cause error) {
	if job := m.submitted; job != nil {
		m.submitted = nil
		job.tell(Outcome{Err: cause})
	}
}

// Cancel ends a submitted job that has not begun. Any other goes on.
func (m *Machine) Cancel(job *Job, cause error) {
	if job == m.submitted {
		m.dropSubmitted(cause)
	}
}

// HandOver commits the Held cut, and gives the actor to an owner in the same swap. The zero Owner suspends the actor.
func (m *Machine) HandOver(to heads.Owner, accepts bool) {
	if c := &m.commit; c.state == Held {
		c.step.Handover, c.step.Accepts = &to, accepts
	}
}

// CallOff gives the Held cut up, unless it has been handed over.
func (m *Machine) CallOff() {
	if m.commit.state == Held {
		m.commit.calledOff = ErrCalledOff
	}
}
