package sched

import "time"

// This file lets a cut come ahead of its time, because the outside is about to hear what the actor has done since the last.

const (
	// An actor is not cheap if its cuts take over cheapEffort, or send over cheapSize bytes.
	cheapEffort, cheapSize = 250 * time.Millisecond, 16 << 20
	// Urgent cuts take one part in urgentShare of an actor's time, of which it saves up urgentSaved.
	urgentShare, urgentSaved = 10, 3 * time.Second
)

// An urgency is an actor's part in that.
type urgency struct {
	// urged says that a cut is wanted, and urgent that the present one has been admitted for that.
	urged, urgent bool
	// paidUntil is when its urgent cuts will have been paid for with time.
	paidUntil time.Time
}

// Cheap reports whether a cut that began now would soon be off the worker, at little cost to the actor and its neighbours.
func (a *Actor) Cheap(now time.Time) bool {
	return a.mayUrge(now) && a.size <= cheapSize && a.effort <= cheapEffort
}

func (a *Actor) mayUrge(now time.Time) bool {
	hasWay := a.streams() && !a.Lags(now) || !a.followed && !a.costly && !a.first && a.funded()
	return hasWay && a.Sooner && !a.backoff.waits() && !now.Before(a.paidUntil)
}

// Urge makes the actor's next cut due now, if it has a way off the worker and has not had its share, and reports that. The cut goes to the follower, if there is one.
func (p *Plan) Urge(now time.Time, a *Actor) bool {
	a.urged = a.urged || a.mayUrge(now)
	return a.urged
}

// beginUrgent charges for the cut that begins, if it is urgent.
func (p *Plan) beginUrgent(a *Actor) {
	if a.urgent {
		a.urged, a.paidUntil = false, later(a.paidUntil, a.began.Add(-urgentSaved)).Add(max(urgentShare*a.effort, p.affordable()))
	}
}
