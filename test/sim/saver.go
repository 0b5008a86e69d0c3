package sim

import (
	"maps"
	"time"

	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/node/save"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file drives the real save.Machine and sched.Plan of the actors for which [Sim.Pace] is set.

const (
	// A worker's budget, and the speeds of its store and its spool, in bytes a second.
	saveBudget, storeSpeed, spoolSpeed = 20e6, 200e6, 2e9
	// captureTime is what a cut takes before its bytes are copied.
	captureTime = 10 * time.Millisecond
)

// A state is one cut of an actor.
type state struct {
	// parent is the cut before it in the same history, or nil.
	parent *state
	at     time.Duration
	// bytes is what has changed since the last cut that was kept.
	bytes   uint64
	untried bool
	// kept says that it has been spooled or committed.
	kept bool
}

func (c *state) descendsFrom(old *state) bool {
	for c != nil && c != old {
		c = c.parent
	}
	return c != nil
}

// An upload is a state on its way to being a generation.
type upload struct {
	*state
	manifest format.Ref
	landed   bool
}

// A spool is what an instance has on its worker's disk, which outlives that worker's process.
type spool struct {
	// newest is the instance's last cut, and keptAt the instant of the last that was kept.
	newest *state
	keptAt time.Duration
	// tip is the newest spooled cut that the store lacks, or nil. backlog is what its commit would store.
	tip     *state
	backlog uint64
}

// A saver is an instance's machine, with the model of its writer.
type saver struct {
	*run
	in      *instance
	machine *save.Machine
	actor   *sched.Actor
	grants  []sched.Job
	// head is as the writer last saw it.
	head heads.Head
	// storing is the upload that has begun and is not booked, or nil. swapErr is how its swap has ended.
	storing *upload
	swapErr error
	// departed says that a departure has begun, and last is its held cut, if any.
	departed bool
	last     *lastJob
	ended    bool
	// cutOwed is since when the actor could have been cut, and has not been.
	cutOwed time.Duration
	// unfollowed says that the cut which is lent had no follower to go to.
	unfollowed bool
	// alarm is when the machine is next woken.
	alarm time.Duration
}

func (r *run) time() time.Time { return time.Time{}.Add(time.Hour + r.clock()) }

// open begins to save an instance whose head is h.
func (r *run) open(in *instance, h heads.Head) {
	s := r.sim
	sv := &saver{run: r, in: in, head: h}
	sv.machine = save.New(save.Config{Scheduler: func() save.Scheduler { return client{sv} }, Instance: sv})
	in.saver = sv
	if in.spool.newest == nil {
		in.spool.newest, in.spool.keptAt = s.states[in.from], s.now
	}
	stored := s.states[h.Latest().Manifest]
	if stored == in.spool.tip || in.spool.tip != nil && stored.descendsFrom(in.spool.tip) {
		in.spool.tip, in.spool.backlog = nil, 0
	} else if in.spool.tip != nil {
		s.Inherited++
	}
	sv.actor = r.plan.Join(r.time(), sched.Terms{Interval: 5 * time.Second, Sooner: true, Phase: s.rand.Float64(), Followed: sv.MaySpool(), Ahead: in.spool.tip != nil})
	sv.actor.Grant = func(job sched.Job) {
		sv.grants = append(sv.grants, job)
		s.after(&r.process, 0, sv.pump)
	}
	r.schedule()
	sv.pump()
	sv.cutOwed = s.now
	sv.checkCuts(s.now)
}

// mostUncut is how long the promises let an actor go without a cut.
const mostUncut = 15 * time.Second

// checkCuts sees to it, now and every second, that an actor which can be heard is being cut. Only a fault of its own worker,
// or the lack of a follower that keeps up, is an excuse: the store, a move and a suspension are none.
func (sv *saver) checkCuts(due time.Duration) {
	s := sv.sim
	if sv.ended {
		return
	}
	faulty := s.now > due || s.now < sv.DiskHungUntil || s.SaveFailures > 0
	followed := sv.MaySpool() && !sv.unfollowed && !sv.actor.Lags(sv.time())
	if faulty || !followed || !sv.in.live() {
		sv.cutOwed = s.now
	}
	if s.now-sv.cutOwed > mostUncut {
		s.violate("%s can be heard, and has not been cut for %v", sv.in.id, s.now-sv.cutOwed)
		sv.cutOwed = s.now
	}
	next := s.now + time.Second
	s.after(&sv.process, time.Second, func() { sv.checkCuts(next) })
}

// end stops a saver, which may be nil. What it has sent may still arrive.
func (sv *saver) end() {
	if sv != nil && !sv.ended {
		sv.ended = true
		sv.plan.Leave(sv.actor)
	}
}

// schedule grants the jobs that the worker's plan admits.
func (r *run) schedule() {
	jobs, again := r.plan.Step(r.time(), sched.Uplink{Window: 64 << 20})
	for _, job := range jobs {
		job.Actor.Grant(job)
	}
	r.wakeOnce(&r.planAlarm, again, r.schedule)
}

// wakeOnce has f run at a time that is not zero, unless alarm says that it runs earlier.
func (r *run) wakeOnce(alarm *time.Duration, at time.Time, f func()) {
	s := r.sim
	due := s.now + time.Duration(float64(at.Sub(r.time()))/r.rate) + time.Microsecond
	if at.IsZero() || *alarm > s.now && *alarm <= due {
		return
	}
	*alarm = due
	s.after(&r.process, due-s.now, func() {
		if *alarm == due {
			f()
		}
	})
}

func (sv *saver) passGrants() {
	for _, job := range sv.grants {
		sv.machine.Granted(job)
	}
	sv.grants = nil
}

// pump begins all the steps that the machine has.
func (sv *saver) pump() {
	for !sv.ended {
		sv.passGrants()
		step, again := sv.machine.Next(sv.time())
		if step == nil {
			sv.wakeOnce(&sv.alarm, again, sv.pump)
			return
		}
		sv.begin(step)
	}
}

// tell makes a call of the machine as its own event, as a mailbox would.
func (sv *saver) tell(call func(*save.Machine)) {
	sv.sim.after(&sv.process, 0, func() {
		if !sv.ended {
			call(sv.machine)
			sv.pump()
		}
	})
}

// Request asks for a checkpoint, and checks its answer. done, if not nil, hears whether it has been saved.
func (w *Worker) Request(id string, done func(saved bool)) {
	w.tell(id, func(_ *run, in *instance) {
		sv, s := in.saver, w.sim
		if sv == nil {
			return
		}
		asked := s.now
		sv.tell(func(m *save.Machine) {
			m.Ask(&save.Request{Then: func(o save.Outcome) {
				if c := s.generations[generation{id, o.Generation}]; o.Err == nil && (c == nil || c.at < asked) {
					s.violate("a checkpoint of %s is acknowledged, and generation %d does not hold it", id, o.Generation)
				} else if o.Err == nil {
					s.Acknowledged++
				}
				if done != nil {
					done(o.Err == nil)
				}
			}})
		})
	})
}

// TellFollowers gives each worker that the leader reaches the followers of its actors.
func (s *Sim) TellFollowers() {
	s.Do(func(sc *placement.Scheduler) {
		followers := map[string]string{}
		for _, list := range sc.Followers().Lists() {
			maps.Copy(followers, list.Followers)
		}
		for _, w := range s.Workers {
			for _, id := range w.Actors() {
				w.tell(id, func(_ *run, in *instance) {
					if sv := in.saver; sv != nil && s.now >= w.ControllersCutUntil {
						sv.follow(s.byName[followers[id]])
					}
				})
			}
		}
	})
}

func (sv *saver) follow(to *Worker) {
	if sv.in.follower != nil && to == nil {
		sv.tell((*save.Machine).Deserted)
	}
	sv.in.follower = to
	client{sv}.Followed(sv.MaySpool())
}

// These make a saver a [save.Instance].

func (sv *saver) Backlog() (snapshot.Stats, bool) {
	return snapshot.Stats{StoredBytes: sv.in.spool.backlog}, sv.in.spool.tip != nil
}

func (sv *saver) MaySpool() bool { return sv.in.follower != nil }

func (sv *saver) Deserted() bool       { return sv.in.follower == nil && sv.in.cutHolder != "" }
func (*saver) Charged() int64          { return 0 }
func (*saver) Used() time.Duration     { return 0 }
func (*saver) Hurried() bool           { return false }
func (*saver) Wasteful() bool          { return false }
func (*saver) CheckLabel(string) error { return nil }
func (*saver) SpoolEvicted()           {}

// A client is a saver's [save.Scheduler].
type client struct{ *saver }

func (c client) Begin(grown uint64) bool { defer c.schedule(); return c.plan.Begin(c.actor, grown) }
func (c client) Ask()                    { c.plan.Ask(c.actor); c.schedule() }
func (c client) Hurry()                  { c.plan.Hurry(c.time(), c.actor); c.schedule() }
func (c client) End(o sched.Outcome)     { c.plan.End(c.time(), c.actor, o); c.schedule() }
func (c client) Followed(followed bool)  { c.plan.Followed(c.actor, followed); c.schedule() }
func (c client) Want(kind sched.Kind)    { c.plan.Want(c.time(), c.actor, kind); c.schedule() }

func (c client) Committed(o sched.Outcome) { c.plan.Committed(c.time(), c.actor, o); c.schedule() }
