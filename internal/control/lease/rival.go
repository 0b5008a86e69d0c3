package lease

import "time"

// A Home is where a worker's processes follow each other, one at a time.
type Home struct {
	// ID names one directory during one boot of one machine.
	ID string
	// Address is where the worker is reached.
	Address string
}

// occupied reports whether the record's lease may be that of a live worker in another home.
func (a Attempt) occupied(r Record) bool {
	if r.Lease == "" || r.Lease == a.free || a.own != "" {
		return false
	}
	if r.Home == "" {
		return r.Address != "" && r.Address != a.home.Address
	}
	return r.Home != a.home.ID
}

// A Standing is what the leader knows of a lease that another process would replace. The zero value says nothing.
type Standing struct {
	// Ended says that the lease runs nothing, now or ever.
	Ended bool
	// Renewed says that this leader has granted it, and Silence for how long it has not been heard.
	Renewed bool
	Silence time.Duration
}

// Contest returns the standing of a lease whose node's name another process wants, and watches it from now on.
// If it is silent, sealing it is not put off for the many others that look dead: its machine may well have rebooted.
func (g *Grantor) Contest(now time.Duration, o Owner) Standing {
	l := g.track(now, o)
	l.paid = l.paid || l.silent
	return Standing{Ended: l.state == Ended, Renewed: l.renewed && l.state == Listed, Silence: now - l.heard}
}

// A rival is the lease that keeps a new holder from opening one.
type rival struct {
	lease string
	// met is when it was first seen, and sealed when it was first seen sealed, or 0.
	met, sealed time.Duration
	// free is a lease that may be replaced whatever its home.
	free string
}

// Meet takes the record for which an attempt was [Occupied], and the standing of its lease since then. It reports whether
// that worker has proved alive, in which case this one should give up. Otherwise a later attempt succeeds once the lease is over.
func (h *Holder) Meet(now time.Duration, r Record, s Standing) (alive bool) {
	if h.rival.lease != r.Lease {
		h.rival = rival{lease: r.Lease, met: now}
	}
	if r.Sealed && h.rival.sealed == 0 {
		h.rival.sealed = now
	}
	// A seal alone is not enough: a live worker answers it with a new lease.
	if s.Ended || r.Sealed && now-h.rival.sealed >= wait {
		h.rival.free, h.next[Open] = r.Lease, 0
		return false
	}
	// A renewal that comes a whole grant after the meeting was not sent before it.
	return s.Renewed && now-s.Silence > h.rival.met+wait
}
