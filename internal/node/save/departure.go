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

// A departure has the cut lane to itself. It is only for an actor that is about to be stopped: by its last cut, or by a fence.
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

// Submit takes a Round before a departure, a Last in one, or a Flush at any time.
// Before a departure, further cuts reach the follower while the job waits for the store.
func (m *Machine) Submit(job *Job) {
	m.dropSubmitted(ErrCalledOff)
	m.submitted = job
}

func (m *Machine) takeSubmitted() {
	job := m.submitted
	m.submitted = nil
	if job.Purpose != Flush {
		m.hurry(job)
		return
	}
	m.departure.state = departed
	job.tell(Outcome{})
}

// refuseLastCut fails a Flush that would begin a departure, after the commit that it waited for has failed.
// The last cut would stop the actor for a store that takes nothing.
func (m *Machine) refuseLastCut(cause error) {
	if job := m.submitted; job != nil && job.Purpose == Flush && m.departure.state == staying {
		m.dropSubmitted(cause)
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
