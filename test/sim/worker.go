package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
)

// ActorMemory is what each actor uses.
const ActorMemory = 1 << 30

// A Worker is one machine. Its exported fields may be changed at any time.
type Worker struct {
	Name string
	// Features are words, and Memory is its size.
	Features string
	Memory   int64
	// These are the ends of partitions. A deaf worker renews, and gets no commands.
	ControllersCutUntil, StoreCutUntil, DeafUntil time.Duration

	sim *Sim
	// Its clock starts at offset and runs at rate.
	offset time.Duration
	rate   float64
	starts int
	run    *run
	// fence and instances outlive the process.
	fence     map[string]time.Duration
	instances map[string]*instance
}

// A run is one process of a worker.
type run struct {
	process
	*Worker
	store  storeClient
	holder *lease.Holder
	lease  string
	// leader is the controller that it last reached.
	leader         *leader
	version, known uint64
	busy           map[string]bool
	spent          map[string]uint64
}

type instance struct {
	worker    *Worker
	id, lease string
	epoch     uint64
	leaving   bool
}

func (in *instance) live() bool {
	return !in.leaving && in.worker.clock() < in.worker.fence[in.lease]
}

// AddWorker starts a new worker.
func (s *Sim) AddWorker() *Worker {
	w := &Worker{
		Name: fmt.Sprint("w", len(s.Workers)+1), Memory: 128 * ActorMemory, sim: s,
		offset: time.Duration(s.rand.Int64N(int64(time.Hour))), rate: 0.992 + 0.016*s.rand.Float64(),
		fence: map[string]time.Duration{}, instances: map[string]*instance{},
	}
	s.Workers, s.byName[w.Name] = append(s.Workers, w), w
	w.Restart()
	return w
}

func (w *Worker) clock() time.Duration { return w.offset + time.Duration(float64(w.sim.now)*w.rate) }

// Up reports whether the worker's process exists.
func (w *Worker) Up() bool { return !w.run.dead }

// Actors returns the IDs of the instances on the machine, frozen ones included.
func (w *Worker) Actors() []string { return slices.Sorted(maps.Keys(w.instances)) }

// Running returns the workers on which an actor may run at this instant.
func (s *Sim) Running(id string) (names []string) {
	for _, in := range s.instances[id] {
		if in.live() {
			names = append(names, in.worker.Name)
		}
	}
	return names
}

// Kill is the death of the machine.
func (w *Worker) Kill() {
	w.run.dead = true
	for _, id := range w.Actors() {
		w.drop(id)
	}
}

// Pause hangs the worker's process, and not its actors.
func (w *Worker) Pause(d time.Duration) { w.run.pausedUntil = w.sim.now + d }

// Restart replaces the worker's process. Its actors outlive that.
func (w *Worker) Restart() {
	if w.run != nil {
		w.run.dead = true
	}
	w.starts++
	r := &run{Worker: w, holder: lease.NewHolder(fmt.Sprint(w.Name, "/", w.starts)), version: 1, busy: map[string]bool{}, spent: map[string]uint64{}}
	w.run, r.store = r, storeClient{w.sim, &r.process, &w.StoreCutUntil}
	r.tick()
}

// Break ends an instance without a word to its head.
func (w *Worker) Break(id string) {
	if in := w.instances[id]; in != nil && !in.leaving {
		w.run.spent[id] = in.epoch
		w.drop(id)
	}
}

// Exit ends an actor's program.
func (w *Worker) Exit(id string) {
	if in, h := w.instances[id], w.sim.heads[id]; in != nil && in.live() && h.Phase == placement.Running {
		w.drop(id)
		exited := *h
		exited.Phase, exited.Owner = placement.Exited, lease.Owner{}
		w.sim.put(id, exited)
	}
}

func (w *Worker) drop(id string) {
	w.sim.instances[id] = slices.DeleteFunc(w.sim.instances[id], func(in *instance) bool { return in.worker == w })
	delete(w.instances, id)
	w.run.changed()
}

// checkThaw is called when an instance may have begun to run.
func (s *Sim) checkThaw(in *instance) {
	if h := s.heads[in.id]; in.live() && h.Phase != placement.Removed && (h.Epoch != in.epoch || h.Owner.Node != in.worker.Name) {
		s.violate("%s runs on %s in epoch %d, and its head names %q in epoch %d", in.id, in.worker.Name, in.epoch, h.Owner.Node, h.Epoch)
	}
}

func (r *run) owner() lease.Owner { return lease.Owner{Node: r.Name, Lease: r.lease} }

func (r *run) changed() {
	r.version++
	r.holder.Hurry()
	r.sim.wake(&r.process, 0, r.tick)
}

func (r *run) report() *placement.Report {
	report := &placement.Report{Lease: r.lease, Version: r.version}
	for _, id := range r.Actors() {
		if in := r.instances[id]; in.lease == r.lease {
			report.Instances = append(report.Instances, placement.Instance{ID: id, Epoch: in.epoch, Memory: ActorMemory, Hot: new(r.sim.Hot != nil && r.sim.Hot(id))})
		}
	}
	return report
}

func (r *run) tick() {
	for _, a := range r.holder.Tick(r.clock()) {
		if a.Way == lease.Controller {
			r.renew(a)
			continue
		}
		r.store.update(r.Name, a.Apply, func(record lease.Record, wrote bool, err error) { r.done(a, a.Judge(record, wrote, err)) })
	}
	r.sim.wake(&r.process, time.Duration(float64(min(r.holder.Next()-r.clock(), time.Hour))/r.rate), r.tick)
}

func (r *run) renew(a lease.Attempt) {
	if r.leader == nil || a.Again {
		r.leader = r.sim.leader
	}
	l := r.leader
	if l == nil {
		return
	}
	req := placement.Renewal{
		Owner: r.owner(), Seq: a.Seq, Address: r.Name, Features: r.Features,
		Capacity: placement.Capacity{Memory: r.Memory, MemoryFree: r.Memory - int64(len(r.instances))*ActorMemory, CPUs: 64, StoreAway: r.sim.now < r.StoreCutUntil},
	}
	if r.known != r.version {
		req.Report = r.report()
	}
	call(r.sim, &r.process, &l.process, func() time.Duration { return r.ControllersCutUntil }, lease.TTL,
		func(reply func(renewed)) { l.renew(req, reply) },
		func(res renewed, ok bool) {
			switch {
			case ok && res.closed:
				r.done(a, lease.Closed)
			case ok && a.Lease == r.lease:
				if r.known = res.version; r.known == 0 {
					r.changed()
				}
				r.done(a, lease.Granted)
			}
		})
}

func (r *run) done(a lease.Attempt, v lease.Verdict) {
	if v == lease.Superseded {
		r.sim.violate("%s takes itself for superseded", r.Name)
	}
	r.holder.Done(a, v)
	id, deadline := r.holder.Lease()
	old, known := r.fence[id]
	r.fence[id] = max(old, deadline)
	if known && old <= r.clock() && deadline > r.clock() && len(r.instances) > 0 {
		r.sim.Freezes++
		for _, id := range r.Actors() {
			r.sim.checkThaw(r.instances[id])
		}
	}
	if id != r.lease {
		r.lease, r.known = id, 0
		for _, id := range r.Actors() {
			r.rebind(r.instances[id])
		}
	}
	r.tick()
}

func (r *run) rebind(in *instance) {
	to := r.owner()
	if to.Lease == "" || in.lease == to.Lease {
		return
	}
	r.store.swap(in.id, func(h *placement.Head) bool {
		ours := h.Epoch == in.epoch && h.Owner.Node == r.Name
		h.Owner = to
		return ours && to == r.owner()
	}, func(_ placement.Head, o placement.Outcome) {
		switch {
		case r.instances[in.id] != in || to != r.owner():
		case o == placement.Failed:
			r.rebind(in)
		case o == placement.Stale:
			r.drop(in.id)
		default:
			if r.fence[in.lease] <= r.clock() {
				r.sim.Freezes++
			}
			// A handover that died with the last process can no longer land.
			in.lease, in.leaving = to.Lease, in.leaving && r.busy[in.id]
			r.sim.checkThaw(in)
			r.changed()
		}
	})
}
