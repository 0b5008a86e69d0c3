package sched

import "time"

// This file gives the worker to the actors of a dead one, while they are rebuilt and their cuts are uploaded.
// Only an actor that leaves its interval to the scheduler, and has a sound follower, gives way. See journal/admitting-cuts.md.

// FailingOver counts the rebuilds and uploads of failovers that begin, or with a negative number, end.
func (p *Plan) FailingOver(now time.Time, change int) {
	if p.failovers == 0 {
		p.failoversBegan = now
	}
	p.failovers += change
}

// givesWay reports whether an actor's routine work yields to failovers at present. One whose last cuts may have died with its follower does not.
func (p *Plan) givesWay(now time.Time, a *Actor) bool {
	exposed := a.first || a.ahead && a.unsent || a.Lags(now)
	return p.failovers > 0 && a.Sooner && a.streams() && !exposed
}

// cutFrom returns when a cut that has a deadline may begin. A heavy one costs a failover most.
// A light one waits the longer, the less its actor does, but stays within that actor's interval.
func (p *Plan) cutFrom(now time.Time, a *Actor) time.Time {
	switch {
	case !p.givesWay(now, a) || a.asked || a.urged:
		return a.deadline
	case a.heavy():
		return a.deadline.Add(patience)
	}
	left := a.saved.Add(a.within(a.Interval)).Sub(a.deadline)
	return a.deadline.Add(max(0, min(2*a.deserved(), left)))
}

// commitsYieldFrom returns since when an actor's routine commits give way to failovers, or zero if they do not.
// A light commit takes less of the processors than a detour through the spool, so it yields only on a congested link.
func (p *Plan) commitsYieldFrom(now time.Time, a *Actor, link Uplink) time.Time {
	if !p.givesWay(now, a) || max(a.lacked, a.size) <= burstSize && link.Window > narrowest {
		return time.Time{}
	}
	return p.failoversBegan
}
