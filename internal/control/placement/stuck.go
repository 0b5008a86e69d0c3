package placement

import (
	"slices"

	"github.com/stet-run/stet/internal/control/lease"
)

// Stuck is an instance that waits for its last commit.
type Stuck struct {
	ID    string
	Epoch uint64
	// Cut, unless it is empty, is the uploaded generation with which the head is to go to To.
	Cut string
	To  lease.Owner
}

func (s *Scheduler) noteStuck(a *actor, all []Stuck) {
	i := slices.IndexFunc(all, func(in Stuck) bool { return in.ID == a.ID && in.Epoch == a.epoch })
	if i < 0 {
		if a.stuck != nil {
			a.unstuckAt = s.now
		}
		a.stuck, a.finished = nil, false
	} else if a.stuck == nil || *a.stuck != all[i] {
		a.stuck, a.finished, s.bound[a] = &all[i], false, all[i].To
		s.touch(a)
	}
}

// runsOn reports whether an instance has outlived the last commit that it was stuck in, which was then void.
func (s *Scheduler) runsOn(a *actor) bool {
	return a.at != nil && a.stuck == nil && s.now > a.unstuckAt+patience
}

// wedged reports whether an actor's worker alone cannot end its last commit.
// An exit has no cut that another could commit, so it counts only while it is to be ended even unsaved.
func (s *Scheduler) wedged(a *actor) bool {
	return a.stuck != nil && a.at.node.StoreAway && s.answers(a.at) && (a.stuck.Cut != "" || s.wantsForce(a, a.at.node))
}

// finishable reports whether a stuck instance has a cut that the leader has yet to commit for it.
func (a *actor) finishable() bool {
	return a.stuck.Cut != "" && a.stuck.Cut != a.lostCut && !a.finished
}

// unwedge makes the swap that ends a handover in the worker's place, which loses nothing, and then has the instance ended.
func (s *Scheduler) unwedge(a *actor) {
	a.reason = a.at.node.Name + " cannot reach the store"
	switch {
	case a.finishable():
		s.send(a, Command{Kind: Finish, Epoch: a.epoch, From: a.at.owner, To: a.stuck.To, Cut: a.stuck.Cut})
	case a.stuck.Cut != "" && !a.finished && s.now < a.lostAt+patience:
		s.timers.Set(a, a.lostAt+patience) // The store is just back from a recovery. If the worker reaches it too, the actor runs on.
	case !a.finished && a.head == nil:
		s.read(a) // That shows that the store works.
	default:
		s.send(a, Command{Kind: Evict, Epoch: a.epoch, Saved: a.finished, worker: a.at})
	}
}
