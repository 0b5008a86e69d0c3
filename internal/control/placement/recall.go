package placement

import (
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

// A worker that reaches only the store keeps its lease for good, and takes no command. But it swaps each of its heads when it
// changes its lease. So a wish to stop an actor is put in the head, and the lease is revoked. The worker then stops the
// actor by itself, and can still save it.

// recallGather is how long a revocation waits for the Recalls of the worker's other actors.
const recallGather = 500 * time.Millisecond

// A Recall stands for recallLife by the worker's wall clock, so that a forgotten one stops nothing much later.
// That clock may be ahead, and each change of lease calls off the save that the last began. So up to maxRecalls
// times, a repetition stands four times as long and is given twice the time.
const recallLife, maxRecalls = time.Minute, 5

// recall gets an actor off a lease that does not answer, if that is wished and no command can do it.
func (s *Scheduler) recall(a *actor, t *tenure, epoch uint64) {
	n := t.node
	force := n.evicting() || s.halted || a.Rollback != 0
	if t.state >= lease.Closing || !force && (a.Phase == Running || a.IfIdle) && (!n.shunned || !a.hiddenOn(n)) {
		return
	}
	if force && !a.recallForced { // It need not wait for a save that a milder one has begun.
		a.recalls, a.recallAt = 0, 0
	}
	due := max(s.began+patience, a.recallAt)
	if n.current != nil {
		due = max(due, n.current.heard+patience)
	}
	switch {
	case a.recalledFrom == t && s.now < a.recallAt:
		s.revoke(t)
		s.timers.Set(a, s.now+recallGather)
	case s.now < due:
		s.timers.Set(a, min(due, s.now+time.Second))
	case !force && a.Phase == Running && !s.fitsElsewhere(a):
		s.timers.Set(a, s.now+time.Second)
	default:
		s.send(a, Command{Kind: Recall, Epoch: epoch, From: t.owner, Force: force, Life: recallLife << (2 * a.recalls)})
	}
}

func (s *Scheduler) fitsElsewhere(a *actor) bool {
	_, err := s.place(a.need())
	return err == nil
}

func (s *Scheduler) recalled(a *actor, c *Command) {
	t := s.tenure(c.From)
	a.recalledFrom, a.recallAt = t, s.now+2*patience<<a.recalls
	a.recalls, a.recallForced = min(a.recalls+1, maxRecalls), c.Force
	t.node.revokeAt = s.now + recallGather
}
