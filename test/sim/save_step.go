package sim

import (
	"context"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// begin carries out a step of the saver's machine against the models of the actor, the spool and the store.
func (sv *saver) begin(step *save.Step) {
	s, in := sv.sim, sv.in
	if s.OnSave != nil {
		s.OnSave(sv.Worker, in.id, step)
	}
	done := func(r save.Result) {
		if !sv.ended {
			sv.passGrants()
			sv.machine.Done(sv.time(), step, r)
			sv.pump()
		}
	}
	switch step.Kind {
	case save.Examine:
		sv.later(localTime, func() { done(save.Result{Finding: sv.examine(step)}) })
	case save.Capture:
		sv.later(captureTime, func() { done(sv.capture(step)) })
	case save.Spool:
		sv.captured(in.spool.newest.bytes)
		sv.later(timeFor(in.spool.newest.bytes, spoolSpeed), func() { done(sv.spoolCut(step)) })
	case save.Upload:
		if !step.Lent {
			s.FromSpool++
			sv.upload(step, in.spool.tip, in.spool.backlog, done)
			break
		}
		sv.unfollowed = !sv.MaySpool()
		bytes := min(in.spool.newest.bytes+in.spool.backlog, ActorMemory)
		sv.captured(bytes)
		sv.upload(step, in.spool.newest, bytes, done)
	case save.Swap:
		sv.swap(step, func() { done(save.Result{}) })
	case save.Book:
		sv.later(0, func() { done(sv.book(step)) })
	case save.Settle:
		sv.later(0, func() { done(sv.settle(step)) })
	default:
		sv.later(localTime, func() { done(save.Result{Whole: true}) })
	}
}

func timeFor(bytes uint64, speed float64) time.Duration {
	return localTime + time.Duration(float64(bytes)/speed*float64(time.Second))
}

// later calls f after d and any hang of the disk, unless the saver has ended.
func (sv *saver) later(d time.Duration, f func()) {
	sv.sim.after(&sv.process, max(d, sv.DiskHungUntil-sv.sim.now), func() {
		if !sv.ended {
			f()
		}
	})
}

// failure returns the error that a step ends with because its job has been canceled, or a fault is drawn.
func (sv *saver) failure(step *save.Step) error {
	if (step.Lent || step.Kind == save.Capture) && step.Job.Caller != nil && step.Job.Caller.(*task).canceled {
		return context.Canceled
	} else if s := sv.sim; s.rand.Float64() < s.SaveFailures {
		return []error{errInjected, &snapshot.LostError{}}[s.rand.IntN(2)]
	}
	return nil
}

func (sv *saver) captured(bytes uint64) {
	sv.plan.Captured(sv.time(), sv.actor, bytes)
	sv.schedule()
}

// changed returns the bytes that a cut would now have.
func (sv *saver) changed() uint64 {
	return min(uint64(sv.sim.Pace(sv.in.id)*(sv.sim.now-sv.in.spool.keptAt).Seconds()), ActorMemory)
}

func (sv *saver) examine(step *save.Step) save.Finding {
	if step.Limit > 0 && sv.changed() >= step.Limit {
		return save.TooLarge
	}
	return save.Changed
}

func (sv *saver) capture(step *save.Step) (r save.Result) {
	s, in := sv.sim, sv.in
	if sv.departed && step.Job.Caller == nil {
		s.violate("%s is cut beside its departure", in.id)
	}
	sv.cutOwed = s.now
	if r.Err = sv.failure(step); r.Err != nil {
		return r
	} else if !in.live() {
		return save.Result{Err: errInjected}
	}
	c := &state{parent: in.spool.newest, at: s.now, bytes: sv.changed(), untried: s.rand.Float64() < s.SaveFailures}
	in.spool.newest, r.Cut.At, r.Size = c, sv.time(), c.bytes
	if c.untried {
		r.Mistrial = errInjected
	}
	if step.Job.Purpose == save.Last {
		in.cut = &lastCut{manifest: s.newManifest()}
		s.lastCuts[in.cut.manifest] = in.cut
	}
	return r
}

func (sv *saver) spoolCut(step *save.Step) save.Result {
	if err := sv.failure(step); err != nil {
		return save.Result{Err: err}
	}
	spool := &sv.in.spool
	c := spool.newest
	spool.tip, spool.backlog, c.kept = c, min(spool.backlog+c.bytes, ActorMemory), true
	if step.Upload != nil {
		sv.sim.Overdue++
	}
	sv.deliver()
	return save.Result{Stats: snapshot.Stats{StoredBytes: c.bytes}}
}

// deliver sends the follower the newest spooled cut, on the base that the writer knows.
func (sv *saver) deliver() {
	s, in, follower := sv.sim, sv.in, sv.in.follower
	if follower == nil {
		return
	}
	cut := s.newProvisional(sv.Name, in.epoch, sv.head, in.spool.tip)
	sv.plan.Delivering(sv.time(), sv.actor)
	to := follower.run
	call(s, &sv.process, &to.process, func() time.Duration { return max(sv.isolatedUntil(), follower.isolatedUntil()) }, 10*time.Second,
		func(reply func(bool)) {
			if old := to.cuts[in.id]; !follower.RefusesCuts && (old.Epoch != cut.Epoch || old.Cut.Sequence < cut.Cut.Sequence) {
				to.take(in.id, cut)
			}
			reply(!follower.RefusesCuts)
		},
		func(taken, _ bool) {
			if taken && cut.Cut.Sequence > sv.head.Latest().Cut.Sequence && in.cutHolder != follower.Name {
				in.cutHolder = follower.Name
				sv.run.changed()
			}
			sv.plan.Delivered(sv.time(), sv.actor, !taken)
			sv.schedule()
		})
}

func (sv *saver) upload(step *save.Step, c *state, bytes uint64, done func(save.Result)) {
	s, in := sv.sim, sv.in
	if sv.storing != nil {
		s.violate("%s has two uploads under way", in.id)
	} else if c.untried {
		s.violate("a cut of %s is stored untried", in.id)
	}
	u, handle := &upload{state: c, manifest: s.newManifest()}, &snapshot.Upload{Generation: sv.head.NextGeneration()}
	if step.Job != nil && step.Job.Purpose == save.Last {
		u.manifest = in.cut.manifest
	}
	sv.storing, handle.StoredBytes = u, bytes
	var over bool
	end := func(ok bool) {
		if over {
			return
		}
		over = true
		err := sv.failure(step)
		if !ok {
			err = errTimeout
		}
		if err != nil {
			sv.storing = nil
			done(save.Result{Err: err})
			return
		}
		s.uploads[handle], s.uploadOf[u.manifest], s.states[u.manifest] = u, u, c
		done(save.Result{Upload: handle, Kept: heads.Kept{Generation: handle.Generation, Manifest: u.manifest}})
	}
	if !step.Deadline.IsZero() {
		sv.later(step.Deadline.Sub(sv.time()), func() {
			if sv.MaySpool() {
				end(false)
			}
		})
	}
	sv.later(timeFor(bytes, storeSpeed), func() {
		if bytes < blob.MaxCarried && s.Rates == (sched.Rates{}) { // Its swap carries it.
			end(true)
			return
		}
		sv.store.read(in.id, func(_ head, ok bool) { end(ok) }) // It stands for the upload.
	})
}

// swap repeats itself until it is known to have landed or failed.
func (sv *saver) swap(step *save.Step, done func()) {
	in, u := sv.in, sv.sim.uploads[step.Upload]
	sv.store.swap(in.id, func(h *head) bool {
		if sv.ended || u.landed || h.stored(in.id).NextGeneration() != step.Upload.Generation {
			return false
		}
		ours := in.commit(u.manifest)(h)
		h.generation = step.Upload.Generation
		if step.Handover != nil {
			handOver(h, lease.Owner(*step.Handover))
			h.unrun = step.Accepts
		}
		return ours
	}, func(h head, o placement.Outcome) {
		outdated := u.landed && h.generation < step.Upload.Generation // It was read before an earlier attempt landed.
		if (o == placement.Failed || outdated) && !sv.ended {
			sv.swap(step, done)
			return
		}
		sv.swapErr = heads.ErrFenced
		if u.landed {
			sv.head, sv.swapErr = h.stored(in.id), nil
		}
		done()
	})
}

func (sv *saver) book(step *save.Step) save.Result {
	in, u := sv.in, sv.sim.uploads[step.Upload]
	sv.storing = nil
	if sv.swapErr != nil {
		sv.sim.after(&sv.process, 0, func() { sv.breakDown(sv.swapErr) })
		return save.Result{Err: sv.swapErr}
	}
	u.kept = true
	if step.Lent || in.spool.tip == u.state {
		in.spool.tip, in.spool.backlog = nil, 0
		if in.cutHolder != "" {
			in.cutHolder = ""
			sv.run.changed()
		}
	} else {
		in.spool.backlog = in.spool.tip.bytes
	}
	return save.Result{Head: sv.head}
}

// breakDown ends an instance that cannot go on.
func (sv *saver) breakDown(err error) {
	if !sv.ended {
		sv.machine.Stop(err)
		sv.life.Broke(sv.clock(), sv.in.id, err)
		sv.carryOut()
	}
}

func (sv *saver) settle(step *save.Step) save.Result {
	spool := &sv.in.spool
	sv.unfollowed = false
	if step.Err == nil {
		if !spool.newest.kept {
			sv.sim.violate("%s forgets the changes of a cut that is neither spooled nor committed", sv.in.id)
		}
		spool.keptAt = spool.newest.at
	} else if u := sv.storing; u != nil && u.state == spool.newest && !u.kept { // A held cut that is called off.
		sv.storing = nil
	}
	return save.Result{Err: step.Err}
}

// A generation names one of an actor's.
type generation struct {
	id     string
	number uint64
}

// checkCommit is called when h replaces old.
func (s *Sim) checkCommit(id string, old, h *head) {
	c := s.states[h.manifest]
	if c == nil || h.manifest == old.manifest {
		return
	}
	if before := s.states[old.manifest]; before != nil && !c.descendsFrom(before) {
		s.violate("generation %d of %s lacks what generation %d holds", h.generation, id, old.generation)
	}
	s.generations[generation{id, h.generation}] = c
	if u := s.uploadOf[h.manifest]; u != nil {
		u.landed = true
	}
}
