// Package feed keeps, for each tenant, a numbered record in the store of what its actors were asked, what became of them, and what they have used.
//
// The leader gives a [Keeper] a [Note] of each event. It holds that in its index too, until the keeper has made a
// [Record] of it. Anyone may [Read]. See journal/usage-feed.md.
package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// A Kind says what a record is about.
type Kind string

// These are requests. One that fails has no outcome.
const (
	Create   Kind = "create"
	Fork     Kind = "fork"
	Update   Kind = "update"
	Move     Kind = "move"
	Drain    Kind = "drain"
	Suspend  Kind = "suspend"
	Resume   Kind = "resume"
	Wake     Kind = "wake"
	Rollback Kind = "rollback"
	Restart  Kind = "restart"
	Remove   Kind = "remove"
	Expire   Kind = "expire"
)

// These are the states that an actor enters.
const (
	Pending   Kind = "pending"
	Running   Kind = "running"
	Suspended Kind = "suspended"
	Exited    Kind = "exited"
	Removed   Kind = "removed"
)

// Usage is the record of an actor that has had no other for a while.
const Usage Kind = "usage"

// goals has the state that each request leads to.
var goals = map[Kind]Kind{
	Create: Running, Fork: Running, Move: Running, Drain: Running, Resume: Running, Wake: Running, Rollback: Running, Restart: Running,
	Suspend: Suspended, Remove: Removed, Expire: Removed, Update: "",
}

// IsRequest tells requests from states and use.
func (k Kind) IsRequest() bool {
	_, ok := goals[k]
	return ok
}

// Itself is who asks for what no user has.
const Itself = "stet"

// An Event is what the leader knows of something that has happened to an actor.
type Event struct {
	Time time.Time `json:"time"`
	Kind Kind      `json:"kind"`
	// By is who asked. Cause, of a state, is the kind of that request, or failover, idle or halt.
	By    string `json:"by,omitempty"`
	Cause string `json:"cause,omitempty"`
	// Actor is its ID. Name includes its tenant.
	Actor  string            `json:"actor"`
	Name   string            `json:"name"`
	Epoch  uint64            `json:"epoch,omitempty"`
	Labels map[string]string `json:"labels,omitempty"`
	// Memory and CPUs are its limits.
	Memory int64   `json:"memory,omitempty"`
	CPUs   float64 `json:"cpus,omitempty"`
}

// Tenant returns the one whose feed it belongs in.
func (e Event) Tenant() string { return cmp.Or(spec.Tenant(e.Name), spec.DefaultTenant) }

// A Note is an event on its way to the feed.
type Note struct {
	Event
	// Keys are unique, and sort in the order of the notes.
	Key string `json:"key"`
	// Node is where the actor has begun to run. Call names the call that has asked for a drain.
	Node string `json:"node,omitempty"`
	Call string `json:"call,omitempty"`
	// Found says that the leader has found the actor in this state, which an earlier one may have recorded.
	Found bool `json:"found,omitempty"`
	// Lapsed says that Stet has chosen to move the actor since its last note. So no earlier request has an outcome to come.
	Lapsed bool `json:"lapsed,omitempty"`
	// ExitCode and Unsent are those of an exit which the leader has read. The head may lose them before the record is made.
	ExitCode *int `json:"exit_code,omitempty"`
	Unsent   bool `json:"unsent,omitempty"`
	// Meter is the last reading of an instance that is about to be killed.
	Meter *heads.Meter `json:"meter,omitempty"`
}

// A Record is one entry of a feed.
type Record struct {
	// Number counts a tenant's records from 1, without gaps.
	Number uint64 `json:"number"`
	// AfterGap says that records may be missing before it. Those have no numbers.
	AfterGap bool `json:"after_gap,omitempty"`
	Event
	// State is the last that the actor has entered, in the epoch Entered.
	State    Kind   `json:"state"`
	Entered  uint64 `json:"entered,omitempty"`
	ExitCode *int   `json:"exit_code,omitempty"`
	Unsent   bool   `json:"unsent,omitempty"`
	// Ran is the last epoch that has had a record of running. Again says that this is another one of that.
	Ran   uint64 `json:"ran,omitempty"`
	again bool
	// Asked is the request that has yet to have an outcome.
	Asked Kind   `json:"asked,omitempty"`
	Asker string `json:"asker,omitempty"`
	// Node is where it runs, and Call is that of its last drain.
	Node string `json:"node,omitempty"`
	Call string `json:"call,omitempty"`
	// Disk is what its files took at its last commit.
	Disk int64 `json:"disk,omitempty"`
	// Use is all so far. It includes Lost, which was recorded and then lost to the head, as of the meter of the epoch Metered.
	Use     heads.Use `json:"use,omitzero"`
	Lost    heads.Use `json:"lost,omitzero"`
	Metered uint64    `json:"metered,omitempty"`
}

// isDue reports whether an actor whose last record is r needs another. One that does not run needs a quarter as many.
func (r Record) isDue(now time.Time, period time.Duration) bool {
	if r.State != Running {
		period *= 4
	}
	return now.Sub(r.Time).Abs() >= period
}

// follow returns the record that a note makes after last, which is zero for an actor that has none or has been removed.
// It returns false if the note tells nothing new.
func follow(last Record, n Note) (Record, bool) {
	if n.Lapsed {
		last.Asked, last.Asker = "", ""
	}
	r := last
	r.Event, r.State, r.ExitCode, r.Unsent = n.Event, cmp.Or(last.State, Pending), n.ExitCode, n.Unsent
	if r.By = cmp.Or(r.By, Itself); n.Kind == Usage {
		r.Asked, r.Asker = "", "" // It has long failed.
		return r, last.Actor != ""
	}
	if n.Call != "" && n.Call == last.Call {
		return r, false
	}
	if r.Call = cmp.Or(n.Call, r.Call); n.Kind.IsRequest() {
		if goals[n.Kind] != "" {
			r.Asked, r.Asker = n.Kind, r.By
		}
		return r, true
	}
	if r.again = n.Kind == Running && n.Epoch == last.Ran; n.Kind == Running {
		r.Ran = n.Epoch
	}
	if r.State = n.Kind; goals[last.Asked] == n.Kind && n.Cause == "" && !r.again {
		r.By, r.Cause = last.Asker, string(last.Asked)
	}
	if n.Kind != Pending && !r.again {
		r.Asked, r.Asker = "", ""
	}
	known := last.State == n.Kind && (n.Kind != Running || n.Epoch <= last.Entered) || last.Actor == "" && n.Kind == Removed
	if r.Entered, r.Node = n.Epoch, ""; n.Kind == Running {
		r.Node = n.Node
	}
	return r, !n.Found || !known
}

// A Reading is what the store and an actor's worker say of it now. Either may be zero.
type Reading struct {
	Head heads.Head
	Live heads.Meter
}

// measure fills in a record from a reading that was taken after its event.
func (r *Record) measure(now Reading, noted *heads.Meter) {
	h := now.Head
	for _, m := range []heads.Meter{h.Meter, *cmp.Or(noted, &heads.Meter{}), now.Live} {
		r.count(m)
	}
	if r.Disk = cmp.Or(h.Footprint.Disk, r.Disk); r.Kind == Removed {
		r.Disk = 0
	}
	if r.Kind == Exited && r.ExitCode == nil && h.State == heads.Exited && h.Epoch <= r.Epoch {
		r.ExitCode, r.Unsent = &h.ExitCode, h.Unsent
	}
	// A rollback or a restart that was made has left a loss of its own. One that has failed is the cause of nothing.
	lostLast := func(requested bool) bool {
		return slices.ContainsFunc(h.Losses, func(l heads.Loss) bool { return l.Epoch+1 == r.Epoch && l.Requested() == requested })
	}
	if r.Kind == Running && !r.again && lostLast(false) && !lostLast(true) {
		r.By, r.Cause = Itself, "failover"
	}
}

// countEnded raises the use to the last that its worker has stored of an instance which has ended.
func (r *Record) countEnded(epoch uint64, samples []Sample) {
	for _, s := range samples {
		if s.Actor == r.Actor && s.Meter.Epoch == epoch {
			r.count(s.Meter)
		}
	}
}

// count raises the use to that of a meter. A new instance counts on from the head, which lacks what the last did after its last commit.
func (r *Record) count(m heads.Meter) {
	switch {
	case m.Epoch < r.Metered:
		return
	case m.Epoch > r.Epoch && r.Kind != Removed: // That instance began after the event.
		m.Own = heads.Use{}
	case m.Epoch > r.Metered:
		r.Lost, r.Metered = r.Lost.Max(r.Use.Minus(m.Earlier)), m.Epoch
	}
	r.Use = r.Use.Max(r.Lost.Plus(m.Total()))
}
