package life

import (
	"cmp"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

// A new lease ends the old one, but a head may be out of reach just then, as when part of the store is down. Until its swap
// works, the node keeps that instance: it names it in each renewal, and runs it on the leader's word not to give it away.
//
// That word counts only if it comes while no leader can have given the actor away already. It lasts for one grant, as
// the next leader waits that long for the lease which the head names, and never beyond the lease under which it was given.

// heardAfter is how long a kept instance waits for its swap before it is reported and served without.
const heardAfter = time.Second

// custody is what is known of an instance's right to run, whatever lease its head names.
type custody struct {
	// safeUntil is a time before which no leader gives it away. So is vouchedUntil, if the lease is granted again.
	safeUntil, vouchedUntil time.Duration
	heardAt                 time.Duration
	// keeping is what the report was last made to say.
	keeping keeping
}

type keeping int

const (
	notKept keeping = iota
	keptUnheard
	keptHeard
)

// A Reprieve lets the instance of ID run until a time. Heard says that it is to be served too.
type Reprieve struct {
	ID    string
	Until time.Duration
	Heard bool
}

// renewed returns the lease that is being renewed, if any.
func (n *Node) renewed() string { return cmp.Or(n.self.Lease, n.inherited) }

// kept includes an instance that is ending, which may run until it is gone.
func (l *life) kept() keeping {
	n := l.node
	switch {
	case l.state != Fenced && l.state != Ending || l.owner.Lease == n.renewed() && n.renewed() != "" || n.now >= max(l.safeUntil, l.vouchedUntil):
		return notKept
	case l.state == Ending || n.now < l.heardAt:
		return keptUnheard
	}
	return keptHeard
}

// fence has the instance wait for its head to name the open lease.
func (l *life) fence() {
	l.become(Fenced)
	l.heardAt, l.node.ready.Changed = l.node.now+heardAfter, true
}

// Keeps reports whether any instance is kept. Each renewal must then have the report.
func (n *Node) Keeps() bool {
	for _, l := range n.actors {
		if l.kept() != notKept {
			return true
		}
	}
	return false
}

// Vouched says that a leader which heeds [Report.Kept] has granted a renewal, sent at that time with a report that had these.
func (n *Node) Vouched(now, sent time.Duration, under string, kept []string) {
	n.now = now
	for _, id := range kept {
		if l := n.actors[id]; l != nil && under == n.renewed() && l.kept() != notKept && l.cause == nil { // An end that hangs must not keep it for ever.
			l.vouchedUntil = max(l.vouchedUntil, sent+lease.TTL)
		}
	}
}

// Prolong is SetLease for a node that takes no more steps, and so ignores any other lease.
func (n *Node) Prolong(now time.Duration, lease string, deadline time.Duration) {
	if lease == n.self.Lease {
		n.SetLease(now, lease, deadline)
	}
}

// Reprieves is Ready for such a node.
func (n *Node) Reprieves() []Reprieve {
	n.keep()
	reprieves := n.ready.Reprieves
	n.ready.Reprieves = nil
	return reprieves
}

// keep passes the lease's deadline on to the instances that it covers.
func (n *Node) keep() {
	for _, l := range n.actors {
		if l.owner.Lease != "" && l.owner.Lease == n.renewed() {
			l.safeUntil = max(l.safeUntil, n.deadline)
		}
		is := l.kept()
		if until := min(l.vouchedUntil, n.deadline); is != notKept && l.state == Fenced && until > 0 && (until > l.safeUntil || is != l.keeping) {
			l.safeUntil = max(l.safeUntil, until)
			n.ready.Reprieves = append(n.ready.Reprieves, Reprieve{l.id, until, is == keptHeard})
		}
		n.ready.Changed = n.ready.Changed || is != l.keeping
		l.keeping = is
	}
}
