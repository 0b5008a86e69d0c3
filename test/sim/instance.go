package sim

import (
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// An instance is an actor's processes on a machine.
type instance struct {
	worker *Worker
	// lease is the one that the fence has it under.
	id, lease string
	epoch     uint64
	from      format.Ref
	// reprieve is until when the fence lets it run whatever that lease.
	reprieve time.Duration
	// thawed says that it has been let run, and open that it can commit.
	thawed, open, rehearsal, warmed bool
	// unheard says that it runs, but is not yet thawed as far as anyone can tell. number is then the generation that it believes to have begun from.
	unheard bool
	number  uint64
	// thawedBy is the worker's process that has first let it run.
	thawedBy *run
	// cut is set while it is stopped for a handover.
	cut *lastCut
	// saving says that a routine checkpoint has found the store away, and waits for it.
	saving bool
	// fetching says that it cannot work without the store.
	fetching bool
	// cutHolder is the last follower that it has sent a provisional cut.
	cutHolder string
	// saver is nil unless it is open, and [Sim.Pace] is set. follower may be nil.
	saver    *saver
	spool    spool
	follower *Worker
}

// A lastCut is a generation that a handover has uploaded.
type lastCut struct {
	// lost says that a recovery of the store has lost its upload.
	lost      bool
	manifest  format.Ref
	rebuiltOn string
	// outrun says that its instance has run since.
	outrun bool
	// accepts is what its worker has reported with it.
	accepts bool
}

func (in *instance) live() bool {
	return in.thawed && in.cut == nil && in.worker.clock() < in.deadline()
}

func (in *instance) deadline() time.Duration { return max(in.worker.fence[in.lease], in.reprieve) }

// starved reports whether its worker would call it so.
func (in *instance) starved() bool {
	w := in.worker
	return in.fetching && w.storeAway() && w.sim.now-w.storeSeen > 10*time.Second
}

// commit returns the change of a head that commits a generation.
func (in *instance) commit(manifest format.Ref) func(*head) bool {
	return func(h *head) bool {
		s := in.worker.sim
		if !in.open {
			s.violate("%s commits before it is open", in.id)
		}
		h.push(manifest)
		h.cut = s.cutID(in.epoch, manifest)
		h.Memory = s.size(in.id)
		h.Idle, h.Hot = s.Idle != nil && s.Idle(in.id), s.Hot != nil && s.Hot(in.id)
		return h.Epoch == in.epoch && h.Owner.Node == in.worker.Name
	}
}

// release ends the stop of a handover.
func (in *instance) release() {
	if in.cut != nil && in.lease != "" {
		in.cut.outrun = true
	}
	in.cut = nil
}

func (in *instance) thaw(lease string) {
	w, s := in.worker, in.worker.sim
	if in.thawed && in.lease != "" && in.lease != lease && in.deadline() <= w.clock() {
		s.Freezes++
	}
	first, epoch := !in.thawed, life.Epoch{ID: in.id, Epoch: in.epoch}
	if first {
		in.thawedBy = w.run
	}
	in.thawed, in.lease, in.reprieve, in.warmed = true, lease, 0, false
	in.release()
	s.checkThaw(in)
	if !first || !in.live() {
		return
	}
	switch h := s.heads[in.id]; {
	case s.ran[epoch]:
		s.violate("epoch %d of %s runs a second time", in.epoch, in.id)
	case len(s.Running(in.id)) > 1:
		s.violate("%s runs on %v", in.id, s.Running(in.id))
	case h.unrun && h.Phase != placement.Removed:
		s.violate("%s runs, and its head says that it has not", in.id)
	case in.rehearsal:
		s.violate("a rehearsal of %s runs", in.id)
	case h.Phase != placement.Removed && h.manifest != in.from:
		s.violate("%s runs from %q, and its head names %q", in.id, in.from.Key, h.manifest.Key)
	}
	if n := s.index.nodes[w.Name]; n.Cordoned && n.Cordon == w.drainedUnder {
		s.violate("%s starts on %s, which has been drained", in.id, w.Name)
	}
	s.ran[epoch], s.LastThaw = true, s.now
}

// checkThaw is called when an instance may have begun to run.
func (s *Sim) checkThaw(in *instance) {
	if h := s.heads[in.id]; in.live() && h.Phase != placement.Removed && (h.Epoch != in.epoch && (!h.deposed || !h.unrun) || h.Owner.Node != in.worker.Name) {
		s.violate("%s runs on %s in epoch %d, and its head names %q in epoch %d", in.id, in.worker.Name, in.epoch, h.Owner.Node, h.Epoch)
	}
}
