package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// ActorMemory is what each actor uses.
const ActorMemory = 1 << 30

// A Worker is one machine. Its exported fields may be changed at any time.
type Worker struct {
	// RefusesCuts has it take no provisional cut.
	RefusesCuts bool
	Name, Zone  string
	// Features are words, and Memory is its size.
	Features string
	Memory   int64
	// These are the ends of partitions. A deaf worker renews, and gets no commands.
	ControllersCutUntil, StoreCutUntil, DeafUntil time.Duration
	// HeadsCutUntil ends a partition from the heads alone.
	HeadsCutUntil time.Duration
	// DiskHungUntil is the end of a hang of its disk, which no step on an instance outlasts. If it is Mute, it does not tell the leader.
	DiskHungUntil time.Duration
	Mute          bool
	// EndsHungUntil is until when it takes no instance apart.
	EndsHungUntil time.Duration
	// Vague leaves the epochs out of the arrivals that it reports, as the release before does for steps that hang.
	Vague bool
	// Fault is any other reason that it gives for having no actors.
	Fault string
	// Machine, if set, is the memory that its only actor may have.
	Machine int64
	// Slow is what its link adds to each rebuild. If it Crawls, or goes Unsaved, it says so of all its instances.
	Slow            time.Duration
	Crawls, Unsaved bool
	// Ahead is how far its wall clock is ahead of the controllers'.
	Ahead time.Duration

	sim *Sim
	// Its clock starts at offset and runs at rate.
	offset time.Duration
	rate   float64
	starts int
	// home changes with each boot.
	home lease.Home
	run  *run
	// fence, instances and bequest outlive the process.
	fence     map[string]time.Duration
	instances map[string]*instance
	bequest   lease.Bequest
	// storeSeen is when it last reached the store, and diskSeen when its disk last worked.
	storeSeen, diskSeen time.Duration
	// drainedUnder is the last cordon under which a leader has called it empty.
	drainedUnder uint64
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
	changes        life.Changelog[placement.Instance]
	life           *life.Node
	tasks          map[*life.Step]*task
	callers        map[*life.Order]func(life.Reply)
	// cuts has the provisional cut that it was last sent of each actor.
	cuts map[string]heads.Provisional
	// plan schedules its savers, and planAlarm is when that is next woken.
	plan      *sched.Plan
	planAlarm time.Duration
	// starved counts the instances that were last reported so.
	starved int
	// detoured says that it reaches the store through other workers.
	leaving, detoured bool
}

// AddWorker starts a new worker.
func (s *Sim) AddWorker() *Worker {
	w := &Worker{
		Name: fmt.Sprint("w", len(s.Workers)+1), Memory: 128 * ActorMemory, sim: s, home: lease.Home{ID: "first boot"},
		offset: time.Duration(s.rand.Int64N(int64(time.Hour))), rate: 0.992 + 0.016*s.rand.Float64(),
		fence: map[string]time.Duration{}, instances: map[string]*instance{},
	}
	if s.Zones > 0 {
		w.Zone = fmt.Sprint("z", len(s.Workers)%s.Zones+1)
	}
	s.Workers, s.byName[w.Name] = append(s.Workers, w), w
	w.Restart()
	return w
}

func (w *Worker) clock() time.Duration { return w.offset + time.Duration(float64(w.sim.now)*w.rate) }

// storeAway is what the worker says of the store.
func (w *Worker) storeAway() bool { return w.sim.now < max(w.cutUntil(), w.sim.StoreDownUntil) }

// cutUntil is the end of a partition from the store that no detour gets around.
func (w *Worker) cutUntil() time.Duration {
	if w.run.detoured = w.run.detoured && w.sim.now < w.StoreCutUntil && w.sim.now >= w.isolatedUntil(); w.run.detoured {
		return 0
	}
	return w.StoreCutUntil
}

// capacity is what the worker says of itself.
func (w *Worker) capacity() placement.Capacity {
	c := placement.Capacity{Memory: w.Memory, MemoryFree: w.room(), CPUs: 64, StoreAway: w.storeAway(), Fault: w.Fault, Leaving: w.run.leaving}
	if w.sim.Load != nil {
		c.CPUs, c.Load = 8, w.sim.Load(w)
	}
	if w.run.detoured {
		c.Fault = "cannot reach the store but through other workers"
	}
	if now := w.sim.now; now >= w.DiskHungUntil {
		w.diskSeen = now
	} else if stalled := now - w.diskSeen; stalled > 5*time.Second && !w.Mute {
		c.Fault, c.Stalled = "has a disk that does not answer", stalled
	}
	return c
}

func (w *Worker) room() int64 {
	if len(w.instances) == 0 {
		return max(w.Memory, w.Machine)
	}
	if w.sim.Size == nil {
		return w.Memory - int64(len(w.instances))*ActorMemory
	}
	room := w.Memory
	for id := range w.instances {
		room -= w.sim.size(id)
	}
	return room
}

// isolatedUntil is the end of a partition from all other nodes.
func (w *Worker) isolatedUntil() time.Duration { return min(w.ControllersCutUntil, w.StoreCutUntil) }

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

// Reboot is the death of the machine and its return, after which nothing tells it from another of its name.
func (w *Worker) Reboot() {
	w.Kill()
	w.home.ID, w.bequest = fmt.Sprint("boot ", w.starts), lease.Bequest{}
	w.Restart()
}

// Stop ends the worker's process as for a planned restart, which takes it a moment.
func (w *Worker) Stop() {
	r := w.run
	w.sim.after(&r.process, 0, func() {
		r.holder.AnnounceRestart()
		r.tick()
		w.sim.after(&r.process, 100*time.Millisecond, func() { r.dead = true })
	})
}

// Notice is the machine's death after a time, of which the worker is told. It has two thirds of that for moves.
func (w *Worker) Notice(within time.Duration) {
	r := w.run
	r.leaving = true
	r.changed()
	w.sim.after(&r.process, within, w.Kill)
	for at := within * 2 / 3; at < within; at += time.Second {
		w.sim.after(&r.process, at, func() {
			for _, e := range r.life.Report().Running {
				r.submit(&life.Order{Kind: life.Stop, ID: e.ID, Epoch: e.Epoch}, func(life.Reply) {})
			}
			r.life.CallOffMoves()
			r.carryOut()
		})
	}
}

// AddNamesake starts a worker on another machine under w's name. It is not one of the Sim's Workers.
func (w *Worker) AddNamesake() *Worker {
	other := &Worker{
		Name: w.Name, Memory: w.Memory, sim: w.sim, rate: 1, starts: 1000 + w.starts, home: lease.Home{ID: "namesake"},
		fence: map[string]time.Duration{}, instances: map[string]*instance{},
	}
	other.Restart()
	return other
}

// Pause hangs the worker's process, and not its actors.
func (w *Worker) Pause(d time.Duration) { w.run.pausedUntil = w.sim.now + d }

// Restart replaces the worker's process. Its actors outlive that.
func (w *Worker) Restart() {
	if w.run != nil {
		w.run.dead = true
	}
	w.starts++
	r := &run{
		Worker: w, holder: lease.NewHolder(fmt.Sprint(w.Name, "/", w.starts), w.home), version: 1 + uint64(w.clock()),
		life: life.New(w.Name, 32), tasks: map[*life.Step]*task{}, callers: map[*life.Order]func(life.Reply){}, cuts: map[string]heads.Provisional{},
	}
	r.life.Room, r.plan = w.room, sched.NewPlan(r.time(), sched.Config{Bandwidth: saveBudget, Processors: 16, Policy: sched.EqualShares})
	r.plan.SetRates(w.sim.Rates)
	r.holder.Inherit(w.clock(), w.bequest)
	w.run, r.store = r, storeClient{w.sim, &r.process, w.cutUntil, &w.HeadsCutUntil}
	for _, id := range w.Actors() {
		if in := w.instances[id]; in.thawed {
			in.open, in.saver, in.follower = false, nil, nil
			in.release()
			w.sim.checkThaw(in)
			r.life.Recovered(w.clock(), id, in.epoch, in.deadline())
		} else {
			w.drop(id) // A frozen copy dies with the process.
		}
	}
	r.tick()
}

// tell gives the worker's process news of an instance, if both are there.
func (w *Worker) tell(id string, news func(*run, *instance)) {
	r, in := w.run, w.instances[id]
	w.sim.after(&r.process, 0, func() {
		if in != nil && w.instances[id] == in {
			news(r, in)
			r.carryOut()
		}
	})
}

// Break ends an instance without a word to its head.
func (w *Worker) Break(id string) {
	w.tell(id, func(r *run, _ *instance) { r.life.Broke(w.clock(), id, errInjected) })
}

// AskOutside has an actor wait too long for the outside, which matters only while it is unheard.
func (w *Worker) AskOutside(id string) {
	w.tell(id, func(r *run, _ *instance) { r.life.Impatient(w.clock(), id) })
}

// Exit ends an actor's program.
func (w *Worker) Exit(id string) {
	w.tell(id, func(r *run, in *instance) {
		if in.live() || in.unheard {
			r.life.Exited(w.clock(), id, 0)
		}
	})
}

// Checkpoint sends the commit of a routine checkpoint.
func (w *Worker) Checkpoint(id string) {
	w.tell(id, func(r *run, in *instance) {
		if in.saver != nil {
			w.Request(id, nil)
		} else if in.open && in.live() && w.sim.now >= w.DiskHungUntil {
			in.saving = w.storeAway()
			// An instance has one commit under way at most, so this cannot come after a last cut.
			version, commit := w.sim.heads[id].version, in.commit(w.sim.newManifest())
			r.store.swap(id, func(h *head) bool { return h.version == version && in.open && commit(h) }, func(head, placement.Outcome) {})
		}
	})
}

// Fetch makes an instance depend on the store from now on.
func (w *Worker) Fetch(id string) { w.tell(id, func(_ *run, in *instance) { in.fetching = true }) }

func (w *Worker) drop(id string) {
	w.instances[id].saver.end()
	w.sim.instances[id] = slices.DeleteFunc(w.sim.instances[id], func(in *instance) bool { return in.worker == w })
	delete(w.instances, id)
}

func (r *run) owner() lease.Owner { return lease.Owner{Node: r.Name, Lease: r.lease} }

func (r *run) changed() {
	r.version++
	r.holder.Hurry()
	r.sim.wake(&r.process, 0, r.tick)
}

var heats = map[bool]*bool{false: new(false), true: new(true)}

func (r *run) describe(e life.Epoch) placement.Instance {
	if r.instances[e.ID].unheard {
		r.sim.violate("%s is unheard, and is reported", e.ID)
	}
	return placement.Instance{
		ID: e.ID, Epoch: e.Epoch, Memory: r.sim.size(e.ID), Hot: heats[r.sim.Hot != nil && r.sim.Hot(e.ID)], Starved: r.instances[e.ID].starved(),
		Busy: r.sim.Working != nil && r.sim.Working(e.ID), Late: r.sim.Behind != nil && r.sim.Behind(r.Worker, e.ID),
		Crawls: r.Crawls, Unsaved: r.Unsaved, CutHolder: r.instances[e.ID].cutHolder,
	}
}

func (r *run) report() *placement.Report {
	state := r.life.Report()
	report := &placement.Report{Lease: state.Lease, Cordon: &state.Cordon, Kept: state.Kept}
	for _, e := range state.Stuck {
		report.Stuck = append(report.Stuck, placement.Stuck{ID: e.ID, Epoch: e.Epoch, Cut: e.Cut.Manifest.Key, To: lease.Owner(e.To)})
		if last := r.sim.lastCuts[e.Cut.Manifest]; last != nil {
			last.accepts = e.Cut.Accepts
		}
	}
	for _, e := range state.Arriving {
		if r.Vague {
			e.Epoch = 0
		}
		report.Arriving = append(report.Arriving, placement.Instance{ID: e.ID, Epoch: e.Epoch})
	}
	r.version = r.changes.Note(r.version, state.Running, r.describe)
	if changed, gone, ok := r.changes.Since(r.known, state.Running); ok && len(state.Kept) == 0 {
		state.Running, report.Gone, report.Since = changed, gone, r.known
	}
	for _, id := range slices.Sorted(maps.Keys(r.cuts)) {
		report.Held = append(report.Held, placement.Instance{ID: id, Epoch: r.cuts[id].Epoch, CutSequence: r.cuts[id].Cut.Sequence, CutSince: r.cuts[id].Since})
	}
	report.Version = r.version
	for _, e := range state.Running {
		report.Instances = append(report.Instances, r.describe(e))
	}
	for _, e := range state.Standbys {
		report.Standbys = append(report.Standbys, placement.Instance{ID: e.ID, Epoch: e.Epoch})
	}
	for _, e := range state.Spent {
		report.Spent = append(report.Spent, placement.Instance{ID: e.ID, Epoch: e.Epoch, Unrun: e.Unrun})
	}
	return report
}

// watchStore makes a new report when an instance starves, or does so no longer.
func (r *run) watchStore() {
	starved := 0
	if r.storeAway() {
		for _, in := range r.instances {
			if in.starved() {
				starved++
			}
		}
	} else {
		r.storeSeen = r.sim.now
	}
	if starved != r.starved {
		r.starved = starved
		r.version++
	}
}

func (r *run) tick() {
	r.watchStore()
	attempts := r.holder.Tick(r.clock())
	if r.holder.Inherited() {
		r.lease, _ = r.holder.Lease()
	}
	for _, a := range attempts {
		if a.Way == lease.Controller {
			r.renew(a)
			continue
		}
		r.store.update(r.Name, a.Apply, func(record lease.Record, wrote bool, err error) {
			if v := a.Judge(record, wrote, err); v == lease.Occupied {
				r.contest(a, record)
			} else {
				r.done(a, v)
			}
		})
	}
	r.carryOut()
}

// contest asks the leader about the lease that keeps this process from opening one. It ends if that proves alive.
func (r *run) contest(a lease.Attempt, rival lease.Record) {
	meet := func(s lease.Standing, _ bool) {
		r.holder.Done(a, lease.Occupied)
		if r.dead = r.holder.Meet(r.clock(), rival, s); !r.dead {
			r.tick()
		}
	}
	l := r.sim.leader
	if l == nil {
		meet(lease.Standing{}, false)
		return
	}
	call(r.sim, &r.process, &l.process, func() time.Duration { return r.ControllersCutUntil }, lease.TTL, func(reply func(lease.Standing)) {
		standing := l.sched.Contest(r.sim.now, lease.Owner{Node: r.Name, Lease: rival.Lease})
		l.pending = append(l.pending, func() { reply(standing) })
		l.step()
	}, meet)
}

// wakeAt has tick run when the worker's clock reads at.
func (r *run) wakeAt(at time.Duration) {
	r.sim.wake(&r.process, time.Duration(float64(min(at-r.clock(), time.Hour))/r.rate), r.tick)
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
		Owner: r.owner(), Seq: a.Seq, Address: r.Name, Zone: r.Zone, Features: r.Features,
		Capacity: r.capacity(), Cordon: r.life.Cordon(),
	}
	if r.known != r.version || r.life.Keeps() {
		if req.Report = r.report(); req.Report.Lease != a.Lease {
			req.Report = nil
		}
	}
	cordon := r.life.Cordon()
	call(r.sim, &r.process, &l.process, func() time.Duration { return r.ControllersCutUntil }, lease.TTL,
		func(reply func(renewed)) { l.renew(req, reply) },
		func(res renewed, ok bool) {
			switch {
			case ok && res.closed:
				r.done(a, lease.Closed)
			case ok && a.Lease == r.lease:
				r.detoured = r.detoured || res.detour
				r.life.SetCordon(cordon, res.cordon)
				if req.Report != nil && res.keeps {
					r.life.Vouched(r.clock(), a.Sent, a.Lease, req.Report.Kept)
				}
				r.carryOut()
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
	}
	if id != "" {
		r.bequest = r.holder.Bequest()
	}
	if !r.holder.Inherited() {
		r.life.SetLease(r.clock(), id, r.fence[id])
	} else if v == lease.Granted && r.life.Report().Lease == "" {
		r.life.Inherit(id, slices.DeleteFunc(r.Actors(), func(actor string) bool { return r.instances[actor].lease != id }))
	}
	if r.holder.Inherited() {
		r.life.SetLease(r.clock(), "", r.fence[id])
	}
	r.tick()
}
