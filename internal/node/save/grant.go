package save

import (
	"time"

	"github.com/stet-run/stet/internal/node/sched"
)

// This file makes jobs of the scheduler's grants, and of the troubles that cannot wait for one.

// emptyAgain is how soon a spool that could not be emptied is tried again.
const emptyAgain = 5 * time.Second

// takeGrant begins the cut that the scheduler has admitted, unless a move has overtaken it.
func (m *Machine) takeGrant() {
	grant, charged := *m.grant, m.Instance.Charged()
	m.grant = nil
	if !m.Scheduler().Begin(uint64(max(0, charged-m.charged)) / sched.Shrink) {
		return
	}
	job := m.jobFor(grant)
	if job.Purpose != Requested && !grant.Urgent {
		m.examine(Step{Job: job, Limit: grant.Limit}, charged)
		return
	}
	m.begin(job)
}

// jobFor takes the requests that a granted cut can answer.
func (m *Machine) jobFor(grant sched.Job) *Job {
	if grant.Provisional {
		return &Job{Purpose: Follow}
	}
	label, requests := m.takeRequests()
	if len(requests) == 0 {
		return &Job{Purpose: Routine, whole: grant.Whole}
	}
	return &Job{Purpose: Requested, Label: label, Then: func(o Outcome) {
		for _, r := range requests {
			r.Then(o)
		}
	}}
}

// examine begins the routine job of s, if the actor has changed.
func (m *Machine) examine(s Step, charged int64) {
	s.Kind, m.cut.state = Examine, Examining
	m.do(s, func(r Result) {
		m.cut.state = Idle
		switch {
		case r.Finding == Unchanged:
			m.charged = charged
			m.end(sched.Outcome{Unchanged: true})
		case r.Finding == TooLarge || m.OnRequest:
			m.end(sched.Outcome{})
		default:
			m.begin(s.Job)
		}
	})
}

// hurry begins a job ahead of the scheduler's, and outside its budget.
func (m *Machine) hurry(job *Job) {
	m.Scheduler().Hurry()
	m.begin(job)
}

// end tells the scheduler that a cut is over. A grant that is still here is from before that cut, which has overtaken it.
func (m *Machine) end(o sched.Outcome) {
	m.grant, o.Used = nil, m.Instance.Used()
	m.Scheduler().End(o)
}

// Crowded says that volumes need the spool's room. Their actors' writes fail meanwhile.
func (m *Machine) Crowded() { m.crowded = true }

func (m *Machine) emptySpool() {
	m.crowded = false
	if _, ahead := m.Instance.Backlog(); ahead && m.now.Sub(m.emptied) >= emptyAgain {
		m.Instance.SpoolEvicted()
		m.hurry(&Job{Purpose: Routine, lendsOnly: true, Then: func(Outcome) { m.emptied = m.now }})
	}
}

// Deserted says that the instance has lost its follower, and got no other. No other worker then keeps the actor's last minutes.
func (m *Machine) Deserted() { m.deserted = true }

func (m *Machine) saveDeserted() {
	m.deserted = false
	if m.Instance.Deserted() {
		m.hurry(&Job{Purpose: Routine, lendsOnly: true})
	}
}
