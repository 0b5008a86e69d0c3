package lease

import (
	"math"
	"time"
)

// A Record is a node's one object in the store. It is changed only by
// compare-and-swap, and never to a value that it has held before.
type Record struct {
	// Lease is the node's newest lease. Naming it closes all earlier ones.
	Lease string `json:"lease"`
	// Seq numbers the lease's last renewal through the store.
	Seq    uint64 `json:"seq"`
	Sealed bool   `json:"sealed,omitempty"`
	// Prior and PriorSeq are the Lease and Seq that this lease replaced.
	Prior    string `json:"prior,omitempty"`
	PriorSeq uint64 `json:"prior_seq,omitempty"`
	// Address is where the lease's worker is reached.
	Address string `json:"address,omitempty"`
	// Home is the ID of that worker's [Home]. An earlier release leaves it out.
	Home string `json:"home,omitempty"`
	// Restarting says that the worker's process has ended on purpose, and left its actors for the next.
	Restarting bool `json:"restarting,omitempty"`
	// Waited is how much of [RestartGrace] leaders have given that restart, at least. The next one gives only the rest.
	Waited time.Duration `json:"waited,omitempty"`
}

// Holds reports whether the lease can still be renewed.
func (r Record) Holds(lease string) bool { return r.Lease == lease && !r.Sealed }

// lastSeq returns an upper bound on the number of the lease's last renewal.
func (r Record) lastSeq(lease string) uint64 {
	switch lease {
	case r.Lease:
		return r.Seq
	case r.Prior:
		return r.PriorSeq
	}
	return math.MaxUint64
}

// Apply returns the record that an attempt to open or renew should swap in, if any.
func (a Attempt) Apply(r Record) (next Record, write bool) {
	if a.Way == Open {
		next = Record{Lease: a.Lease, Prior: r.Lease, PriorSeq: r.Seq, Address: a.home.Address, Home: a.home.ID}
		return next, !a.superseded(r) && !a.occupied(r)
	}
	write = r.Holds(a.Lease) && r.Seq < a.Seq
	r.Seq, r.Restarting = a.Seq, a.restarting
	return r, write
}

// Apply returns the record that a check should swap in, if any.
func (c Check) Apply(r Record) (next Record, write bool) {
	switch {
	case !r.Holds(c.Owner.Lease):
		return r, false
	case c.Seal && r.Seq <= c.Seq && (c.Overdue || !r.Restarting):
		r.Sealed = true
		return r, true
	}
	write = r.Restarting && c.Waited > r.Waited
	r.Waited = c.Waited
	return r, write
}
