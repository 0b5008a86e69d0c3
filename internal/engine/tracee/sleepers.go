package tracee

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// Stopping a thread wakes it twice, and most threads are asleep. So a stop may leave those alone. They
// are members of the group, with the state that a stop would have found, and [Group.Check] fails if one
// has run. One that is needed for a call is stopped then. See journal/sleeping-threads.md.

// A Daring says which sleepers a stop leaves alone.
type Daring int

// The degrees of daring.
const (
	StopAll Daring = iota
	// LeaveUntimed leaves those that only a thread of the tree can wake, however long the pause lasts.
	LeaveUntimed
	// LeaveSheltered also leaves those whose timeout or alarm is not due in a usual pause.
	LeaveSheltered
	// LeaveAll also leaves those that a packet or a timer's signal can, if they are many, or if no thread then has to be stopped.
	LeaveAll
)

const (
	// leastSleep is how far off a sleeper's timeout must be.
	leastSleep = 120 * time.Millisecond
	// fewDoubtful is how many sleepers that may well wake are not worth the risk of another attempt.
	fewDoubtful = 32
	// restlessStops is for how long a thread that has spoilt a pause is not left alone.
	restlessStops = 100
	// sleepersShare is how many are worth another goroutine.
	sleepersShare = 128
)

// A Roster keeps what one stop of a tree has seen of its threads for the next. The zero value is empty.
type Roster struct {
	threads   map[pidns.HostPID]*sighting
	processes int
	// lingersSince is the time of the first of the stops in a row that have found a lingering close, or zero.
	lingersSince time.Time
	// dumpedSince is the same for the zombie of a core dump.
	dumpedSince time.Time
}

// A sighting is a thread as it was shortly before a stop.
type sighting struct {
	*sketch
	sleep    *Sleep    // nil unless it was in one.
	heldFile *heldFile // nil unless it slept on a file, beside other threads.
	fresh    bool      // That began since the stop before.
	// restless counts the stops that will still include it, since it has woken in a pause.
	restless int
	// heldSince is when a stop first found it in its present hold or a zombie, or zero.
	heldSince time.Time
}

// follow takes over what still holds of the sighting before, if there was one.
func (seen *sighting) follow(old *sighting) {
	if old == nil {
		return
	}
	if seen.restless = max(old.restless-1, 0); old.pulse == seen.pulse {
		seen.sleep, seen.heldFile, seen.heldSince = old.sleep, old.heldFile, old.heldSince
	}
}

// address returns that of the thread's task_struct, or 0.
func (r *Roster) address(tid pidns.HostPID) uint64 {
	if seen := r.threads[tid]; seen != nil {
		return seen.address
	}
	return 0
}

// sketch returns one of the running thread. That of a sleeper or zombie may be from an earlier stop, which the survey makes up for.
func (r *Roster) sketch(tid pidns.HostPID) *sketch {
	if seen := r.threads[tid]; seen != nil && (seen.sleep != nil || seen.settledZombie()) && seen.lasts(tid) {
		return seen.sketch
	}
	return sketchOf(tid, r.address(tid))
}

// walk lists the processes and live threads of a running tree, root first, with how many ancestors
// each thread's process has. It may miss some and name some that have gone.
func (r *Roster) walk(root pidns.HostPID) (pids, tids []pidns.HostPID, depths map[pidns.HostPID]int) {
	seen := make(map[pidns.HostPID]*sighting, len(r.threads))
	pids, depths = []pidns.HostPID{root}, make(map[pidns.HostPID]int, len(r.threads))
	depths[root] = 0
	for i := 0; i < len(pids); i++ {
		pid := pids[i]
		threads, leader := []pidns.HostPID{pid}, r.sketch(pid)
		if leader.settledZombie() {
			seen[pid] = &sighting{sketch: leader}
			seen[pid].follow(r.threads[pid])
			continue
		}
		if leader == nil || leader.status.Threads > 1 {
			threads = hostproc.ListThreads(pid)
		}
		for _, tid := range threads {
			k := leader
			if tid != pid {
				k = r.sketch(tid)
			}
			if k != nil {
				seen[tid] = &sighting{sketch: k}
				seen[tid].follow(r.threads[tid])
			}
			tids, depths[tid] = append(tids, tid), depths[pid]
			children, _ := k.children(tid) // A thread that has gone has none.
			for _, child := range children {
				if _, listed := depths[child]; !listed {
					pids, depths[child] = append(pids, child), depths[tid]+1
				}
			}
		}
	}
	r.threads, r.processes = seen, len(pids)
	return pids, tids, depths
}

// describeSleeps finds out what the threads that have fallen asleep since the last stop wait for, and looks at every held file.
func (r *Roster) describeSleeps(offset time.Duration) {
	var tids []pidns.HostPID
	for tid, seen := range r.threads {
		if seen.state == interruptible && (seen.sleep == nil || seen.heldFile != nil) {
			tids = append(tids, tid)
		}
	}
	_ = parallel.Each(tids, sleepersShare, func(tid pidns.HostPID) error {
		seen := r.threads[tid]
		if seen.sleep == nil {
			if seen.sleep, seen.heldFile = sleepOf(tid, seen.pulse, offset); seen.status.Threads == 1 {
				seen.heldFile = nil
			}
			seen.fresh = seen.sleep != nil && !seen.sleep.tagged
		}
		seen.heldFile.look(tid)
		return nil
	})
}

// mayLeave reports whether the thread is in that sleep, and has nothing that only its tracer can read.
func (g *Group) mayLeave(tid pidns.HostPID, k *sketch, s *Sleep) bool {
	return k != nil && s != nil && k.pulse == s.pulse && !k.quirky && k.status.TracerPid == 0 && k.status.Pending == 0 &&
		(tid != k.status.Tgid || !k.hasTimers(g.calmUntil) && k.status.SharedPending == 0)
}

// exposed reports whether something outside the tree could end that sleep during the pause.
func (g *Group) exposed(k *sketch, s *Sleep) bool { return s.exposed || k.hasTimers(g.calmUntil) }

// sheltered reports whether only a thread of the tree could.
func (g *Group) sheltered(k *sketch, s *Sleep) bool {
	return !g.exposed(k, s) && !s.endsBefore(g.calmUntil)
}

func (s *Sleep) endsBefore(t time.Duration) bool { return s.deadline != 0 && s.deadline < t }

// leaveSleepers makes members of the threads that can be left alone, and returns the others.
func (s *stopper) leaveSleepers(tids []pidns.HostPID) (others []pidns.HostPID) {
	s.calmUntil = hostproc.Monotonic() + s.options.Leading + leastSleep
	if s.options.Daring == StopAll || slices.ContainsFunc(tids, s.roster.traced) { // A debugger must be stopped with its threads.
		s.calmUntil = math.MaxInt64
		return tids
	} else if s.options.Daring == LeaveUntimed {
		s.calmUntil = math.MaxInt64
	}
	home, over := s.roster.namespace(s.root), hostproc.Monotonic()+min(s.options.Expected, leastSleep)
	needed := func(tid pidns.HostPID) bool {
		seen := s.roster.threads[tid]
		return seen == nil || seen.restless > 0 || seen.namespace != home || !s.mayLeave(tid, seen.sketch, seen.sleep) || seen.sleep.endsBefore(over) ||
			s.options.Wanted != nil && s.options.Wanted(tid)
	}
	s.untouched = s.options.Daring == LeaveAll && s.options.Expected > 0 && !slices.ContainsFunc(tids, func(tid pidns.HostPID) bool {
		return needed(tid) || s.roster.threads[tid].status.SeccompFilters > s.options.Filters // See tieToTracer.
	})
	if s.untouched {
		s.leave(tids)
		return nil
	}
	var sure, doubtful []pidns.HostPID
	for _, tid := range tids {
		switch seen := s.roster.threads[tid]; {
		case tid == s.root || needed(tid) || seen.sleep.endsBefore(s.calmUntil), s.exposed(seen.sketch, seen.sleep) && s.options.Daring < LeaveAll:
			others = append(others, tid)
		case s.exposed(seen.sketch, seen.sleep) || seen.fresh:
			doubtful = append(doubtful, tid)
		default:
			sure = append(sure, tid)
		}
	}
	if len(doubtful) <= fewDoubtful {
		others, doubtful = append(others, doubtful...), nil
	}
	s.leave(slices.Concat(sure, doubtful))
	return append(s.takeBackFragile(others), others...)
}

// takeBackFragile takes back the sleepers that must be stopped if those threads are, and returns them. See order.go.
func (s *stopper) takeBackFragile(stopping []pidns.HostPID) (tids []pidns.HostPID) {
	addressed := map[pidns.HostPID]bool{}
	for _, tid := range stopping {
		if s.roster.addressed(tid) {
			addressed[s.roster.threads[tid].status.Tgid] = true
		}
	}
	return s.takeBack(func(t *Thread) bool { return t.Sleep.fragile && addressed[t.sketch.status.Tgid] })
}

// takeBack returns the sleepers that pass a test, which are then to be stopped like any other thread.
func (s *stopper) takeBack(test func(*Thread) bool) (tids []pidns.HostPID) {
	s.sleepers = slices.DeleteFunc(s.sleepers, func(t *Thread) bool {
		if !test(t) {
			return false
		}
		t.state, tids = ended, append(tids, t.Tid)
		return true
	})
	return tids
}

func (s *stopper) leave(tids []pidns.HostPID) {
	threads := make([]Thread, len(tids))
	for i, tid := range tids {
		seen := s.roster.threads[tid]
		threads[i] = Thread{Tid: tid, Sleep: seen.sleep, Regs: seen.sleep.stopped, Mask: seen.sleep.Mask, Rseq: seen.sleep.Rseq, state: asleep, sketch: seen.sketch}
		s.threads[tid], s.sleepers = &threads[i], append(s.sleepers, &threads[i])
	}
}

func (r *Roster) traced(tid pidns.HostPID) bool {
	seen := r.threads[tid]
	return seen != nil && seen.status.TracerPid != 0
}

func (r *Roster) namespace(tid pidns.HostPID) uint64 {
	if seen := r.threads[tid]; seen != nil {
		return seen.namespace
	}
	return 0
}

// surveySleepers is like [stopper.survey]. It gives up those that must be stopped after all, and returns them.
func (s *stopper) surveySleepers() (woken []pidns.HostPID) {
	_ = parallel.Each(s.sleepers, sleepersShare, func(t *Thread) error {
		k := sketchOf(t.Tid, t.sketch.address)
		children, err := k.children(t.Tid)
		replaced := s.roster.threads[t.Tid].heldFile.look(t.Tid)
		if err != nil || replaced || !s.mayLeave(t.Tid, k, t.Sleep) || s.exposed(k, t.Sleep) && !s.exposed(t.sketch, t.Sleep) {
			t.state = ended
			return nil
		}
		t.sketch, t.Status, t.Children = k, k.status, children
		s.roster.threads[t.Tid].sketch = k
		return nil
	})
	woken = s.takeBack(func(t *Thread) bool { return t.state == ended })
	woken = append(s.takeBackFragile(woken), woken...)
	for _, tid := range woken {
		s.naps[tid] = s.threads[tid].nap()
	}
	return woken
}

// nap returns that of a thread which was left alone. Its call may have no tag, however long it has lasted.
func (t *Thread) nap() restart.Nap {
	return restart.Nap{Ends: t.Sleep.deadline, Switches: t.sketch.status.VoluntarySwitches, Remainder: t.Sleep.remainder}
}

// settledZombie reports whether the whole process has ended, and only waits to be reaped.
func (k *sketch) settledZombie() bool {
	return k != nil && k.state == zombie && k.status.Threads == 1 && k.status.TracerPid == 0
}

// surveyZombies returns the statuses of the processes that were zombies before the stop, and still are.
func (s *stopper) surveyZombies() map[pidns.HostPID]hostproc.Status {
	var pids []pidns.HostPID
	for pid, seen := range s.roster.threads {
		if seen.settledZombie() {
			pids = append(pids, pid)
		}
	}
	_ = parallel.Each(pids, sleepersShare, func(pid pidns.HostPID) error {
		seen := s.roster.threads[pid]
		if k := sketchOf(pid, seen.address); k != nil && k.pulse == seen.pulse {
			seen.sketch = k
		} else {
			seen.sketch = new(sketch)
		}
		return nil
	})
	statuses := make(map[pidns.HostPID]hostproc.Status, len(pids))
	for _, pid := range pids {
		if seen := s.roster.threads[pid]; seen.settledZombie() {
			statuses[pid] = seen.status
		}
	}
	return statuses
}

// checkSleepers returns [obstacle.Woken] if one that has not been stopped has run.
func (tr *tracer) checkSleepers() error {
	g, woke := tr.group, new(atomic.Bool)
	_ = parallel.Each(tr.threads, 4*sleepersShare, func(t *Thread) error {
		if t.state == asleep && !t.Sleep.pulse.lasts(t.Tid) {
			g.options.Roster.threads[t.Tid].restless = restlessStops
			woke.Store(true)
		}
		return nil
	})
	if g.woken.Load() {
		return obstacle.Exposed
	} else if woke.Load() {
		return obstacle.Woken
	}
	return nil
}

// checkAlarms returns [obstacle.Woken] if a [Process.DistantAlarm] may have fired.
func (g *Group) checkAlarms() error {
	for _, p := range g.Procs {
		if left, _, ok := p.DistantAlarm(); ok && left == 0 {
			return obstacle.Woken
		}
	}
	return nil
}

// allSheltered reports whether nothing outside the tree can wake any of its threads.
func (g *Group) allSheltered() bool {
	return !slices.ContainsFunc(g.sleepers, func(t *Thread) bool { return !g.sheltered(t.sketch, t.Sleep) })
}

// mayWakeBy reports whether anything but a thread of the tree can end a sleeper's call by that time.
func (t *Thread) mayWakeBy(then time.Duration) bool {
	return t.Sleep.exposed || t.sketch.hasTimers(then) || t.Sleep.endsBefore(then)
}

// rouse stops sleepers of the tracer's. Their Sleep still describes them.
func (tr *tracer) rouse(threads ...*Thread) error {
	if err := tr.group.checkOrder(threads...); err != nil {
		return err
	}
	return tr.rouseAny(threads)
}

// rouseAny is rouse for those of threads that are asleep, whatever their siblings do.
func (tr *tracer) rouseAny(threads []*Thread) error {
	threads = slices.DeleteFunc(slices.Clone(threads), func(t *Thread) bool { return t.state != asleep })
	g := tr.group
	slices.SortStableFunc(threads, func(a, b *Thread) int { return g.options.Roster.rank(b.Tid) - g.options.Roster.rank(a.Tid) }) // See order.go.
	if len(threads) > 0 && g.untouched && !g.allSheltered() {
		return obstacle.Exposed // Another could run beside its call.
	}
	for _, t := range threads {
		if !t.Sleep.pulse.lasts(t.Tid) {
			return obstacle.Woken
		}
	}
	answers, failure := tr.askEach(threads, func(list []ptrace.Operation, t *Thread) []ptrace.Operation {
		return append(list, t.order(unix.PTRACE_SEIZE, 0), t.order(unix.PTRACE_INTERRUPT, 0))
	})
	for i, t := range threads {
		if answers[i][0].Err == nil {
			t.state = running
		}
	}
	late := func(t *Thread) bool { return t.state == running }
	for b := ptrace.NewBackoff(); slices.ContainsFunc(threads, late) && b.Elapsed() < callLimit && (b.Elapsed() < stragglerPatience || g.ctx.Err() == nil); {
		if err := tr.gather(); err != nil {
			return err
		}
	}
	naps := map[pidns.HostPID]restart.Nap{}
	for _, t := range threads {
		// One that has woken by itself meanwhile could be back in the same call, with the same counts.
		if t.mayWakeBy(hostproc.Monotonic()) {
			g.woken.Store(true)
		}
		k := sketchOf(t.Tid, t.sketch.address)
		naps[t.Tid] = t.nap()
		if t.state != stopped || k == nil || k.address != t.sketch.address || !naps[t.Tid].Lasted(k.status.VoluntarySwitches) || !t.interruptedInSleep() {
			delete(naps, t.Tid)
			failure = obstacle.Woken
		} else {
			t.switches = k.status.VoluntarySwitches
		}
	}
	if failure != nil {
		g.woken.Store(true)
		failure = obstacle.Woken
	}
	return cmp.Or(tr.settle(slices.DeleteFunc(threads, func(t *Thread) bool { return t.state != stopped }), naps), failure)
}

// interruptedInSleep reports whether a sleeper that has been stopped is in its call, and that call has still had no effect.
// The interrupt makes a call look once more, so a wait can reap a child whose exit has yet to wake it.
func (t *Thread) interruptedInSleep() bool {
	return t.Regs.Rip == t.Sleep.stopped.Rip && (t.Waiting() || t.Regs.Rax == amd64.Interrupted)
}

// Stirred returns a function that reports, after the release, whether a [Thread.Waiting] thread may have run its program.
func (t *Thread) Stirred() func() bool {
	tid, call, address := t.Tid, t.Regs.Orig_rax, t.Address()
	if t.state == asleep {
		p := t.Sleep.pulse
		return func() bool { return !p.lasts(tid) }
	}
	// Counters cannot tell, because the thread runs once to restart its call. But a call that returns takes its tag along.
	return func() bool {
		var r kernel.Reader
		thread := r.Task(tid, address)
		now := r.Registers(thread).Number("orig_ax")
		return r.Err != nil || thread.Number("__state") == 0 || now != call || now>>32 == 0
	}
}

// CanLeaveSleepers reports whether this host shows enough of its tasks for [Options.Daring] to have an effect.
func CanLeaveSleepers() bool { return tasks() != nil }

// Walk lists the processes and threads of a running tree, root first. It may miss some
// and name some that have gone.
func Walk(root pidns.HostPID) (pids, tids []pidns.HostPID) {
	pids, tids, _ = new(Roster).walk(root)
	return pids, tids
}
