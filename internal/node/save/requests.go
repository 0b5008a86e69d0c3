package save

import "slices"

// A Request wants a cut that has not begun yet.
type Request struct {
	// Label, if not empty, keeps the generation.
	Label string
	// Then hears the outcome once. It must not wait.
	Then func(Outcome)
}

// Ask has a cut taken that begins after the call, and committed.
func (m *Machine) Ask(r *Request) {
	m.requests = append(m.requests, r)
	m.Scheduler().Ask()
}

// Withdraw forgets a request for which no cut has begun.
func (m *Machine) Withdraw(r *Request) {
	m.requests = slices.DeleteFunc(m.requests, func(other *Request) bool { return other == r })
}

// takeRequests returns all that one cut can answer: those who want no label, and the oldest who does.
// A request whose label is refused is answered at once.
func (m *Machine) takeRequests() (label string, taken []*Request) {
	var left []*Request
	for _, r := range m.requests {
		if r.Label != "" && label != "" {
			left = append(left, r)
		} else if err := m.Instance.CheckLabel(r.Label); err != nil {
			r.Then(Outcome{Err: err})
		} else {
			label, taken = label+r.Label, append(taken, r)
		}
	}
	m.requests = left
	if len(left) > 0 {
		m.Scheduler().Ask()
	}
	return label, taken
}
