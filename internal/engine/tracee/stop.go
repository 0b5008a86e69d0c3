package tracee

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// Options tune a stop.
type Options struct {
	// Limit is how long the threads that have stopped wait for the others.
	Limit time.Duration
	// Nudging is for how much of that time threads that are caught inside the vDSO run on to leave it.
	Nudging time.Duration
	// Braking makes nearly every nudge work: see brake.go. A host's first brake after a second without any takes tens of milliseconds.
	Braking bool
	// Lead, unless it is 0, is a thread that is mostly inside the vDSO. It gets Leading to leave that before any other is stopped.
	Lead    pidns.HostPID
	Leading time.Duration
	// Tardy lists threads that were late for an earlier stop. They get TardyLimit before any other is stopped.
	// Aside must then be set. It calls wait, during which the stop touches nothing but those threads, and not the Roster.
	Tardy      []pidns.HostPID
	TardyLimit time.Duration
	Aside      func(wait func()) error
	// ClockOffset is the tree's monotonic clock less the caller's.
	ClockOffset time.Duration
	// Filters is the number of seccomp filters that are not the programs' own.
	Filters int
	// Barred, if set, reports whether a security module keeps a debugger from attaching to a thread.
	Barred func(debugger, thread pidns.HostPID) bool
	// EndLingers interrupts the closes that linger, instead of waiting for them.
	EndLingers bool
	// Late lists processes that run on for Grace after the others have stopped, so that
	// they can finish what the others have asked of them.
	Late  []pidns.HostPID
	Grace time.Duration
	// Census, if set, lists the tree's processes without going by their parents. An orphan can
	// move from a list of children that is yet to be read to one that has been.
	Census func() ([]pidns.HostPID, error)
	// Slow, if set, all but keeps the tree from running until its result is called. It needs Census.
	Slow func() (release func())
	// Direct does without the ptrace server. That is quicker, and right if no program has run yet.
	Direct bool
	// Beginning, if set, is called just before the first thread is told to stop.
	Beginning func()
	// Roster, if set, saves work from one stop of a whole tree to the next.
	Roster *Roster
	// Daring lets it leave sleeping threads alone, apart from those for which Wanted, if set, is true.
	Daring Daring
	Wanted func(tid pidns.HostPID) bool
	// Expected, if set, is a generous guess at the length of the pause. A tree that will sleep for that long may not be stopped at all.
	Expected time.Duration

	root pidns.HostPID
}

const (
	// roundTime is how long tracers wait for their threads before Stop looks for the cause.
	roundTime = 300 * time.Microsecond
	// threadsPerTracer is about how many threads make another tracer worth its start.
	threadsPerTracer = 48
	// fewThreads is the most for which a stop looks for new children just before each seize.
	fewThreads = 128
	// easyRounds is how many rounds a stop takes before it slows the tree to catch the rest.
	easyRounds = 3
	// stragglerLimit bounds the wait for interrupted threads after a stop has failed, while
	// the others run. Once the context has ended, stragglerPatience does.
	stragglerLimit, stragglerPatience = 10 * time.Second, time.Second
)

// Stop stops root and all its descendants, with none of them in the middle of a fork, an
// exec or an exit. If it cannot within the limit, it lets go and returns an error that
// wraps [obstacle.SlowStop]. The context also bounds later calls in the group.
func Stop(ctx context.Context, root pidns.HostPID, o Options) (*Group, error) {
	if o.Nudging > 0 { // Few nudges succeed, and each waits for the caller to get a processor.
		defer hurryCaller()()
	}
	o.Roster = cmp.Or(o.Roster, new(Roster))
	_, tids, depths := o.Roster.walk(root)
	o.Roster.describeSleeps(o.ClockOffset)
	return stop(ctx, root, tids, depths, o)
}

// StopThread stops one thread and leaves its siblings and children running. The group
// has one process with that one thread.
func StopThread(ctx context.Context, tid pidns.HostPID, o Options) (*Group, error) {
	return stop(ctx, tid, []pidns.HostPID{tid}, nil, o)
}

// A stopper is the state of one attempt to stop a tree.
type stopper struct {
	*Group
	namespace string     // The tree's pid namespace.
	threadsMu sync.Mutex // Guards threads and their states while tracers seize.
	threads   map[pidns.HostPID]*Thread
	depths    map[pidns.HostPID]int // The listed threads' depths in the tree, or nil to stop no others.
	round     int                   // Counts the calls of seize.
	wakings   int                   // Counts those of them that were for sleepers, or for a lead.
	roster    *Roster
	next      int                               // The tracer for the next thread.
	debugged  map[pidns.HostPID]bool            // The threads that a program was found to trace. threadsMu guards it.
	surveyed  map[pidns.HostPID][]*Thread       // The members that the last survey found.
	dead      map[pidns.HostPID]hostproc.Status // The exited leaders that the last survey found.
}

func stop(ctx context.Context, root pidns.HostPID, tids []pidns.HostPID, depths map[pidns.HostPID]int, o Options) (*Group, error) {
	o.root = root
	s := &stopper{Group: &Group{ctx: ctx, root: root, options: o}, namespace: pidNamespace(root), threads: map[pidns.HostPID]*Thread{}, roster: cmp.Or(o.Roster, new(Roster)), depths: depths, debugged: map[pidns.HostPID]bool{}}
	if s.namespace == "" {
		return nil, fmt.Errorf("stop pid %d: %w", root, hostproc.ErrGone)
	}
	defer s.brakes.release()
	if len(o.Tardy) == 0 {
		tids = s.leaveSleepers(tids)
	} else {
		s.calmUntil = math.MaxInt64
	}
	if s.untouched {
		s.addTracer(new(ptrace.Relay))
	} else if err := s.startTracers(min(1+len(tids)/threadsPerTracer, usualTracers, runtime.GOMAXPROCS(0))); err != nil {
		return nil, err
	}
	tids, err := s.awaitTardy(tids)
	var awaited []pidns.HostPID
	if err == nil {
		awaited, err = s.observe(tids)
	}
	if err == nil {
		err = s.awaitUninterruptible(slices.Clone(awaited))
	}
	if err == nil {
		err = s.awaitExecs(awaited)
	}
	if err == nil {
		err = s.leadOut(tids)
	}
	if err == nil {
		err = s.stopEarly(tids)
	}
	if err == nil {
		err = s.converge(tids, depths != nil)
	}
	if err == nil {
		s.assemble()
		err = s.onTracers(func(tr *tracer) error { return tr.settle(tr.members(), s.naps) }, nil)
	}
	if err == nil && depths != nil {
		err = s.checkDumped()
	}
	if err == nil && depths != nil {
		err = s.tieToTracer()
	}
	if err != nil {
		s.giveUp()
		return nil, err
	}
	s.settled.Store(true)
	return s.Group, nil
}

// observe notes the naps of the threads while they run, and returns those that seem to be in an exec or a close.
func (s *stopper) observe(tids []pidns.HostPID) (awaited []pidns.HostPID, err error) {
	if s.depths == nil { // One thread is stopped for its alarm, and so has a tag, or is init.
		s.naps = map[pidns.HostPID]restart.Nap{tids[0]: restart.ObserveRemainder(tids[0])}
		return nil, nil
	}
	s.naps = map[pidns.HostPID]restart.Nap{}
	tids = slices.DeleteFunc(slices.Clone(tids), func(tid pidns.HostPID) bool {
		seen := s.roster.threads[tid]
		if seen != nil && seen.sleep != nil {
			s.naps[tid] = restart.Nap{Ends: seen.sleep.deadline, Switches: seen.status.VoluntarySwitches, Remainder: seen.sleep.remainder}
		}
		return seen != nil && (seen.sleep != nil || seen.state == 0)
	})
	if len(tids) == 0 {
		return nil, nil
	}
	found, execs := make([]map[pidns.HostPID]restart.Nap, len(s.tracers)), make([][]pidns.HostPID, len(s.tracers))
	err = s.onTracers(func(tr *tracer) error {
		share := tids[tr.index*len(tids)/len(s.tracers) : (tr.index+1)*len(tids)/len(s.tracers)]
		found[tr.index], execs[tr.index] = restart.ObserveNaps(share)
		return nil
	}, nil)
	for _, more := range found {
		maps.Copy(s.naps, more)
	}
	return slices.Concat(execs...), err
}

// awaitExecs waits for the threads that sleep in an exec, because seizing one would wait too, without a limit and with others stopped.
func (s *stopper) awaitExecs(executing []pidns.HostPID) error {
	for b := ptrace.NewBackoff(); len(executing) > 0; b.Wait() {
		if err := s.checkLimit(b.Start, executing[0]); err != nil {
			return err
		}
		executing = slices.DeleteFunc(executing, func(tid pidns.HostPID) bool {
			// One that a signal has stopped on its way out still shows the call.
			nr, _, _ := hostproc.SleepingCall(tid)
			status, _ := hostproc.ReadStatus(tid)
			return !restart.IsExec(nr) || status.State != 'D' && status.State != 'S'
		})
	}
	return nil
}

// stopEarly stops all but the late processes, and gives those their grace.
func (s *stopper) stopEarly(tids []pidns.HostPID) error {
	if len(s.options.Late) == 0 {
		return nil
	}
	early := slices.Clone(tids)
	for _, pid := range s.options.Late {
		late := hostproc.ListThreads(pid)
		early = slices.DeleteFunc(early, func(tid pidns.HostPID) bool { return tid != s.root && slices.Contains(late, tid) })
	}
	if err := s.converge(early, false); err != nil {
		return err
	}
	time.Sleep(s.options.Grace)
	s.options.Limit += s.options.Grace
	return nil
}

// converge seizes threads until a survey of the stopped ones finds no others.
func (s *stopper) converge(tids []pidns.HostPID, whole bool) error {
	for pids := []pidns.HostPID(nil); ; {
		if s.Began.IsZero() {
			if s.options.Beginning != nil {
				s.options.Beginning()
			}
			s.Began = time.Now()
		}
		err := s.seize(tids, pids, whole && len(tids) <= fewThreads)
		if err == nil && whole && s.round-s.wakings > easyRounds && s.options.Slow != nil {
			err = s.hunt(pids)
		}
		if err != nil {
			return err
		}
		for {
			if err := s.onTracers((*tracer).gather, nil); err != nil {
				return err
			}
			late := s.inState(running)
			if len(late) == 0 {
				break
			}
			if err := s.checkLimit(s.Began, ids(late)...); err != nil {
				return err
			}
			if err := s.unblock(late); err != nil {
				return err
			}
		}
		if whole || s.depths == nil {
			if err := s.borrowDebugged(); err != nil {
				return err
			}
		}
		if t := s.threads[s.root]; t == nil || t.state != stopped && t.state != asleep {
			return fmt.Errorf("stop pid %d: %w", s.root, hostproc.ErrGone)
		}
		if err := s.onTracers(s.survey, nil); err != nil || !whole {
			return err
		}
		if tids, pids = s.surveySleepers(), nil; len(tids) > 0 {
			s.wakings++
		} else if tids, pids, err = s.missing(); err != nil || len(tids) == 0 {
			return err
		}
		if err := s.checkLimit(s.Began, tids[0]); err != nil {
			return err
		}
	}
}

// checkLimit returns an error if the stop should no longer wait for the threads.
func (s *stopper) checkLimit(since time.Time, tids ...pidns.HostPID) error {
	waited := time.Since(since)
	if err := s.ctx.Err(); err != nil || waited < s.options.Limit {
		return err
	}
	status, _ := hostproc.ReadStatus(tids[0])
	where, _ := hostproc.ReadFile(hostproc.Path(tids[0], "wchan"))
	return fmt.Errorf("pid %d (state %c, in %s) did not stop in %v: %w",
		status.NSTid, cmp.Or(status.State, 'X'), where, waited.Round(time.Millisecond), obstacle.SlowStop.By(tids...))
}

func ids(threads []*Thread) (tids []pidns.HostPID) {
	for _, t := range threads {
		tids = append(tids, t.Tid)
	}
	return tids
}

func (s *stopper) inState(state threadState) (found []*Thread) {
	for _, t := range s.threads {
		if t.state == state {
			found = append(found, t)
		}
	}
	return found
}

// replaced is the error for a leader whose id an exec has given to another tracer's thread.
func replaced(s hostproc.Status) error {
	return fmt.Errorf("an exec replaced pid %d: %w", s.NSTid, obstacle.Busy)
}

// survey reads the status and children of the tracer's stopped threads. One that has
// been killed counts as running again.
func (s *stopper) survey(tr *tracer) (err error) {
	for _, t := range tr.threads {
		if t.state == undead {
			if e, _ := t.poll(); e.IsStop() {
				t.state = running // Another thread has executed a program, and so taken its id.
			}
		}
		if t.state != stopped && t.state != vforking {
			continue
		}
		if seen := s.roster.threads[t.Tid]; t.sketch == nil && seen != nil {
			t.sketch = seen.sketch
		}
		if t.Status, t.sketch, err = t.readStatus(); err != nil {
			return err
		}
		t.switches = t.Status.VoluntarySwitches
		if t.state == vforking && t.stillVforks(t.Status.State) {
			t.Mask = t.Status.Blocked
		} else if t.state == vforking && t.Debug != nil { // No tracer of the group's could wait for it.
			return errVforking
		} else if t.Status.State == 't' && t.Status.TracerPid != tr.holder {
			return replaced(t.Status)
		} else if t.state == vforking || t.Status.State != 't' || (t.Status.Pending|t.Status.SharedPending)&(1<<(unix.SIGKILL-1)) != 0 {
			t.state, t.Vforked = running, nil
			continue
		}
		if t.Children, err = t.sketch.children(t.Tid); err != nil {
			return err
		}
	}
	return nil
}

// readStatus is like [ReadStatus], and also returns the sketch that it came from, if any.
func (t *Thread) readStatus() (hostproc.Status, *sketch, error) {
	if t.state == asleep {
		return t.Status, t.sketch, nil
	}
	if k := sketchOf(t.Tid, t.Address()); k != nil && k.status.State == 't' {
		return k.status, k, nil
	}
	s, err := hostproc.ReadStatus(t.Tid)
	if t.state == vforking {
		return s, sketchOf(t.Tid, t.Address()), err
	}
	return s, nil, err
}

// missing returns the threads that the last survey shows not to be at rest yet, and the
// processes that have threads which it does not know.
func (s *stopper) missing() (tids, pids []pidns.HostPID, err error) {
	tids = ids(s.inState(running))
	members := s.members()
	s.surveyed = members
	dead, old := map[pidns.HostPID]hostproc.Status{}, s.surveyZombies()
	reached := 0
	for queue := []pidns.HostPID{s.root}; len(queue) > 0; queue = queue[1:] {
		pid := queue[0]
		threads := members[pid]
		if status, ok := old[pid]; ok {
			dead[pid] = status
			continue
		}
		alive, counted := 0, 0
		if len(threads) > 0 && threads[0].Tid == pid {
			alive, counted = threads[0].Status.Threads, threads[0].Status.Threads
		} else {
			status, err := hostproc.ReadStatus(pid)
			_, known := s.dead[pid]
			if err == nil && status.State == 'Z' {
				dead[pid] = status
			}
			// A process that died during the survey may have left orphans that it missed,
			// and a parent hears nothing of a zombie that is still traced.
			_, zombie := dead[pid]
			killed := zombie && status.TracerPid != 0 && s.killedUnderDebugger(pid)
			if !zombie || !known || status.Threads == 1 && status.TracerPid != 0 && !killed && !endedUnderParent(status) {
				tids = append(tids, pid)
			}
			if !killed {
				alive, counted = status.Threads-1, status.Threads
			}
		}
		// A thread that has ended since a sibling was read may have left that one children or signals.
		stale := slices.ContainsFunc(threads, func(t *Thread) bool { return t.Status.Threads != counted })
		if alive != len(threads) || stale {
			tids, pids = append(tids, pid), append(pids, pid)
		}
		if len(threads) > 0 {
			reached++
		}
		for _, t := range threads {
			queue = append(queue, t.Children...)
		}
	}
	s.dead = dead
	if len(tids) == 0 && reached != len(members) {
		return nil, nil, fmt.Errorf("a process left the tree: %w", obstacle.Busy)
	}
	if len(tids) > 0 || s.options.Census == nil {
		return tids, pids, nil
	}
	pids, err = s.options.Census()
	pids = slices.DeleteFunc(pids, func(pid pidns.HostPID) bool {
		_, zombie := dead[pid]
		return len(members[pid]) > 0 || zombie || s.homeOf(pid) != s.namespace
	})
	return pids, pids, err
}

// members returns the stopped threads of each process, the leader first and the rest by id.
func (s *stopper) members() map[pidns.HostPID][]*Thread {
	members := make(map[pidns.HostPID][]*Thread, len(s.threads))
	for _, t := range s.threads {
		if t.state == stopped || t.state == asleep || t.state == vforking {
			members[t.Status.Tgid] = append(members[t.Status.Tgid], t)
		}
	}
	for tgid, threads := range members {
		rank := func(t *Thread) pidns.ActorPID {
			if t.Tid == tgid {
				return 0
			}
			return t.Status.NSTid
		}
		slices.SortFunc(threads, func(a, b *Thread) int { return cmp.Compare(rank(a), rank(b)) })
	}
	return members
}

// assemble fills the group from the last survey.
func (s *stopper) assemble() {
	members, depths := s.surveyed, make(map[pidns.HostPID]int, len(s.surveyed))
	if members == nil {
		members = s.members()
	}
	for i, t := range s.sleepers {
		t.tracer = s.tracers[i%len(s.tracers)]
		t.tracer.threads = append(t.tracer.threads, t)
	}
	for queue := []pidns.HostPID{s.threads[s.root].Status.Tgid}; len(queue) > 0; queue = queue[1:] {
		pid := queue[0]
		threads := members[pid]
		if len(threads) == 0 {
			if zombie, ok := s.dead[pid]; ok {
				s.Zombies = append(s.Zombies, zombie)
			}
			continue
		}
		for _, t := range threads {
			t.NSTid, t.depth = t.Status.NSTid, depths[pid]
			for _, child := range t.Children {
				depths[child] = t.depth + 1
			}
			queue = append(queue, t.Children...)
		}
		s.Procs = append(s.Procs, newProcess(s.Group, pid, threads, newSpace(threads[0].Tid)))
	}
	for p, first := range Sharing(hostproc.AddressSpace, s.Procs) {
		p.space = first.space
		p.space.users.Add(1)
	}
}

// giveUp lets go after a failed stop. The threads that are about to stop get time to do
// so, because their interrupted calls would otherwise fail with EINTR or end short.
func (s *stopper) giveUp() {
	for _, l := range s.loans {
		if l.state == stopped && l.Process == nil {
			_ = s.alone(l.Thread, func() error { return nil }) // It hides the stop.
		}
	}
	if len(s.loans) > 0 {
		_, _ = s.unmapScratches(), s.settleLoans() // The stop's own error matters more.
	}
	order := s.orderRelease()
	_ = s.onTracers(func(tr *tracer) error {
		defer order.left(tr.threads...)
		for b := ptrace.NewBackoff(); ; b.Wait() {
			held := false
			for _, t := range tr.threads {
				if t.state == running {
					t.interruptAgain()
					_ = t.catch()
				}
				if t.state == stopped && t.Process == nil && order.holds(t, b.Elapsed() > min(s.options.Limit, stragglerPatience)) {
					held = true
					continue
				}
				if t.state == stopped {
					s.rescue(t)
				}
				if t.state == stopped && t.Process == nil && !t.lost {
					_ = tr.detach(t)
				}
				if t.state != running {
					order.left(t)
				}
			}
			expected := held || slices.ContainsFunc(tr.threads, func(t *Thread) bool { return t.state == running && !t.spared() && worthWaiting(t.Tid) })
			if !expected || b.Elapsed() > stragglerLimit || b.Elapsed() > stragglerPatience && s.ctx.Err() != nil {
				return nil
			}
		}
	}, nil)
	_, _ = s.Release() // The stop's own error matters more.
}
