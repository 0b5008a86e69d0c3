package placement

import (
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

// A worker that reaches only the store keeps its lease for good, and takes no command. But it swaps each of its heads when it
// changes its lease. So a wish to stop an actor is put in the head, and the lease is revoked. The worker then stops the
// actor by itself, and can still save it.

// stopNoteGather is how long a revocation waits for the StopNotes of the worker's other actors.
const stopNoteGather = 500 * time.Millisecond

// A StopNote stands for stopNoteLife by the worker's wall clock, so that one which is forgotten with the index stops nothing much later.
// That clock may be ahead, and each change of lease calls off the save that the last began. So up to maxStopNotes
// times, a repetition stands four times as long and is given twice the time.
const stopNoteLife, maxStopNotes = time.Minute, 5

// noteStop gets an actor off a lease that does not answer, if that is wished and no command can do it.
func (s *Scheduler) noteStop(a *actor, t *tenure, epoch uint64) {
	n := t.node
	wished, force := s.wantsNoteStop(a, n)
	if s.withdrawStop(a, n, epoch) || t.state >= lease.Closing || !wished {
		return
	}
	if force && !a.noteForced { // It need not wait for a save that a milder one has begun.
		a.stopNotes, a.noteAgainAt = 0, 0
	}
	due := max(s.began+patience, a.noteAgainAt)
	if n.current != nil {
		due = max(due, n.current.heard+patience)
	}
	switch {
	case a.notedFrom == t && s.now < a.noteAgainAt:
		s.revoke(t)
		s.timers.Set(a, s.now+stopNoteGather)
	case s.now < due:
		s.timers.Set(a, min(due, s.now+time.Second))
	case !force && a.Phase == Running && !s.fitsElsewhere(a):
		s.timers.Set(a, s.now+time.Second)
	default:
		if a.StopNoted != epoch {
			a.StopNoted = epoch
			s.save(a)
		}
		s.send(a, Command{Kind: NoteStop, Epoch: epoch, From: t.owner, Force: force, Life: stopNoteLife << (2 * a.stopNotes)})
	}
}

// wantsStopNote reports whether an actor is to stop on a worker even if that takes no command, and whether even unsaved.
func (s *Scheduler) wantsNoteStop(a *actor, n *node) (wished, force bool) {
	force = s.wantsForce(a, n)
	return force || a.Rollback != 0 || a.Phase != Running && !a.IfIdle || n.shunned && a.hiddenOn(n), force
}

// withdrawStop takes back a StopNote whose wish is gone, and reports whether there was one.
func (s *Scheduler) withdrawStop(a *actor, n *node, epoch uint64) bool {
	if wished, _ := s.wantsNoteStop(a, n); wished || a.StopNoted == 0 || a.StopNoted != epoch {
		return false
	}
	s.send(a, Command{Kind: WithdrawStop, Epoch: epoch})
	return true
}

func (s *Scheduler) fitsElsewhere(a *actor) bool {
	_, err := s.place(a.need())
	return err == nil
}

func (s *Scheduler) stopNoted(a *actor, c *Command) {
	t := s.tenure(c.From)
	a.notedFrom, a.noteAgainAt = t, s.now+2*patience<<a.stopNotes
	a.stopNotes, a.noteForced = min(a.stopNotes+1, maxStopNotes), c.Force
	t.node.revokeAt = s.now + stopNoteGather
}
