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

// A Recall stands for recallLife by the worker's wall clock, so that one which is forgotten with the index stops nothing much later.
// That clock may be ahead, and each change of lease calls off the save that the last began. So up to maxRecalls
// times, a repetition stands four times as long and is given twice the time.
const recallLife, maxRecalls = time.Minute, 5

// recall gets an actor off a lease that does not answer, if that is wished and no command can do it.
func (s *Scheduler) recall(a *actor, t *tenure, epoch uint64) {
	n := t.node
	wished, force := s.wantsRecall(a, n)
	if s.unrecall(a, n, epoch) || t.state >= lease.Closing || !wished {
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
		if a.Recalled != epoch {
			a.Recalled = epoch
			s.save(a)
		}
		s.send(a, Command{Kind: Recall, Epoch: epoch, From: t.owner, Force: force, Life: recallLife << (2 * a.recalls)})
	}
}

// wantsRecall reports whether an actor is to stop on a worker even if that takes no command, and whether even unsaved.
func (s *Scheduler) wantsRecall(a *actor, n *node) (wished, force bool) {
	force = s.wantsForce(a, n)
	return force || a.Phase != Running && !a.IfIdle || n.shunned && a.hiddenOn(n), force
}

// unrecall takes back a Recall whose wish is gone, and reports whether there was one.
func (s *Scheduler) unrecall(a *actor, n *node, epoch uint64) bool {
	if wished, _ := s.wantsRecall(a, n); wished || a.Recalled == 0 || a.Recalled != epoch {
		return false
	}
	s.send(a, Command{Kind: Unrecall, Epoch: epoch})
	return true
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
