package sim

import (
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// uploadTime is how long a follower takes to store a provisional cut.
const uploadTime = time.Second

// A provisionalCut is one that an owner has taken.
type provisionalCut struct {
	heads.Provisional
	// tried says that a rebuild of it has ended, well or not. One that is salvaged needs none.
	uploaded, tried, salvaged bool
}

// newProvisional returns a cut that an instance has made on top of h.
func (s *Sim) newProvisional(node string, epoch uint64, h heads.Head) heads.Provisional {
	kept := heads.Kept{Generation: h.NextGeneration(), Manifest: s.newManifest(), CutAt: time.Time{}.Add(time.Minute)}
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
		cut := s.newProvisional(w.Name, in.epoch, h)
		s.send(&to.process, max(w.isolatedUntil(), follower.isolatedUntil()), func() { to.cuts[id] = cut })
		in.cutHolder = follower.Name
		r.changed()
	})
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

func (t *task) upload() {
	t.later(uploadTime, func() {
		t.store.read(t.ID, func(h head, ok bool) { // It stands for the upload, which the store takes only from the owner.
			if !ok || h.Owner.Node != t.Name {
				t.fail(errTimeout)
				return
			}
			t.sim.provisional[t.Cut.Manifest].uploaded = true
			t.fail(nil)
		})
	})
}

// settle is an Adopt or a Forgo.
func (t *task) settle() {
	t.store.swap(t.ID, func(h *head) bool {
		switch {
		case !t.Cut.Awaited(h.stored(t.ID)):
		case t.Kind == life.Adopt:
			h.generation, h.manifest, h.unrun = t.Cut.Generation, t.Cut.Manifest, false
		default:
			h.used = t.Cut.Generation
		}
		return h.Phase == placement.Running && h.Epoch == t.Epoch && h.Owner == lease.Owner(t.Owner)
	}, t.swapped)
}

// checkAdoption is called when h replaces old.
func (s *Sim) checkAdoption(id string, old, h *head) {
	if h.Epoch != old.Epoch {
		h.replaced = old.Owner.Node
	}
	c := s.provisional[h.manifest]
	if c == nil || h.manifest == old.manifest {
		return
	}
	deposed := h.Epoch == c.Epoch+2 && !s.ran[life.Epoch{ID: id, Epoch: c.Epoch + 1}]
	switch s.Adoptions++; {
	case !c.uploaded || !c.tried && !c.salvaged:
		s.violate("a provisional cut of %s is committed, and was not both stored and tried", id)
	case c.Base != old.manifest || c.Generation <= max(old.generation, old.used):
		s.violate("a provisional cut of %s is committed over another generation than its base", id)
	case h.Epoch != c.Epoch+1 && !deposed || h.replaced != c.Node:
		s.violate("a provisional cut of %s is committed by an epoch that has not replaced its maker's", id)
	case s.ran[life.Epoch{ID: id, Epoch: h.Epoch}]:
		s.violate("a provisional cut of %s is committed under an instance that has run", id)
	}
}
