package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// restoreTime is how long a rebuild takes, and localTime any other step on an instance.
const restoreTime, localTime = 300 * time.Millisecond, 2 * time.Millisecond

var errInjected = errors.New("it failed")

// A task is one step of a worker's state machine, as the simulated machine carries it out.
type task struct {
	*run
	*life.Step
	over bool
	// canceled says that it should end. Unless withdraw is nil, that function sees to it.
	canceled bool
	withdraw func()
}

func (t *task) finish(r life.Result) {
	if !t.over {
		t.over = true
		delete(t.tasks, t.Step)
		t.life.Done(t.clock(), t.Step, r)
		t.carryOut()
	}
}

func (t *task) fail(err error) { t.finish(life.Result{Err: err}) }

// cancel ends the task soon, unless it ends first. What it has sent may still arrive.
func (t *task) cancel() {
	t.canceled = true
	if t.withdraw != nil {
		t.withdraw()
		return
	}
	t.sim.after(&t.process, max(time.Millisecond, t.hang()), func() { t.fail(context.Canceled) })
}

// hang returns for how much longer the task waits for the disk.
func (t *task) hang() time.Duration {
	switch t.Kind {
	case life.Rebuild, life.Round, life.Cut, life.Exit, life.Terminate:
		return t.DiskHungUntil - t.sim.now
	case life.End:
		return max(t.DiskHungUntil, t.EndsHungUntil) - t.sim.now
	}
	return 0
}

// later calls f after d, unless the task is over by then or a fault is drawn for it.
func (t *task) later(d time.Duration, f func()) {
	s := t.sim
	s.after(&t.process, d, func() {
		switch {
		case t.over:
		case t.hang() > 0:
			t.later(t.hang(), f)
		case t.Kind != life.End && s.Fails != nil && s.Fails(t.Worker, t.Step):
			t.fail(t.injected())
		case (t.Kind == life.Round || t.Kind == life.Cut) && s.Unsavable != nil && s.Unsavable(t.ID):
			t.fail(&life.CaptureError{Err: errInjected})
		default:
			f()
		}
	})
}

// injected returns the error of a step for which a fault is drawn. It has then sent nothing.
func (t *task) injected() error {
	if t.Kind == life.Terminate {
		return snapshot.ErrVoid
	}
	return errInjected
}

// swapped ends a task with the outcome of a swap.
func (t *task) swapped(h head, o placement.Outcome) {
	t.finish(life.Result{Head: h.stored(t.ID), Err: map[placement.Outcome]error{placement.Stale: heads.ErrFenced, placement.Failed: errTimeout}[o]})
}

func (t *task) begin() {
	switch t.Kind {
	case life.Read:
		t.sim.after(&t.process, t.Delay, func() {
			if !t.over {
				t.read()
			}
		})
	case life.Upload:
		t.upload(uploadTime + t.sim.SlowUploads)
	case life.Adopt, life.Forgo:
		t.settle()
	case life.Claim:
		t.store.swap(t.ID, func(h *head) bool {
			if h.Token == t.Head.Token && t.Unrun && t.sim.ran[life.Epoch{ID: t.ID, Epoch: h.Epoch}] {
				t.sim.violate("epoch %d of %s has run, and ends without a loss", h.Epoch, t.ID)
			}
			h.Needs = t.Features
			lost := h.Owner.Node != "" && !t.Unrun && !h.unrun
			if lost {
				h.lose()
			}
			taken := h.Token == t.Head.Token && takeover(h.Owner, lease.Owner(t.Owner))(h)
			h.unrun = (!lost || t.Unheard) && h.Owner.Node != ""
			return taken
		}, t.swapped)
	case life.Accept:
		t.store.swap(t.ID, func(h *head) bool {
			h.unrun = false
			return h.Epoch == t.Epoch && h.Owner == lease.Owner(t.Owner)
		}, t.swapped)
	case life.Reclaim:
		t.store.swap(t.ID, func(h *head) bool {
			ours := h.Epoch == t.Epoch && h.Owner.Node == t.Name
			if h.Owner = lease.Owner(t.Owner); t.sim.now+t.Ahead > h.stopNoteEnds {
				h.stopNote = nil
			}
			return ours
		}, t.swapped)
	case life.Rebuild:
		t.rebuild()
	case life.Warm, life.Send:
		t.callPeer()
	case life.Round:
		t.later(localTime+t.sim.RoundTime, t.onInstance)
	case life.Depart:
		t.later(0, t.onInstance)
	case life.Cut:
		if t.Limit > 0 && t.Limit < t.sim.CutTime {
			t.later(t.Limit+t.Limit/100, func() { t.fail(context.Canceled) })
		}
		t.later(localTime+t.sim.CutTime, t.onInstance)
	default:
		t.later(localTime, t.onInstance)
	}
}

func (t *task) rebuild() {
	s, took := t.sim, restoreTime+t.Slow
	if t.Plan.Why != life.Move {
		took += s.FetchTime
	}
	t.later(took, func() {
		if t.instances[t.ID] != nil {
			s.violate("%s is rebuilt on %s over another instance", t.ID, t.Name)
		}
		if s.rand.Float64() < s.RestoreFailures {
			t.fail(errInjected)
			return
		}
		in := &instance{worker: t.Worker, id: t.ID, epoch: t.Plan.Epoch, from: t.Plan.From.Manifest}
		in.rehearsal = s.OneKernel && !t.Plan.Final && len(s.instances[t.ID]) > 0
		t.instances[t.ID], s.instances[t.ID] = in, append(s.instances[t.ID], in)
		s.Rebuilds++
		if source := s.lastCuts[in.from]; source != nil {
			source.rebuiltOn = t.Name
		}
		t.finish(life.Result{Rehearsal: in.rehearsal})
	})
}

func (t *task) callPeer() {
	s, peer, wait := t.sim, t.sim.byName[t.Address].run, time.Duration(0)
	if in := t.instances[t.ID]; t.Kind == life.Warm && in != nil && !in.warmed {
		in.warmed, wait = true, s.WarmTime
	}
	t.later(0, func() {
		call(s, &t.process, &peer.process, func() time.Duration { return max(t.isolatedUntil(), peer.isolatedUntil()) }, 2*time.Second+wait,
			func(reply func(error)) {
				if t.Kind == life.Send {
					peer.submit(new(*t.Order), func(r life.Reply) { reply(r.Err) })
				} else if s.now < peer.StoreCutUntil {
					reply(context.DeadlineExceeded)
				} else {
					s.after(&peer.process, wait, func() { reply(nil) })
				}
			},
			func(err error, ok bool) {
				if !ok || errors.Is(err, life.ErrStale) {
					err = life.AwayError{Err: errTimeout}
				}
				t.finish(life.Result{Accepts: true, Err: err})
			})
	})
}

func (t *task) onInstance() {
	s, in := t.sim, t.instances[t.ID]
	if in == nil {
		if t.Kind != life.End {
			s.violate("%s has no instance of %s to %s", t.Name, t.ID, t.Kind)
		}
		t.fail(nil)
		return
	}
	if in.unheard {
		t.checkHearing(in)
	}
	if in.saver == nil || !t.onSaver(in.saver) {
		t.onModel(in)
	}
}

func (t *task) onModel(in *instance) {
	s := t.sim
	switch t.Kind {
	case life.Thaw, life.Hear:
		if t.Unheard {
			t.thawUnheard(in)
			return
		}
		if h := s.heads[t.ID]; !in.thawed && h.Afresh && slices.Equal(h.Spec.Args, missingProgram) {
			t.finish(life.Result{Unrun: true, Err: errMissingProgram})
			return
		}
		in.thaw(t.Head.Owner.Lease)
		t.fail(nil)
	case life.Open:
		if in.thawedBy == t.run {
			t.ready(in, t.Head)
			return
		}
		t.store.read(t.ID, func(h head, ok bool) {
			switch {
			case !ok:
				t.fail(errTimeout)
			case h.Epoch != in.epoch || h.Owner != lease.Owner(t.Head.Owner):
				t.fail(heads.ErrFenced)
			default:
				t.ready(in, h.stored(t.ID))
			}
		})
	case life.Round:
		t.store.swap(t.ID, in.commit(s.newManifest()), t.swapped)
	case life.Depart:
		t.fail(nil)
	case life.Cut:
		t.cut(in)
	case life.Fence:
		if in.saving && t.storeAway() {
			t.later(100*time.Millisecond, t.onInstance)
			return
		}
		in.lease, in.reprieve = "", 0
		t.fail(nil)
	case life.Commit:
		t.handOver(in)
	case life.Exit, life.Terminate:
		t.insist(func(h *head) bool {
			ours := in.commit(s.newManifest())(h)
			h.Phase, h.Owner = placement.Exited, lease.Owner{}
			return ours
		})
	case life.End:
		t.drop(t.ID)
		t.finish(life.Result{Ahead: in.cutHolder != ""})
	}
}

// ready ends an Open, whose writer builds on h.
func (t *task) ready(in *instance, h heads.Head) {
	in.open = true
	if t.sim.Pace != nil && in.saver == nil && t.instances[t.ID] == in {
		t.open(in, h)
	}
	t.fail(nil)
}

func (t *task) cut(in *instance) {
	s := t.sim
	if t.IfIdle && s.Busy != nil && s.Busy(t.ID) {
		t.fail(errors.New("it is not idle"))
		return
	}
	c := &lastCut{manifest: s.newManifest()}
	in.cut, s.lastCuts[c.manifest] = c, c
	t.store.read(t.ID, func(h head, ok bool) { // It stands for the upload.
		if ok {
			t.finish(life.Result{Cut: heads.Kept{Generation: h.generation + 1, Manifest: c.manifest}})
		} else {
			t.fail(errTimeout)
		}
	})
}

func (t *task) handOver(in *instance) {
	s, c := t.sim, in.cut
	switch {
	case c == nil:
		s.violate("%s is handed over without a last cut", t.ID)
		t.fail(errInjected)
		return
	case t.Owner.Node != c.rebuiltOn:
		s.violate("%s is handed to %q, and was rebuilt on %q", t.ID, t.Owner.Node, c.rebuiltOn)
	}
	t.insist(func(h *head) bool {
		if c.lost && h.manifest != c.manifest {
			t.fail(snapshot.ErrVoid)
			return false
		}
		ours := in.commit(c.manifest)(h)
		handOver(h, lease.Owner(t.Owner))
		h.unrun = t.Accepts
		return ours
	})
}

// insist repeats a swap until it is known to have landed or failed.
func (t *task) insist(change func(*head) bool) {
	t.store.swap(t.ID, change, func(h head, o placement.Outcome) {
		if o == placement.Failed && !t.over {
			t.insist(change)
		} else {
			t.swapped(h, o)
		}
	})
}

func (s *Sim) newManifest() format.Ref {
	s.manifests++
	key := fmt.Sprint(s.manifests)
	s.madeAt[key] = s.now
	return format.Ref{Key: key}
}
