package sim

import (
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// uploadTime is how long a follower takes to store a provisional cut.
const uploadTime = time.Second

// A provisionalCut is one that an owner has taken.
type provisionalCut struct {
	heads.Provisional
	// uploaded says that the store has this manifest, and adoptedIn is the epoch that has committed it, or 0.
	uploaded  bool
	adoptedIn uint64
}

// cutID names the cut that a manifest of that epoch holds.
func (s *Sim) cutID(epoch uint64, manifest format.Ref) heads.CutID {
	at := s.madeAt[manifest.Key]
	if c := s.states[manifest]; c != nil {
		at = c.at
	}
	return heads.CutID{Epoch: epoch, Sequence: uint64(at) + 1}
}

// newProvisional returns a cut that an instance has made on top of h. Its state may be nil.
func (s *Sim) newProvisional(node string, epoch uint64, h heads.Head, c *state) heads.Provisional {
	kept := heads.Kept{Generation: h.NextGeneration(), Manifest: s.newManifest(), CutAt: time.Time{}.Add(time.Minute)}
	s.states[kept.Manifest] = c
	kept.Cut = s.cutID(epoch, kept.Manifest)
	cut := heads.Provisional{Kept: kept, Node: node, Epoch: epoch, Base: h.Latest().Manifest}
	s.provisional[cut.Manifest] = &provisionalCut{Provisional: cut}
	return cut
}

// Stream sends a follower a provisional cut of an actor.
func (w *Worker) Stream(id string, follower *Worker) {
	w.tell(id, func(r *run, in *instance) {
		s, to := w.sim, follower.run
		h := s.heads[id].stored(id)
		if !in.open || !in.live() || h.Generation == 0 {
			return
		}
		cut := s.newProvisional(w.Name, in.epoch, h, nil)
		if cut.Since = to.cuts[id].Since; in.cutHolder != follower.Name {
			cut.Since = cut.Cut.Sequence
		}
		s.send(&to.process, max(w.isolatedUntil(), follower.isolatedUntil()), func() { to.take(id, cut) })
		in.cutHolder = follower.Name
		r.changed()
	})
}

// take keeps a cut in place of the last.
func (r *run) take(id string, cut heads.Provisional) {
	before := r.cuts[id]
	if r.cuts[id] = cut; !cut.Held().Continues(before.Held()) {
		r.changed()
	}
}

// read leaves it to the state machine to judge the provisional cut.
func (t *task) read() {
	t.store.read(t.ID, func(h head, ok bool) {
		if ok {
			t.finish(life.Result{Head: h.stored(t.ID), Provisional: t.cuts[t.ID]})
		} else {
			t.swapped(h, placement.Failed)
		}
	})
}

// upload gives the cut another manifest, with the same key.
func (t *task) upload(left time.Duration) {
	if left > uploadTime { // A long one waits out an outage.
		t.later(100*time.Millisecond, func() {
			if !t.storeAway() {
				left -= 100 * time.Millisecond
			}
			t.upload(left)
		})
		return
	}
	t.later(uploadTime, func() {
		t.store.read(t.ID, func(h head, ok bool) { // It stands for the upload, which the store takes only from the owner.
			if !ok || h.Owner.Node != t.Name || t.cuts[t.ID].Manifest != t.Cut.Manifest {
				t.fail(errTimeout)
				return
			}
			if t.sim.now < t.sim.FullUntil {
				t.fail(blob.ErrFull)
				return
			}
			s, stored := t.sim, t.Cut
			stored.Manifest.Offset = uint64(len(s.provisional))
			s.provisional[stored.Manifest], s.states[stored.Manifest] = &provisionalCut{Provisional: stored, uploaded: true}, s.states[t.Cut.Manifest]
			t.finish(life.Result{Provisional: stored})
		})
	})
}

func (h *head) adopt(cut heads.Provisional) {
	h.generation, h.manifest, h.cut, h.unrun = cut.Generation, cut.Manifest, cut.Cut, false
	h.loss.Generation = h.generation
}

// settle is an Adopt or a Forgo.
func (t *task) settle() {
	t.store.swap(t.ID, func(h *head) bool {
		switch {
		case !t.Cut.Awaited(h.stored(t.ID)):
		case t.Kind == life.Adopt:
			h.adopt(t.Cut)
		default:
			h.used = t.Cut.Generation
		}
		return h.Phase == placement.Running && h.Epoch == t.Epoch && h.Owner == lease.Owner(t.Owner)
	}, func(h head, o placement.Outcome) {
		if o == placement.Done && h.generation < t.Cut.Generation && t.Kind == life.Forgo {
			delete(t.cuts, t.ID)
		}
		t.swapped(h, o)
	})
}

// checkAdoption is called when h replaces old.
func (s *Sim) checkAdoption(id string, old, h *head) {
	c := s.provisional[h.manifest]
	if c == nil || h.manifest == old.manifest {
		return
	}
	s.Adoptions++
	c.adoptedIn = h.Epoch
	switch {
	case !c.uploaded:
		s.violate("a provisional cut of %s is committed, and was not stored", id)
	case h.generation <= max(old.generation, old.used):
		s.violate("a provisional cut of %s is committed under a number that is used up", id)
	case s.cutID(c.Epoch, old.manifest).Sequence > c.Cut.Sequence:
		s.violate("a provisional cut of %s is committed over a newer generation", id)
	}
	for epoch := c.Epoch + 1; epoch <= h.Epoch; epoch++ {
		if s.ran[life.Epoch{ID: id, Epoch: epoch}] {
			s.violate("a provisional cut of %s is committed, and a later instance has been heard", id)
		}
	}
}

// thawUnheard lets an instance run that nobody hears.
func (t *task) thawUnheard(in *instance) {
	s := t.sim
	if in.thawed || in.unheard || in.rehearsal || in.from != t.Cut.Manifest {
		s.violate("a provisional cut of %s runs unheard in an instance that is unfit for that", t.ID)
	}
	in.unheard, in.number = true, t.Cut.Generation
	s.Unheard, s.LastUnheard = s.Unheard+1, s.now
	t.fail(nil)
}

// checkHearing is called at each step on an unheard instance.
func (t *task) checkHearing(in *instance) {
	latest := t.Head.Latest()
	switch c := t.sim.provisional[latest.Manifest]; {
	case t.Kind == life.End:
	case t.Kind != life.Hear:
		t.sim.violate("%s is unheard, and is told to %s", t.ID, t.Kind)
	case c == nil || c.adoptedIn != in.epoch || latest.Manifest.Key != in.from.Key || latest.Generation != in.number:
		t.sim.violate("%s is heard, and the cut that it began from is not committed", t.ID)
	default:
		in.unheard, in.from = false, latest.Manifest
	}
}
