package placement

import (
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

// This file keeps the leader's clock for the cut that a dead owner has left on its follower. Waits for a stalled holder, Salvages,
// rivals, drains and reports of losses all go by it, and each Start or Salvage tells the worker what is left.

const (
	// While a worker has an order to commit a cut, the actor's head is read every watchEvery.
	watchEvery = time.Second
	// That worker ends its upload by itself once the time is up. It then has verdictTime for the swap that commits the cut or rules it out.
	verdictTime = 5 * time.Second
)

// A cutWait is an actor's wait for the holder of its cut, since the actor last ran.
type cutWait struct {
	// clock is nil until the actor's owner has gone, and a holder is known.
	clock *lease.CutClock
	// head is nil until the head has been read, and unreadAt is when a read last went unanswered.
	head     *Head
	unreadAt time.Duration
	// watch is the token of the Read that goes beside a Start or a Salvage, or 0.
	watch uint64
	// refusals counts the Salvages that were answered as stale.
	refusals int
	// salvaged says that the holder has committed its cut, or has given it up.
	salvaged bool
}

// givesUpOn reports whether the wait for the holder n is over.
func (a *actor) givesUpOn(n *node) bool {
	w, ends := &a.failover.cutWait, time.Duration(0)
	if a.command.takesHead() && a.command.worker.node == n {
		ends = -verdictTime
	}
	return w.salvaged || w.refusals >= cutRefusals || w.clock != nil && w.clock.Left() <= ends
}

// late reports whether the last generation should be got ready beside the cut.
func (w *cutWait) late() bool { return w.clock.Left() <= lease.CutTime/2 }

// take notes the result of one of the actor's commands.
func (w *cutWait) take(now time.Duration, kind Kind, r Result) {
	switch {
	case kind == Salvage && r.Outcome == Done:
		w.salvaged = true
	case kind == Salvage && r.Outcome == Stale:
		w.refusals++
	case kind == Read && r.Outcome == Done:
		w.head = r.Head
	case kind == Read:
		w.unreadAt = now
	}
	if kind == Read && w.clock != nil {
		w.clock.Read(now, r.Outcome == Done)
	}
}

// takesCutOf reports whether a head may still take a cut that the worker n has as a follower.
func (h *Head) takesCutOf(n *node) bool { return h.LastHeard != "" && h.LastHeard != n.Name }

// awaitCut starts an actor's clock, unless that has been done. The worker n has the cut that h may take.
func (fo *failovers) awaitCut(a *actor, h *Head, n *node) {
	if w := &a.failover.cutWait; w.clock == nil {
		w.clock = lease.NewCutClock(fo.s.now, fo.timeLeft(a, h, n))
	}
}

// timeLeft returns how long the worker n may take to commit a cut that follows h. Before the clock starts, the time since the
// owner's death counts only as far back as the store is known to have been up.
func (fo *failovers) timeLeft(a *actor, h *Head, n *node) time.Duration {
	w, since := &a.failover.cutWait, fo.s.now
	if w.clock != nil {
		return max(w.clock.Left(), lease.LeastCutTime)
	}
	if owner := fo.s.nodes[h.LastHeard]; owner != nil && owner.silentAt != 0 {
		since = owner.silentAt - reachable
		if owner.current != nil {
			since = max(since, owner.current.heard)
		}
	}
	since = max(since, fo.s.began, w.unreadAt, n.storeAwayAt)
	return max(lease.CutTime-(fo.s.now-since), lease.LeastCutTime)
}

// soleHolder returns the worker that may have the only copy of an actor's state, as its owner is silent or gone, or else nil.
func (fo *failovers) soleHolder(a *actor) *node {
	owned := a.at != nil && !a.at.silent && fo.s.answers(a.at)
	if owned || a.Phase != Running && a.Phase != Suspending && a.Phase != "" {
		return nil
	}
	n := fo.cutHolder(a)
	if h := a.failover.cutWait.head; n == nil || a.at == nil && h != nil && !h.takesCutOf(n) {
		return nil
	}
	return n
}

// awaited returns the worker whose cut an actor's clock is running for, or nil.
func (fo *failovers) awaited(a *actor) *node {
	if a.failover.cutWait.clock == nil {
		return nil
	}
	return fo.soleHolder(a)
}

// takesHead reports whether c, which may be nil, has a worker take the head and commit any cut that it has.
func (c *Command) takesHead() bool { return c != nil && (c.Kind == Start || c.Kind == Salvage) }

// commitsCut reports whether an actor's command is for the commit of a cut whose time is not up.
func (fo *failovers) commitsCut(a *actor) bool {
	return a.command.takesHead() && fo.awaited(a) == a.command.worker.node
}

// watch keeps an actor's clock going while a worker has its cut to commit, and ends a Salvage whose time is up.
func (fo *failovers) watch(a *actor) {
	w, c := &a.failover.cutWait, a.command
	if !c.takesHead() || w.clock == nil {
		return
	}
	switch due := w.clock.ReadAt() + watchEvery; {
	case c.Kind == Salvage && a.givesUpOn(c.worker.node):
		fo.s.abandon(a)
	case w.watch != 0 || c.Kind == Start && !fo.commitsCut(a):
	case fo.s.now < due:
		fo.s.timers.Set(a, due)
	case len(fo.s.toRead) > 0 || len(fo.watches) >= maxReads: // Actors that have no worker yet go first.
		fo.s.timers.Set(a, fo.s.now+watchEvery)
	default:
		w.watch = fo.s.post(a, Command{Kind: Read}).Token
		fo.watches[w.watch] = true
	}
}

// watchDone takes the result of any command, and acts on that of a watch. The actor is nil if it has been forgotten.
func (fo *failovers) watchDone(a *actor, token uint64, r Result) {
	delete(fo.watches, token)
	if a != nil && a.failover.cutWait.watch == token {
		a.failover.cutWait.watch = 0
		a.failover.cutWait.take(fo.s.now, Read, r)
		fo.s.touch(a)
	}
}
