package tracee

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// seize interrupts those of tids that are alive and not yet held, and then chases the
// threads of the processes in pids. With descend, it takes new children along.
func (s *stopper) seize(tids, pids []pidns.HostPID, descend bool) error {
	s.round++
	waves := byWave(tids, func(tid pidns.HostPID) int { return waveAt(s.depths[tid], s.roster.rank(tid)) })
	for _, wave := range slices.Backward(waves) {
		if err := s.spread(wave, func(tr *tracer, tids []pidns.HostPID) error {
			_, err := s.seizeSome(tr, tids, descend)
			return err
		}); err != nil {
			return err
		}
	}
	return s.spread(pids, func(tr *tracer, pids []pidns.HostPID) (err error) {
		for i := 0; err == nil && i < len(pids); i++ {
			err = s.chase(tr, pids[i])
		}
		return err
	})
}

// spread shares out ids among the tracers, which call f for a few at a time.
func (s *stopper) spread(list []pidns.HostPID, f func(*tracer, []pidns.HostPID) error) error {
	const few = 16
	shares := map[*tracer][]pidns.HostPID{}
	for _, id := range list {
		tr := s.tracers[s.next%len(s.tracers)]
		shares[tr], s.next = append(shares[tr], id), s.next+1
	}
	var done atomic.Int64
	seen := int64(-1)
	return onEach(slices.Collect(maps.Keys(shares)), func(tr *tracer) error {
		for some := range slices.Chunk(shares[tr], few) {
			if err := f(tr, some); err != nil {
				return err
			}
			done.Add(1)
		}
		return nil
	}, func() {
		if now := done.Load(); now != seen {
			seen = now
			return
		}
		var spare ptrace.Port = ptrace.Direct{}
		if !s.options.Direct {
			relays, err := ptrace.Dial(ptraceServer, 1, 0, ptrace.Tree{})
			if err != nil {
				return
			}
			defer relays[0].Retire(true)
			spare = relays[0]
		}
		// Seizing waits for an exec, which waits for its killed siblings to be reaped.
		s.threadsMu.Lock()
		tids := ids(slices.Concat(s.inState(running), s.inState(stopped), s.inState(vforking)))
		s.threadsMu.Unlock()
		for _, tid := range tids {
			_, _ = ptrace.Peek(spare, tid) // The thread's next poll finds it gone.
		}
	})
}

// seizeSome has tr attach to threads and interrupt them, and reports whether any was new.
func (s *stopper) seizeSome(tr *tracer, tids []pidns.HostPID, descend bool) (bool, error) {
	threads := s.claim(tr, tids)
	if len(threads) == 0 {
		return false, nil
	}
	// On a busy host, an id that was listed a moment ago may be a stranger's by now.
	// Seizing pins it, and does not disturb the thread.
	threads = slices.DeleteFunc(threads, func(t *Thread) bool { return !s.stillSeen(t.Tid) && s.homeOf(t.Tid) != s.namespace })
	for i := 0; descend && i < len(threads); i++ {
		children, _ := hostproc.Children(threads[i].Tid) // A thread that has gone has none.
		children = slices.DeleteFunc(children, func(child pidns.HostPID) bool { _, listed := s.depths[child]; return listed })
		if _, err := s.seizeSome(tr, children, true); err != nil {
			return true, err
		}
	}
	// They count as running already, because one seize may wait until an earlier thread is reaped: see spread.
	s.setState(running, threads...)
	answers, _ := tr.askEach(threads, func(list []ptrace.Operation, t *Thread) []ptrace.Operation {
		return append(list, t.order(unix.PTRACE_SEIZE, 0))
	})
	var interrupts []ptrace.Operation
	var err error
	for i, t := range threads {
		if refusal := ptrace.Outcome(answers[i]); refusal != nil {
			s.setState(ended, t)
			err = cmp.Or(err, s.explainRefusal(t.Tid, refusal))
		} else if s.isStranger(t.Tid) {
			s.setState(ended, t)
			tr.threads = append(tr.threads, &Thread{Tid: t.Tid, tracer: tr, state: undead}) // The tracer's end frees it.
			err = cmp.Or(err, fmt.Errorf("a thread's id was reused: %w", obstacle.Busy))
		} else if tr.threads = append(tr.threads, t); !t.spared() {
			interrupts = append(interrupts, t.order(unix.PTRACE_INTERRUPT, 0))
		}
	}
	_ = tr.ask(interrupts...) // The poll notices one that is gone.
	return true, err
}

// claim returns a thread for each of tids that is not held, and has not been tried in this round.
func (s *stopper) claim(tr *tracer, tids []pidns.HostPID) (threads []*Thread) {
	s.threadsMu.Lock()
	defer s.threadsMu.Unlock()
	for _, tid := range tids {
		if t := s.threads[tid]; t == nil || t.state == ended && t.round != s.round {
			s.threads[tid] = &Thread{Tid: tid, tracer: tr, state: ended, round: s.round}
			threads = append(threads, s.threads[tid])
		}
	}
	return threads
}

func (s *stopper) setState(state threadState, threads ...*Thread) {
	s.threadsMu.Lock()
	defer s.threadsMu.Unlock()
	for _, t := range threads {
		t.state = state
	}
}

// chase seizes a process's threads, the newest first, for a moment or until no more appear.
// A thread that starts another and exits lives for less time than a survey takes.
func (s *stopper) chase(tr *tracer, pid pidns.HostPID) error {
	for b, again := ptrace.NewBackoff(), true; again && b.Elapsed() < roundTime; {
		again = false
		for _, tid := range slices.Backward(hostproc.ListThreads(pid)) {
			fresh, err := s.seizeSome(tr, []pidns.HostPID{tid}, false)
			if err != nil {
				return err
			}
			again = again || fresh
		}
	}
	return nil
}

// hunt slows the tree, and seizes the threads of the given processes and of all that are not held,
// until no more appear. Each of a chain of forks and exits may otherwise be gone before it is seized.
func (s *stopper) hunt(given []pidns.HostPID) error {
	defer s.options.Slow()()
	for quiet := 0; quiet < 2 && time.Since(s.Began) < s.options.Limit; {
		pids, err := s.options.Census()
		if err != nil {
			return err
		}
		var tids []pidns.HostPID
		for _, pid := range slices.Concat(given, pids) {
			if t := s.threads[pid]; t == nil || t.state != stopped && t.state != asleep || slices.Contains(given, pid) {
				tids = append(tids, hostproc.ListThreads(pid)...)
			}
		}
		known := len(s.threads)
		if err := s.spread(tids, func(tr *tracer, tids []pidns.HostPID) error {
			_, err := s.seizeSome(tr, tids, false)
			return err
		}); err != nil {
			return err
		}
		if quiet++; len(s.threads) > known {
			quiet = 0
		}
	}
	return nil
}

// stillSeen reports whether the kernel's memory shows that the thread is in the tree's namespace.
func (s *stopper) stillSeen(tid pidns.HostPID) bool {
	address := s.roster.address(tid)
	return address != 0 && namespaceOf(tid, address) == s.roster.namespace(s.root)
}

// isStranger reports whether the thread is alive and outside the tree's namespace.
func (s *stopper) isStranger(tid pidns.HostPID) bool {
	if s.stillSeen(tid) {
		return false
	}
	now := s.homeOf(tid)
	return now != s.namespace && now != ""
}

// explainRefusal says why a thread could not be seized, or nothing if it has exited.
func (s *stopper) explainRefusal(tid pidns.HostPID, refusal error) error {
	status, err := hostproc.ReadStatus(tid)
	switch {
	case status.State == 'Z' && status.TracerPid != 0 && (status.Threads == 1 || status.Tgid != tid) && s.homeOf(status.TracerPid) == s.namespace && !s.killedUnderDebugger(status.Tgid) && !endedUnderParent(status):
		return fmt.Errorf("the debugger of pid %d has yet to hear of its end: %w", status.NSTid, obstacle.Busy)
	case err != nil || errors.Is(refusal, hostproc.ErrGone) || status.State == 'Z' || status.State == 'X' || s.homeOf(tid) != s.namespace:
		return nil
	case status.TracerPid == 0:
		// An exec by another thread may just have taken over the id.
		return fmt.Errorf("trace pid %d: %w: %w", status.NSTid, refusal, obstacle.Busy)
	}
	// A tracer outside the tree is an earlier one of ours on its way out, or an operator's.
	if s.homeOf(status.TracerPid) != s.namespace {
		return fmt.Errorf("pid %d is traced from the host, by pid %d there: %w", status.NSTid, status.TracerPid, obstacle.Busy)
	}
	s.threadsMu.Lock()
	defer s.threadsMu.Unlock()
	s.debugged[tid] = true
	return nil
}

// gather waits a round for the tracer's interrupted threads to stop.
func (tr *tracer) gather() error {
	var late []*Thread
	for _, t := range tr.threads {
		if t.state == running {
			if t.waited && (t.nudged == nil || t.nudged.until.IsZero()) { // An exec or a signal's delivery may have used up the interrupt.
				t.interruptAgain()
			}
			t.waited = true
			late = append(late, t)
		}
	}
	for b := ptrace.NewBackoff(); len(late) > 0; b.Wait() {
		last := b.Elapsed() > roundTime
		if err := tr.catch(late); err != nil {
			return err
		}
		if late = slices.DeleteFunc(late, func(t *Thread) bool { return t.state != running }); last {
			break
		}
	}
	return nil
}

// catch looks once at interrupted threads, and takes those that have stopped.
func (tr *tracer) catch(threads []*Thread) error {
	answers, _ := tr.askEach(threads, func(list []ptrace.Operation, t *Thread) []ptrace.Operation { // One that runs refuses the second.
		return append(list, ptrace.Waiting(t.Tid, unix.WNOWAIT), t.operation(unix.PTRACE_GETREGS, 0, make([]byte, amd64.RegsSize)))
	})
	var taken []*Thread
	var events []ptrace.Event
	var restarts []ptrace.Operation
	var failure error
	for i, t := range threads {
		e, err := t.sighted(answers[i][0], answers[i][1])
		if failure = cmp.Or(failure, err); !e.IsStop() {
			continue
		}
		taken, events = append(taken, t), append(events, e)
		if t.jobStop == 0 && restart.UndoInterruption(&t.Regs) || undoRefusal(&t.Regs) {
			restarts = append(restarts, t.operation(unix.PTRACE_SETREGS, 0, amd64.RegsBytes(&t.Regs)))
		}
	}
	_ = tr.ask(restarts...) // It fails for one that was killed just now, as every later request will.
	for i, t := range taken {
		failure = cmp.Or(failure, t.caught(events[i]))
	}
	return failure
}

func (t *Thread) catch() error { return t.tracer.catch([]*Thread{t}) }

// sighted returns the stop that the answers show the thread to be in, if any, and takes its registers.
func (t *Thread) sighted(wait, regs ptrace.Operation) (ptrace.Event, error) {
	e, err := t.polled(wait)
	if err != nil || !e.IsStop() {
		if err == nil {
			err = t.endNudge()
		}
		return ptrace.Event{}, unlessGone(err)
	}
	if regs.Err != nil || e != ptrace.EventIn(wait.Buf) {
		return ptrace.Event{}, nil // It was killed just now, and the next poll reaps it.
	}
	copy(amd64.RegsBytes(&t.Regs), regs.Buf)
	return e, nil
}

// caught counts the thread as stopped, unless it must run on for a moment.
func (t *Thread) caught(e ptrace.Event) error {
	sig := e.Signal()
	if t.doomed = dumpsCore(t.Tid, sig); sig != 0 {
		// Let it take the signal. It stops again before the handler's first instruction.
		return unlessGone(errors.Join(t.ptrace(unix.PTRACE_INTERRUPT, 0), t.ptrace(unix.PTRACE_CONT, uintptr(sig))))
	}
	if t.nudge() {
		return nil
	}
	t.state, t.caughtAt, t.JobStop = stopped, t.Regs.Rip, t.jobStop
	return nil
}

// unblock removes what the stop itself has put in the way of the late threads.
func (s *stopper) unblock(late []*Thread) error {
	var borrowers []*Thread
	var overdue []pidns.HostPID
	patient := time.Since(s.Began) < vforkPatience
	for _, t := range late {
		status, err := hostproc.ReadStatus(t.Tid)
		switch {
		case err != nil:
		case status.State == 't' && status.TracerPid != t.tracer.holder:
			return replaced(status)
		case status.State == 'Z' && status.Threads > 1 && status.Tgid == t.Tid:
			t.state = undead
		case status.State == 'D':
			// The parent of a vfork waits until its child executes or exits. The
			// child is found again once the parent has stopped, unless it waits too.
			children, _ := hostproc.Children(t.Tid)
			for _, pid := range children {
				if nr, _, _ := hostproc.SleepingCall(pid); nr == unix.SYS_PTRACE { // That waits for the end of the pause.
					return fmt.Errorf("pid %d is starting a child to trace: %w", status.NSTid, obstacle.Busy)
				}
				switch child := s.threads[pid]; {
				case hostproc.Compare(hostproc.AddressSpace, t.Tid, pid) != 0 || s.depths == nil || t.state != running:
				case child == nil || child.state == ended:
					if !patient && !t.unheld {
						overdue = append(overdue, pid)
					}
				case child.state != stopped:
				case patient && !child.Waiting() && child.jobStop == 0:
					borrowers = append(borrowers, child)
				case t.Tid == s.root || !t.holdVforking(child):
					borrowers, t.unheld = append(borrowers, child), true
				}
			}
		}
	}
	if len(overdue) > 0 {
		if err := s.seize(overdue, nil, false); err != nil {
			return err
		}
	}
	return s.onTracers(func(tr *tracer) error {
		tr.reap() // An exec waits for its killed siblings.
		for _, t := range borrowers {
			if t.tracer != tr || t.state != stopped || t.Debug != nil {
				continue
			}
			if s.rescue(t); t.lost {
				return fmt.Errorf("a call in the child of a vfork has not returned: %w", obstacle.Busy)
			} else if err := tr.detach(t); err != nil {
				return err
			}
		}
		return nil
	}, nil)
}
