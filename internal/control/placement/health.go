package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// A worker can keep its lease and yet be of no use, as when its disk hangs. Three things follow from its Fault, each graver than the last:
// it gets no actors; it is judged sick, and its actors are moved, which loses nothing; and if its disk stays stalled, those
// that are left are expelled, which loses what they have not saved. See journal/bugs/worker-disk-hangs.md.

const (
	// A stalled disk makes a worker sick after sickAfter, and costs it its actors after expelAfter.
	sickAfter, expelAfter = 10 * time.Second, 30 * time.Second
	// sickTurn is for how long a sick worker that still has actors counts against the limit. Those may fit nowhere else.
	sickTurn = time.Minute
	// killPatience is how long a forced drain or an eviction waits for a worker to end its instances, if its disk works.
	killPatience = 12 * time.Second
)

// share returns how many workers may be taken for lost at once: a twentieth of the fleet, or three.
func (s *Scheduler) share() int { return max(3, len(s.nodeList)/20) }

// A ration has the workers that count against such a limit, each with the end of its turn.
type ration []turn

type turn struct {
	node *node
	ends time.Duration
}

// admit reports whether a worker has a place in r, or gets one. Over, if not nil, names those that need theirs no more.
func (s *Scheduler) admit(r *ration, n *node, over func(*node) bool) bool {
	*r = slices.DeleteFunc(*r, func(t turn) bool { return s.now >= t.ends || over != nil && over(t.node) })
	has := slices.ContainsFunc(*r, func(t turn) bool { return t.node == n })
	if !has && len(*r) < s.share() {
		*r, has = append(*r, turn{n, s.now + sickTurn}), true
	}
	return has
}

// diagnose follows a renewal. Only a share of the fleet is judged sick at once, as a fault that many have may soon pass.
func (s *Scheduler) diagnose(n *node) {
	if !n.draining() {
		n.undrainedAt = s.now
	}
	if n.StoreAway {
		n.storeAwayAt = s.now
	}
	if n.Fault != "" {
		n.provenAt = s.now + expelAfter // Disks that hang together come back at about the same time.
	}
	if n.Fault == "" || n.Stalled > 0 && n.Stalled < sickAfter {
		n.sick = false
	} else if !n.sick && s.admit(&s.sick, n, func(o *node) bool { return !o.sick || o.vacant() }) {
		n.sick, n.sickAt = true, s.now
	}
	if s.tendClearing(n); n.sick {
		s.touchNode(n)
	}
}

func (n *node) vacant() bool {
	return !slices.ContainsFunc(n.tenures, func(t *tenure) bool { return len(t.running)+len(t.held)+len(t.involved) > 0 })
}

func (s *Scheduler) touchNode(n *node) {
	for _, t := range n.tenures {
		s.touchAll(t.running, t.held, t.involved)
	}
}

// sheds reports whether a worker wants any of its actors moved.
func (n *node) sheds() bool { return n.draining() || n.sick || n.cleared || n.shunned }

// shedding reports whether an actor should be moved off its worker.
func (n *node) shedding(a *actor) bool {
	return n.draining() || n.sick || n.cleared || n.shunned && a.hiddenOn(n)
}

// expels reports whether a worker's actors are to be taken from it without its help.
func (s *Scheduler) expels(n *node) bool {
	if n.evicting() && n.evict == Kill && (n.Stalled > 0 || s.now < n.graceEnds && n.silentAt != 0 || s.now >= n.evictAt+killPatience) {
		return true
	}
	return n.sick && n.Stalled >= expelAfter && s.now >= n.sickAt+patience && s.now < n.current.heard+patience
}

// takesFrom is expels for one actor.
func (s *Scheduler) takesFrom(t *tenure, a *actor) bool { return a.defiedBy == t || s.expels(t.node) }

// obeyBy returns when an actor is taken from its worker, if that has not answered the command under way.
func (s *Scheduler) obeyBy(a *actor) time.Duration {
	c := a.command
	if c == nil || c.worker == nil || s.failovers.commitsCut(a) {
		return timers.Never
	}
	switch n := c.worker.node; {
	case n.evicting() && n.evict == Kill:
		return n.evictAt + killPatience
	case n.StoreAway: // It could open no other lease, and would lose all its actors.
	case c.Kind == Evict && (a.at == nil || a.crawls):
		return c.sent + killPatience
	case c.Kind == Kill:
		return c.sent + expelAfter
	}
	return timers.Never
}

// Keeps reports whether a grant may promise the named worker that the actors of its [Report.Kept] stay with it.
func (s *Scheduler) Keeps(name string) bool {
	n := s.nodes[name]
	return n == nil || !s.expels(n)
}

// expel frees an actor from a lease that is being renewed. Its head goes to a later epoch of that same lease, so the instance
// can neither commit nor follow its worker to another. Then the lease is revoked, and its end is that of a dead worker's.
func (s *Scheduler) expel(a *actor, t *tenure, epoch uint64) {
	n := t.node
	why := n.Name + " " + cmp.Or(n.Fault, "has not ended it")
	if a.deposedFrom == t {
		if n.evicting() {
			s.grantor.EndGrace(s.now, t.owner)
		}
		s.seal(t)
		a.reason = why
		s.timers.Set(a, s.now+stopNoteGather)
		return
	}
	need := a.need()
	need.proven = true
	if a.promisedBy != nil {
		delete(a.promisedBy.promised, a)
	}
	to, err := s.place(need)
	if err != nil && !s.wantsForce(a, n) { // The disk may yet come back.
		s.stall(a, why+"; "+err.Error())
		return
	}
	if a.promisedBy = to; to != nil {
		to.promised[a] = struct{}{}
	}
	s.send(a, Command{Kind: Depose, Epoch: epoch, From: t.owner})
}

// promisedMemory returns the room that expelled actors will want of a worker, once their leases have ended.
func (n *node) promisedMemory() (bytes int64) {
	for a := range n.promised {
		if a.command != nil && a.command.Kind == Depose || a.holder != nil && a.holder == a.deposedFrom {
			bytes += max(a.memory, leastMemory)
		} else {
			delete(n.promised, a)
		}
	}
	return bytes
}

// deposed takes the head as a Depose has left it.
func (s *Scheduler) deposed(a *actor, c *Command, h *Head) {
	t := s.tenure(c.From)
	if h.Epoch > c.Epoch && a.at == t && a.epoch == c.Epoch {
		s.locate(a, nil)
		s.hold(a, t)
	}
	a.deposedFrom, a.epoch, a.failures = t, max(a.epoch, h.Epoch), 0
	t.node.revokeAt = s.now + stopNoteGather
}
