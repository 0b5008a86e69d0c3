package tracee

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// escortOptions follow new threads. They leave out PTRACE_O_EXITKILL, because only the
// tracer's end lets go of a sleeping thread without interrupting its call.
const escortOptions = unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_TRACECLONE

// A Gate hears of a 64-bit system call that a thread of the process with the host's id pid is
// about to make, and reports whether it may. Every thread's next call waits for the answer.
type Gate func(pid int, nr uint64, args [6]uint64) bool

// Escort starts the threads from [Thread.Clone], and returns once until is closed or ctx ends.
// Meanwhile each of their system calls has to pass the gate. A thread stands still until the
// group's release, which must follow, if its call does not pass, or it meets a signal for which it
// has no handler, or one that a sibling takes cuts its transfer short.
// The gate must refuse whatever makes a process or executes a program.
// After an error the release may interrupt calls. Precondition: the group is [Options.Direct].
func (g *Group) Escort(ctx context.Context, gate Gate, until <-chan struct{}) error {
	if err := g.Tidy(); err != nil {
		return err
	}
	return g.onTracers(func(tr *tracer) error {
		e := &escort{tracer: tr, gate: gate, charges: map[int]*charge{}, closes: map[descriptor]int{}}
		for _, t := range tr.threads {
			if err := unlessGone(e.start(t)); err != nil {
				return err
			}
		}
		if err := e.follow(ctx, func() bool { return isClosed(until) }); err != nil {
			return err
		}
		return e.end(ctx)
	}, nil)
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

type escort struct {
	*tracer
	gate    Gate // Nil once no thread is to go on.
	charges map[int]*charge
	// signalled says that a thread has met a signal without a handler. Only because it is traced is one that it ignores queued at all.
	signalled bool
	closes    map[descriptor]int // How often each has been closed or replaced.
}

// A charge is an escorted thread.
type charge struct {
	*Thread
	pid      int // Of its process. For a new thread it is 0 until that has made a call.
	where    whereabouts
	call     uint32           // The last that it has begun.
	recalled bool             // The escort's end has interrupted that.
	signal   unix.Signal      // The one that it stands still to take.
	undone   *unix.PtraceRegs // Its registers as it began a call that is being skipped.
	errand   errand           // Its last call, if that is a transfer.
	cutShort bool             // It stands still at the end of that, and has the rest to make.
	task     uint64           // The address of its task_struct, once that has been needed.
}

type whereabouts int

const (
	inProgram whereabouts = iota
	inCall
	atRest // Stopped, and not at the start of a call.
)

func (e *escort) start(t *Thread) error {
	switch {
	case t.state != stopped:
		return nil
	case !t.Process.made:
		return t.tracer.detach(t)
	case t.Regs.Rip == 0:
		return fmt.Errorf("pid %d has no program", t.NSTid)
	}
	c := &charge{Thread: t, pid: t.Process.Tgid, where: atRest}
	e.charges[t.Tid] = c
	if err := errors.Join(t.putBack(), t.ptrace(unix.PTRACE_SETOPTIONS, escortOptions)); err != nil || t.jobStop != 0 {
		return err
	}
	// The interrupt takes it through the kernel's code for signals, which restarts its call.
	t.state = running
	return errors.Join(t.ptrace(unix.PTRACE_INTERRUPT, 0), c.proceed(inProgram, 0))
}

func (c *charge) proceed(to whereabouts, sig unix.Signal) error {
	c.where = to
	return c.ptrace(unix.PTRACE_SYSCALL, uintptr(sig))
}

// follow handles events until done.
func (e *escort) follow(ctx context.Context, done func() bool) error {
	for b := newBackoff(); ctx.Err() == nil && !done(); {
		tid, event := waitAny()
		if tid == 0 {
			b.wait()
			continue
		}
		if e.charges[tid] == nil {
			e.charges[tid] = &charge{Thread: &Thread{Tid: tid, tracer: e.tracer}}
		}
		if err := unlessGone(e.handle(e.charges[tid], event)); err != nil {
			return err
		}
		b = newBackoff()
	}
	return context.Cause(ctx)
}

// end readies the threads for the tracer's end. That would interrupt a call whose start a thread
// has stopped at, so each must be at rest or inside a call, after which it stops.
func (e *escort) end(ctx context.Context) (err error) {
	e.gate = nil
	for _, c := range e.charges {
		// The next such signal could fail a wait, or shorten a transfer, when no tracer is left to hide that.
		c.recalled = c.where == inCall && e.signalled && (isBareWait(c.call) || c.inFilteredSleep() || e.waitsToMoveAll(c))
		if c.recalled || c.where == inProgram {
			_ = c.ptrace(unix.PTRACE_INTERRUPT, 0) // One that is gone reports that.
		}
	}
	err = e.follow(ctx, func() bool {
		for _, c := range e.charges {
			if c.where == inProgram || c.undone != nil || c.recalled && c.where == inCall {
				return false
			}
		}
		return true
	})
	for _, c := range e.charges {
		if c.signal != 0 && err == nil {
			_ = e.hideIgnored(c) // After an error the short count stands.
		} else if c.cutShort && err == nil {
			_ = e.carryOn(c) // Likewise.
		}
		if c.signal != 0 && err == nil { // The tracer's end would drop it.
			err = unlessGone(c.ptrace(unix.PTRACE_DETACH, uintptr(c.signal)))
		} else if e.signalled && c.where == atRest && c.Tid == c.pid && c.state == running {
			e.leaders = append(e.leaders, c.Thread)
		}
	}
	return err
}

// releaseLeaders lets go of those that an escort has left at rest. While one is traced, an
// ignored signal for its process can wake any thread that has gone on.
func (tr *tracer) releaseLeaders() {
	for _, t := range tr.leaders {
		_ = t.ptrace(unix.PTRACE_DETACH, 0) // It may have been killed.
	}
}

// hideIgnored drops the signal of a thread that stands still for one which it ignores, and has it finish the
// transfer which that has cut short. Only because the thread is traced has the signal reached it at all.
func (e *escort) hideIgnored(c *charge) error {
	const byDefault = 1<<(unix.SIGCHLD-1) | 1<<(unix.SIGURG-1) | 1<<(unix.SIGWINCH-1) | 1<<(unix.SIGCONT-1)
	status, err := ReadStatus(c.Tid)
	if err != nil || (status.Ignored|byDefault)&^status.Caught&(1<<(c.signal-1)) == 0 {
		return err
	}
	c.signal = 0
	return e.carryOn(c)
}

// carryOn has a thread that is at rest finish the transfer, if any, that it is leaving.
func (e *escort) carryOn(c *charge) error {
	t := &Thread{Tid: c.Tid, tracer: e.tracer, state: stopped}
	if err := t.getRegs(&t.Regs); err != nil || !t.leavingTransfer() {
		return err
	}
	if !e.keepsItsFile(c) { // The count stands, also if a stop comes before the thread has run.
		t.Regs.Orig_rax = noSyscall
		return t.setRegs(&t.Regs)
	}
	return e.group.alone(t, func() error { return nil })
}

// handle lets a thread go on from an event, or leaves it at rest.
func (e *escort) handle(c *charge, event event) error {
	from, sig := c.where, event.signal()
	switch c.where = atRest; {
	case event.isExit():
		delete(e.charges, c.Tid)
		return nil
	case from == atRest: // The stop from before the escort.
		return nil
	case c.undone != nil:
		regs := *c.undone
		regs.Rax, c.undone = restartAlways, nil
		regs = rewound(regs)
		return c.setRegs(&regs)
	case event.isSyscall() && from == inProgram:
		return e.admit(c)
	case event.isSyscall() && e.wokenInVain(c):
		c.cutShort, e.signalled = true, true
		return nil
	case event.isSyscall() && waits[c.call].failsOnStop: // A sibling may have taken the signal that has woken it.
		if undone, err := c.undoFailure(); err != nil {
			return err
		} else if undone && e.gate != nil { // The interrupt takes it through the kernel's code for signals, which restarts its call.
			return errors.Join(c.ptrace(unix.PTRACE_INTERRUPT, 0), c.proceed(inProgram, 0))
		}
	case event.isSyscall() && slices.Contains(blockCalls[1:], c.call):
		if err := c.avoidRestartCall(); err != nil {
			return err
		}
	case event.isClone() && e.gate != nil:
		return c.proceed(inCall, 0)
	case event.isTrap() && unix.Signal(event.status&0xff) != unix.SIGTRAP: // A job control stop.
		return nil
	case sig != 0:
		status, err := ReadStatus(c.Tid)
		if c.signal = sig; err != nil {
			return err
		}
		if status.Caught&(1<<(sig-1)) == 0 {
			// It would end or stop the process, or else is ignored and only reported to a tracer.
			e.signalled = true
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
func (c *charge) undoFailure() (bool, error) {
	if err := c.getRegs(&c.Regs); err != nil || !undoInterruption(&c.Regs) {
		return false, err
	}
	return true, c.setRegs(&c.Regs)
}

// inFilteredSleep reports whether the thread has filters of its own, and its last call may go on through restart_syscall.
func (c *charge) inFilteredSleep() bool {
	if !slices.Contains(blockCalls[1:], c.call) {
		return false
	}
	c.Status, _ = ReadStatus(c.Tid) // One that has gone has no filters.
	return c.filtered()
}

// avoidRestartCall has such a call start again if it was interrupted, and the filters object to that.
func (c *charge) avoidRestartCall() error {
	if err := c.getRegs(&c.Regs); err != nil || c.Regs.Rax != restartBlock || !c.inFilteredSleep() || c.mayRestart() {
		return err
	}
	c.Regs.Rax = restartNoHand
	return c.setRegs(&c.Regs)
}

// isBareWait reports whether any wake fails the call, and a restart loses nothing but the time that it has waited.
func isBareWait(nr uint32) bool {
	switch nr {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2, unix.SYS_RT_SIGTIMEDWAIT, unix.SYS_SEMOP, unix.SYS_SEMTIMEDOP:
		return true
	}
	return false
}

// admit lets a thread make the call at whose start it has stopped, or else sets it back to before that.
func (e *escort) admit(c *charge) error {
	var info [88]byte // struct ptrace_syscall_info
	if err := c.ptraceBuffer(unix.PTRACE_GET_SYSCALL_INFO, uintptr(len(info)), info[:]); err != nil {
		return err
	}
	if c.pid == 0 {
		status, err := ReadStatus(c.Tid)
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
	c.undone, regs.Orig_rax = new(regs), noSyscall
	// No filter may judge the call that stands for none.
	return errors.Join(c.ptrace(unix.PTRACE_SETOPTIONS, baseOptions), c.setRegs(&regs), c.proceed(inCall, 0))
}
