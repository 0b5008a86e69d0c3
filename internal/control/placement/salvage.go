package placement

import (
	"cmp"
	"slices"
	"time"
)

// A hot actor's newest cut is on the worker that its owner reports, which for a while after a change of follower is the old one.
// That worker is the first choice at a failover. If it is not to run the actor, it commits the cut before anyone else takes
// the head. While it lives and cannot, the actor waits. See journal/bugs/followers-cut-lost.md and a-passing-trouble-cost-the-followers-cut.md.

const (
	// cutPoll spaces the reads of the head in that wait, which cut_wait.go bounds.
	cutPoll = 200 * time.Millisecond
	// A holder without a cut refuses a Salvage just as one does whose lease has lapsed for a moment, or whose head has changed.
	// So a refusal is believed only after cutRefusals.
	cutRefusals = 3
	// A holder without a lease that has answered a Probe counts as alive for probeLife.
	probeLife = time.Second
)

// lastFollowing is for how long a drain waits for the cuts that its worker holds to be kept elsewhere, while their owners have them too.
// An owner samples its actors once a second, so it can name a holder that much later than the holder itself does. ownersLag bounds that.
const lastFollowing, ownersLag = 30 * time.Second, 5 * time.Second

// noteCutHolder takes the address that the owner of an actor's epoch reports. The record keeps the last name, so that it is seldom written.
func (fo *failovers) noteCutHolder(a *actor, address string) {
	n := fo.s.nodes[a.CutHolder]
	if n != nil {
		delete(n.cuts, a)
	}
	if a.failover.newEpoch < a.epoch {
		a.failover.newHolder = nil
	}
	if address == "" {
		a.failover.cut = cutStored
		return
	}
	a.failover.cut = cutHeld
	if told := a.failover.newHolder; told != nil && told.Address == address {
		a.failover.ownerDue = 0
	}
	if n == nil || n.Address != address {
		if n = fo.workerAt(address); n == nil {
			return
		}
		if a.CutHolder, a.failover.renamed = n.Name, true; a.Phase != "" {
			fo.s.save(a)
		}
		if a.failover.newHolder != n {
			a.failover.newHolder = nil
		}
	}
	if n.cuts == nil {
		n.cuts = actorSet{}
	}
	n.cuts[a] = struct{}{}
}

// workerAt returns the one with a lease that has an address, or nil.
func (fo *failovers) workerAt(address string) *node {
	has := func(n *node) bool { return n != nil && n.Address == address && len(n.tenures) > 0 }
	if !has(fo.byAddress[address]) {
		delete(fo.byAddress, address)
		if i := slices.IndexFunc(fo.s.nodeList, has); i >= 0 {
			fo.byAddress[address] = fo.s.nodeList[i]
		}
	}
	return fo.byAddress[address]
}

// cutHolder returns the living worker that may have a cut which the store lacks, or nil.
// A hot actor's follower, and on a billed store any actor's last holder, counts even if no cut is reported: the owner's last report may be older than the cut.
func (fo *failovers) cutHolder(a *actor) *node {
	n := fo.s.nodes[a.CutHolder]
	if a.failover.cut == cutStored && !fo.billed {
		n = nil
	}
	if n == nil && a.hot {
		n = fo.s.nodes[a.Follower]
	}
	if told := a.failover.newHolder; told != nil && !fo.gone(told) {
		n = told
	}
	if n == nil || fo.gone(n) || n.Stalled >= expelAfter || a.givesUpOn(n) {
		return nil
	}
	return n
}

// A probe is the outcome of the last Probe of a worker. The zero value is none.
type probe struct {
	at       time.Duration
	answered bool
	// after is the worker's last lease before it.
	after *tenure
}

// gone reports whether a worker is taken for dead. One without a lease may only have stalled, which a Probe shows, but not when a zone is lost.
// A Probe of one that has been removed would reach its successor.
func (fo *failovers) gone(n *node) bool {
	return len(n.tenures) == 0 && (n.Address == "" || fo.s.nodes[n.Name] != n || fo.s.Storm() || n.probe.at != 0 && n.probe.after == n.current && !n.probe.answered)
}

// probed takes the outcome of an actor's Probe.
func (fo *failovers) probed(c *Command, outcome Outcome) {
	c.probed.probe = probe{at: fo.s.now, answered: outcome == Done, after: c.probed.current}
}

// noteHeld takes a worker's own word for the cuts that it has. One that has just begun to be sent an actor's, or begun again, has the newest, although the owner
// may die before it says so. A first report does not show who began last, so the cuts in those are compared.
func (fo *failovers) noteHeld(t *tenure, held []Instance, first bool) {
	for _, in := range t.cuts {
		if a := fo.s.actors[in.ID]; a != nil && a.failover.newHolder == t.node {
			if _, still := searchInstances(held, in.ID); !still {
				a.failover.newHolder = nil
			}
		}
	}
	for _, in := range held {
		if i, had := searchInstances(t.cuts, in.ID); had && t.cuts[i].Epoch == in.Epoch && t.cuts[i].CutSince == in.CutSince {
			continue
		}
		a, cut := fo.s.find(in.ID), heldCut{t.node, in.Epoch, in.CutSequence}
		if first {
			cut = fo.compareFirst(a, cut)
		}
		if cut.holder != nil && cut.epoch >= a.failover.newEpoch && (a.at == nil || cut.epoch >= a.epoch) {
			a.failover.newHolder, a.failover.newEpoch, a.failover.ownerDue = cut.holder, cut.epoch, fo.s.now+ownersLag
		}
	}
	t.cuts = held
}

// A heldCut is a cut as its holder has reported it. The zero value is none.
type heldCut struct {
	holder          *node
	epoch, sequence uint64
}

// precedes reports whether c is known to be the earlier. A worker of version 6 tells no sequence.
func (c heldCut) precedes(other heldCut) bool {
	return c.holder != nil && (c.epoch < other.epoch || c.epoch == other.epoch && c.sequence != 0 && c.sequence < other.sequence)
}

// heldBy returns the cut of an actor that n has reported. N may be nil.
func heldBy(n *node, a *actor) heldCut {
	if n != nil && n.current != nil {
		if i, has := searchInstances(n.current.cuts, a.ID); has {
			return heldCut{n, n.current.cuts[i].Epoch, n.current.cuts[i].CutSequence}
		}
	}
	return heldCut{}
}

// compareFirst takes a cut from a first report. It returns the one whose holder takes the place of the holder that is known, if any does.
func (fo *failovers) compareFirst(a *actor, cut heldCut) heldCut {
	f, named := &a.failover, fo.s.nodes[a.CutHolder]
	known := heldBy(cmp.Or(f.newHolder, named), a)
	switch {
	case f.renamed:
	case a.CutHolder == "" && !cut.precedes(known), known.precedes(cut):
		return cut
	case f.newHolder != nil:
	case cut.holder == named && cut.precedes(f.rival) && heldBy(f.rival.holder, a).holder != nil:
		return f.rival
	case f.rival.holder == nil || f.rival.precedes(cut):
		f.rival = cut
	}
	return heldCut{}
}

// canCommit reports whether a worker is in a state to commit a cut now.
func (fo *failovers) canCommit(n *node) bool {
	return fo.s.answers(n.current) && !n.current.silent && !n.StoreAway && n.Stalled == 0
}

// salvage keeps an actor's head for the holder of its newest cut. It reports whether the head must not yet go to the worker to or,
// if that is nil, to nobody: the holder has then been told to commit the cut, or is waited for.
// Precondition: the head's owner no longer runs the actor.
func (fo *failovers) salvage(a *actor, h *Head, to *node) bool {
	n := fo.cutHolder(a)
	if n == nil || !h.takesCutOf(n) {
		return false
	}
	fo.awaitCut(a, h, n)
	switch {
	case len(n.tenures) == 0 && (n.probe.at == 0 || fo.s.now > n.probe.at+probeLife):
		fo.s.send(a, Command{Kind: Probe, Address: n.Address, probed: n})
	case !fo.canCommit(n):
		fo.awaitHolder(a)
	case n == to:
		return false
	default:
		fo.dismiss(a, nil)
		fo.s.send(a, Command{Kind: Salvage, Epoch: h.Epoch, From: h.Owner, To: n.current.owner, worker: n.current})
	}
	return true
}

// adopts reports whether h names the holder of the actor's cut under the lease t, and that has yet to commit the cut.
func (fo *failovers) adopts(a *actor, t *tenure, h *Head) bool {
	return h.takesCutOf(t.node) && fo.cutHolder(a) == t.node
}

// awaitHolder has an actor that waits for the holder of its cut looked at again soon.
func (fo *failovers) awaitHolder(a *actor) {
	a.head, a.retryAt = nil, fo.s.now+cutPoll
	fo.s.timers.Set(a, a.retryAt)
}

// onlyOn returns the name of an actor whose state may be on no worker but n, or "". No drain of n ends before that has changed.
func (fo *failovers) onlyOn(n *node) (name string) {
	consider := func(a *actor) {
		if a != nil && fo.soleHolder(a) == n {
			name = max(name, cmp.Or(a.Spec.Name, a.ID))
		}
	}
	for a := range n.cuts {
		consider(a)
	}
	if n.current != nil {
		for _, in := range n.current.cuts {
			consider(fo.s.actors[in.ID])
		}
	}
	return name
}

// reliedOn returns the name of an actor whose newest cut is on a worker that is being drained, if the drain should wait for that.
func (fo *failovers) reliedOn(n *node) (name string) {
	if n.evicting() || len(n.tenures) == 0 || fo.s.now >= n.undrainedAt+lastFollowing {
		return ""
	}
	for a := range n.cuts {
		if a.failover.cut == cutHeld && !fo.s.wantsRest(a) {
			name = max(name, a.Spec.Name)
		}
	}
	for _, t := range n.tenures {
		for _, in := range t.cuts {
			if a := fo.s.actors[in.ID]; a != nil && a.failover.newHolder == n && fo.s.now < a.failover.ownerDue && !fo.s.wantsRest(a) {
				name = max(name, a.Spec.Name)
			}
		}
	}
	return name
}
