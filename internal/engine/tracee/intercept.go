package tracee

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// haltPatience is how long the threads wait at the end for one that no signal concerns.
const haltPatience = 10 * time.Millisecond

// interceptOptions follow new threads. They leave out PTRACE_O_EXITKILL, because only the
// tracer's end lets go of a thread that does not stop.
const interceptOptions = unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_TRACECLONE

// A Gate hears of a 64-bit system call that a thread of the process with the host's id pid is
// about to make, and reports whether it may. Every thread's next call waits for the answer.
type Gate func(pid pidns.HostPID, nr uint64, args [6]uint64) bool

// A Load is what an interception waits for.
type Load interface {
	// Done is closed once it is over, and Err then says whether it has failed.
	Done() <-chan struct{}
	Err() error
}

// Intercept starts the threads from [Thread.Clone], and returns once the load is over or ctx ends.
// Meanwhile each of their system calls has to pass the gate. A thread stands still from then on if its call
// does not pass, or it meets a signal for which it has no handler, or one that a sibling takes cuts its transfer short.
// The gate must refuse whatever makes a process or executes a program.
//
// In the end it stops them as [Stop] would, and the group's release must follow.
// After an error that may interrupt calls. ctx replaces the group's context. Precondition: the group is [Options.Direct].
func (g *Group) Intercept(ctx context.Context, gate Gate, load Load) error {
	g.ctx = ctx // That of the stop has ended with the restore.
	if err := g.Tidy(); err != nil {
		return err
	}
	interceptors := make([]*interceptor, len(g.tracers))
	err := g.onTracers(func(tr *tracer) error {
		e := newInterceptor(tr, gate)
		interceptors[tr.index] = e
		for _, t := range tr.threads {
			if err := unlessGone(e.start(t)); err != nil {
				return err
			}
		}
		return e.follow(ctx, func() bool { return chans.IsClosed(load.Done()) })
	}, nil)
	if err != nil {
		return err
	} else if err := load.Err(); err != nil { // A thread that waits for a page might never stop.
		return err
	}
	s := &stopper{Group: g, roster: g.options.Roster}
	var tids []pidns.HostPID
	_, tids, s.depths = s.roster.walk(g.root)
	s.roster.describeSleeps(g.options.ClockOffset)
	if _, err := s.observe(tids); err != nil { // Nothing is to be seized, so no exec is waited for.
		return err
	}
	return g.onTracers(func(tr *tracer) error {
		err := interceptors[tr.index].halt(ctx)
		if err == nil {
			interceptors[tr.index].handOver(s.depths)
		}
		return err
	}, nil)
}

type interceptor struct {
	*tracer
	gate   Gate // Nil once no thread is to go on.
	byTid  map[pidns.HostPID]*intercepted
	closes map[descriptor]int       // How often each has been closed or replaced.
	loops  map[pidns.HostPID]uint64 // The address of each process's parking code, once that has been needed.
}

func newInterceptor(tr *tracer, gate Gate) *interceptor {
	return &interceptor{tracer: tr, gate: gate, byTid: map[pidns.HostPID]*intercepted{}, closes: map[descriptor]int{}, loops: map[pidns.HostPID]uint64{}}
}

// An intercepted is an intercepted thread.
type intercepted struct {
	*Thread
	pid    pidns.HostPID // Of its process. For a new thread it is 0 until that has made a call.
	where  whereabouts
	call   uint32           // The last that it has begun.
	signal unix.Signal      // The one that it stands still to take.
	undone *unix.PtraceRegs // Its registers as it began a call that is being skipped.
	errand errand           // Its last call, if that is a transfer.
	task   uint64           // The address of its task_struct, once that has been needed.
}

type whereabouts int

const (
	inProgram whereabouts = iota
	inCall
	atRest // Stopped, and not at the start of a call.
)

func (e *interceptor) start(t *Thread) error {
	switch {
	case t.state != stopped:
		return nil
	case !t.Process.made:
		return t.tracer.detach(t)
	case t.Regs.Rip == 0:
		return fmt.Errorf("pid %d has no program", t.NSTid)
	}
	c := &intercepted{Thread: t, pid: t.Process.Tgid, where: atRest}
	e.byTid[t.Tid] = c
	if err := errors.Join(t.putBack(), t.ptrace(unix.PTRACE_SETOPTIONS, interceptOptions)); err != nil || t.jobStop != 0 {
		return err
	}
	// The interrupt takes it through the kernel's code for signals, which restarts its call.
	t.state = running
	return errors.Join(t.ptrace(unix.PTRACE_INTERRUPT, 0), c.proceed(inProgram, 0))
}

func (c *intercepted) proceed(to whereabouts, sig unix.Signal) error {
	c.where = to
	return c.ptrace(unix.PTRACE_SYSCALL, uintptr(sig))
}

// follow handles events until done, or ctx ends. Either way it completes the skips that it has begun:
// a thread that was let go in the middle of one would never make its call.
func (e *interceptor) follow(ctx context.Context, done func() bool) error {
	if err := e.handleUntil(func() bool { return ctx.Err() != nil || done() }); err != nil {
		return err
	}
	began := time.Now()
	err := e.handleUntil(func() bool { return !e.skipping() || time.Since(began) > stragglerLimit })
	return cmp.Or(err, context.Cause(ctx))
}

// skipping reports whether some thread has yet to be set back to before a call that was refused.
func (e *interceptor) skipping() bool {
	for _, c := range e.byTid {
		if c.undone != nil {
			return true
		}
	}
	return false
}

func (e *interceptor) handleUntil(done func() bool) error {
	for b := ptrace.NewBackoff(); !done(); {
		tid, event := ptrace.WaitAny()
		if tid == 0 {
			b.Wait()
			continue
		}
		if e.byTid[tid] == nil {
			e.byTid[tid] = &intercepted{Thread: &Thread{Tid: tid, tracer: e.tracer}}
		}
		if err := unlessGone(e.handle(e.byTid[tid], event)); err != nil {
			return err
		}
		b = ptrace.NewBackoff()
	}
	return nil
}

// halt brings the threads to rest. One that was still asleep and traced as its tracer ended could be woken by
// an ignored signal, with nobody left to hide that. It passes over those in long calls that no signal ends or is addressed to.
func (e *interceptor) halt(ctx context.Context) error {
	e.gate = nil
	for _, c := range e.byTid {
		if c.signal != 0 {
			_ = c.takeSignal() // One that is gone reports that.
		} else if c.where != atRest {
			_ = c.ptrace(unix.PTRACE_INTERRUPT, 0) // Likewise.
		}
	}
	began := time.Now()
	return e.follow(ctx, func() bool {
		for tid, c := range e.byTid {
			if c.where == inProgram || c.undone != nil ||
				c.where == inCall && (time.Since(began) < haltPatience || e.group.options.Roster.addressed(tid) || worthWaiting(tid)) {
				return false
			}
		}
		return true
	})
}

// takeSignal lets the thread take the one that it stands still for. It stops again before a handler's first instruction.
func (c *intercepted) takeSignal() error {
	sig := c.signal
	c.signal = 0
	return errors.Join(c.ptrace(unix.PTRACE_INTERRUPT, 0), c.proceed(inProgram, sig))
}

// handOver makes the threads that have run and are at rest members of the group, and hides the stop from their calls.
func (e *interceptor) handOver(depths map[pidns.HostPID]int) {
	g, members := e.group, map[pidns.HostPID][]*Thread{}
	var all []*Thread
	for tid, c := range e.byTid {
		t := &Thread{Tid: tid, tracer: e.tracer, state: stopped, jobStop: c.jobStop, depth: depths[tid]}
		var err error
		if t.Status, err = hostproc.ReadStatus(tid); err != nil || c.where != atRest || c.state == stopped || t.getRegs(&t.Regs) != nil {
			continue
		}
		t.NSTid, t.switches = t.Status.NSTid, t.Status.VoluntarySwitches
		t.Children, _ = hostproc.Children(tid) // One that has gone has none.
		if nr := restart.CallNumber(&t.Regs); nr == c.call && !e.keepsItsFile(c) {
			t.endCall()
			_ = t.setRegs(&t.Regs) // It may have been killed.
		}
		all = append(all, t)
		if pid := t.Status.Tgid; tid == pid {
			members[pid] = slices.Insert(members[pid], 0, t)
		} else {
			members[pid] = append(members[pid], t)
		}
	}
	g.lonely.Lock() // Nothing is known of who shares memory.
	defer g.lonely.Unlock()
	for pid, threads := range members {
		g.Procs = append(g.Procs, newProcess(g, pid, threads, newSpace(threads[0].Tid)))
	}
	e.threads = append(e.threads, all...)
	_ = e.settle(all, g.naps) // The release tries again for each that is left.
}

// handle lets a thread go on from an event, or leaves it at rest.
func (e *interceptor) handle(c *intercepted, event ptrace.Event) error {
	from, sig := c.where, event.Signal()
	switch c.where = atRest; {
	case event.IsExit():
		delete(e.byTid, c.Tid)
		return nil
	case from == atRest: // The stop from before the interception.
		return nil
	case c.undone != nil:
		regs := *c.undone
		regs.Rax, c.undone = amd64.RestartAlways, nil
		regs = amd64.Rewound(regs)
		return c.setRegs(&regs)
	case event.IsSyscall() && from == inProgram:
		return e.admit(c)
	case event.IsSyscall() && e.gate == nil:
		_, err := c.undoFailure()
		return err
	case event.IsSyscall() && e.wokenInVain(c):
		return nil
	case event.IsSyscall() && restart.FailsOnStop(c.call): // A sibling may have taken the signal that has woken it.
		if undone, err := c.undoFailure(); err != nil {
			return err
		} else if undone { // The interrupt takes it through the kernel's code for signals, which restarts its call.
			return errors.Join(c.ptrace(unix.PTRACE_INTERRUPT, 0), c.proceed(inProgram, 0))
		}
	case event.IsSyscall() && restart.UsesRestartBlock(c.call):
		if err := c.avoidRestartCall(); err != nil {
			return err
		}
	case event.IsClone() && e.gate != nil:
		return c.proceed(inCall, 0)
	case event.IsTrap() && unix.Signal(event.Status&0xff) != unix.SIGTRAP: // A job control stop.
		c.jobStop = unix.Signal(event.Status & 0xff)
		return nil
	case sig != 0 && e.gate == nil:
		c.signal = sig
		return c.takeSignal()
	case sig != 0:
		status, err := hostproc.ReadStatus(c.Tid)
		if c.signal = sig; err != nil {
			return err
		}
		if status.Caught&(1<<(sig-1)) == 0 {
			// It would end or stop the process, or else is ignored and only reported to a tracer.
			_, err := c.undoFailure()
			return err
		}
	}
	if e.gate == nil {
		return nil
	}
	c.signal = 0
	return c.proceed(inProgram, sig)
}

// undoFailure has a call that has just failed with EINTR restart unless a handler runs, and reports whether it had.
func (c *intercepted) undoFailure() (bool, error) {
	if err := c.getRegs(&c.Regs); err != nil || !restart.UndoInterruption(&c.Regs) {
		return false, err
	}
	return true, c.setRegs(&c.Regs)
}

// inFilteredSleep reports whether the thread has filters of its own, and its last call may go on through restart_syscall.
func (c *intercepted) inFilteredSleep() bool {
	if !restart.UsesRestartBlock(c.call) {
		return false
	}
	c.Status, _ = hostproc.ReadStatus(c.Tid) // One that has gone has no filters.
	return c.filtered()
}

// avoidRestartCall has such a call start again if it was interrupted, and the filters object to that.
func (c *intercepted) avoidRestartCall() error {
	if err := c.getRegs(&c.Regs); err != nil || c.Regs.Rax != amd64.RestartBlock || !c.inFilteredSleep() || c.interrupted().MayRestart() {
		return err
	}
	c.Regs.Rax = amd64.RestartNoHand
	return c.setRegs(&c.Regs)
}

// admit lets a thread make the call at whose start it has stopped, or else sets it back to before that.
func (e *interceptor) admit(c *intercepted) error {
	var info [88]byte // struct ptrace_syscall_info
	if err := c.ptraceBuffer(unix.PTRACE_GET_SYSCALL_INFO, uintptr(len(info)), info[:]); err != nil {
		return err
	}
	if c.pid == 0 {
		status, err := hostproc.ReadStatus(c.Tid)
		if c.pid = status.Tgid; err != nil {
			return err
		}
	}
	c.call = le.Uint32(info[24:])
	var args [6]uint64
	for i := range args {
		args[i] = le.Uint64(info[32+8*i:])
	}
	if e.gate != nil && le.Uint32(info[4:]) == unix.AUDIT_ARCH_X86_64 && e.gate(c.pid, le.Uint64(info[24:]), args) {
		e.noteCall(c, args)
		return c.proceed(inCall, 0)
	}
	var regs unix.PtraceRegs
	if err := c.getRegs(&regs); err != nil {
		return err
	}
	c.undone, regs.Orig_rax = new(regs), amd64.NoSyscall
	// Should the tracer die within the skip, the thread must not return to its program with ENOSYS. Its tree is lost by then.
	regs.Rip = cmp.Or(e.loopOf(c), regs.Rip)
	// No filter may judge the call that stands for none.
	return errors.Join(c.ptrace(unix.PTRACE_SETOPTIONS, baseOptions), c.setRegs(&regs), c.proceed(inCall, 0))
}

// loopOf returns the address of the parking code in a thread's process, or 0 if that has no room for it or is ending.
func (e *interceptor) loopOf(c *intercepted) uint64 {
	if e.loops[c.pid] == 0 {
		p := newProcess(e.group, c.pid, []*Thread{{Tid: c.Tid, tracer: e.tracer, state: stopped}}, newSpace(c.Tid))
		defer p.close()
		if loop, err := p.writeParking(); err == nil {
			e.loops[c.pid] = loop
		}
	}
	return e.loops[c.pid]
}
