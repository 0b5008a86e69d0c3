package tracee

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
	"github.com/stet-run/stet/internal/engine/tracee/seccomp"
)

// A thread has one tracer, so a stop borrows the threads that a program of the tree is tracing.
// It has the stopped debugger park each in a loop and detach, and seizes it from there. Before the
// release the debugger attaches again and leads it to the stop in which it was: see loan.go.
// A restore ends in the same way. See journal/threads-that-cannot-stop.md.

// Debugging is how a program traces a thread.
type Debugging struct {
	// Debugger is the tracing thread, by the id that the actor sees.
	Debugger pidns.ActorPID
	Seized   bool   `cbor:",omitempty"`
	Options  uint64 `cbor:",omitempty"`
	// Stop is where the thread is, and Info the signal that it is about to take there, or the event that the stop stands in for.
	Stop DebugStop
	Info []byte `cbor:",omitempty"`
	// Emulated says that the call at whose entry it is will not be made.
	Emulated bool `cbor:",omitempty"`
	// Reported says that the debugger has waited for that stop.
	Reported bool `cbor:",omitempty"`
	// Resume is the request under which the thread was running or listening, or 0 if the stop is the debugger's own.
	Resume int `cbor:",omitempty"`
	// Stranger says that the debugger could not attach to it as they are.
	Stranger bool `cbor:",omitempty"`
	// StopWaits says that a SIGSTOP waits for the thread, as gdb's does if the thread meets a breakpoint first.
	StopWaits bool `cbor:",omitempty"`
	// Continued says that the debugger has led it out of a job control stop, which lasts until a SIGCONT all the same.
	Continued bool `cbor:",omitempty"`
	// Watchpoints are the debug registers, if any has been set.
	Watchpoints map[int]uint64 `cbor:",omitempty"`
}

// listens reports whether job control has stopped the thread, and its debugger waits for that to end.
func (d *Debugging) listens() bool { return d.Resume == unix.PTRACE_LISTEN }

// MidCall reports whether the thread's stop stands in for an event's.
func (d *Debugging) MidCall() bool { return d.Stop == AtEntry && d.Info != nil }

// A DebugStop is a kind of ptrace stop. The values are part of the stored format.
type DebugStop int

// The stops that can be made again. See debugged_event.go for those in the middle of a call.
const (
	AtTrap DebugStop = iota // As after PTRACE_INTERRUPT.
	AtEntry
	AtExit
	AtSignal
	AtFilter  // A seccomp filter has asked for the debugger. Only format 4 has it.
	AtJobStop // It has taken its part in a job control stop, and its debugger does not listen.
)

// ErrDebugged is the error of [StopThread] for a thread that stops only with its debugger.
var ErrDebugged = fmt.Errorf("a debugger is tracing it: %w", obstacle.Busy)

// borrowDebugged takes over the threads that seizing has found traced. All others are stopped.
func (s *stopper) borrowDebugged() error {
	var lent, vforking []*loan
	for tid := range s.debugged {
		status, err := hostproc.ReadStatus(tid)
		if err != nil || status.TracerPid == 0 {
			continue
		}
		debugger := s.threads[status.TracerPid]
		switch {
		case s.depths == nil:
			return ErrDebugged
		case debugger != nil && debugger.Debug != nil || s.debugged[status.TracerPid]:
			return Unsupported("pid %d, whose debugger is itself traced", status.NSTid)
		case debugger == nil || debugger.state != stopped:
			continue // A later round finds both.
		}
		l := &loan{Thread: &Thread{Tid: tid, NSTid: status.NSTid, Status: status, tracer: debugger.tracer, state: ended}, debugger: debugger}
		if l.hold, err = s.findHold(status, tid, debugger); err != nil {
			return l.explain(err)
		} else if l.hold.vforked != 0 {
			vforking = append(vforking, l)
		} else {
			lent = append(lent, l)
		}
	}
	clear(s.debugged)
	for _, l := range append(lent, vforking...) { // The child of a vfork must have stopped first.
		if err := s.alone(l.debugger, func() error { return s.borrow(l) }); err != nil {
			return l.explain(err)
		}
	}
	return nil
}

func (l *loan) explain(err error) error {
	return fmt.Errorf("pid %d, which a debugger is tracing: %w", l.NSTid, err)
}

// borrow stops a thread through its debugger, and makes it one of the group's.
func (s *stopper) borrow(l *loan) error {
	t := l.Thread
	t.Debug = &Debugging{Debugger: l.debugger.NSTid}
	p := newProcess(s.Group, t.Status.Tgid, []*Thread{t}, newSpace(t.Tid))
	defer func() { p.close(); t.Process = nil }()
	if err := kernel.Load(); err != nil {
		return Unsupported("it on this kernel (%v)", err)
	}
	if err := l.checkReturnable(); err != nil { // Before the debugger could notice anything.
		return err
	}
	if l.hold.vforked != 0 {
		return s.keepVforking(l, s.threads[l.hold.vforked])
	}
	stray, err := l.halt()
	if err == nil {
		stray, err = l.inspect(stray)
	}
	if err == nil { // Only now is it sure not to be in the middle of an exec.
		err = errors.Join(l.pokeParking(), t.abortRseq())
	}
	if err == nil { // It may have changed its user on the way.
		err = l.checkReturnable()
	}
	var parked unix.PtraceRegs
	if err == nil {
		parked, err = l.wayToLoop()
	}
	if err == nil {
		err = s.stakeRoot(true)
	}
	if err != nil {
		return err
	}
	s.owe(l)
	if status, err := hostproc.ReadStatus(t.Tid); err == nil { // The loan switches the thread many times more.
		s.naps[t.Tid] = s.naps[t.Tid].EndedAt(status.VoluntarySwitches)
	}
	if l.hold.event != 0 {
		if err := l.finishEvent(); err != nil {
			return err
		}
	}
	if err := l.detachParked(parked, stray); err != nil {
		return err
	}
	return t.tracer.do(func() error { return s.seizeParked(t) })
}

// checkReturnable refuses a thread that its debugger could not take back.
func (l *loan) checkReturnable() (err error) {
	if l.Debug.Stranger, err = l.isStranger(); !l.Debug.Stranger {
		return err
	}
	var r kernel.Reader
	if l.filters = seccomp.Of(&r, r.Task(l.Tid, 0), l.tracer.group.options.Filters); r.Err != nil {
		return hostproc.ErrGone
	}
	_, err = l.findDisguise()
	return err
}

// Bits of a thread's syscall_work.
const syscallTrace, emulates, steps = 1 << 2, 1 << 3, 1 << 6

// trapPending has the bits of a thread's jobctl that ask for a trap.
const trapPending = 3 << 19

func (l *loan) readOptions(task kernel.Struct) {
	const seized, optionShift = 0x10000, 3
	flags := task.Number("ptrace")
	l.Debug.Seized, l.Debug.Options = flags&seized != 0, flags>>optionShift&unix.PTRACE_O_MASK
}

// resumeRequest returns the request under which a traced thread runs.
func resumeRequest(task kernel.Struct) int {
	if task.Number("thread_info.syscall_work")&syscallTrace != 0 {
		return unix.PTRACE_SYSCALL
	}
	return unix.PTRACE_CONT
}

func hasWatchpoints(task kernel.Struct) bool {
	return task.Number("thread.ptrace_dr7")&0xff != 0 || slices.ContainsFunc(task.Bytes("thread.ptrace_bps"), func(b byte) bool { return b != 0 })
}

// halt brings the thread to some ptrace stop. It returns the signal that it has sent for that, if any.
func (l *loan) halt() (sent unix.Signal, err error) {
	const listening = 1 << 22
	d := l.Debug
	for b := ptrace.NewBackoff(); ; b.Wait() {
		var r kernel.Reader
		task := r.Task(l.Tid, 0)
		work, trapping := task.Number("thread_info.syscall_work"), task.Number("jobctl")&trapPending != 0
		status, err := hostproc.ReadStatus(l.Tid)
		if err != nil || r.Err != nil || status.State == 'Z' {
			return sent, hostproc.ErrGone
		}
		l.readOptions(task)
		interrupts := d.Seized && jobOf(&r, task) != jobStopped // There an interrupt looks like the job's stop.
		// It cannot be interrupted now, or is on its way to a stop that the debugger must see.
		leave := trapping || work&(emulates|steps) != 0 || status.State == 'D' || status.Pending&^status.Blocked != 0
		// One that runs with its signals blocked is likely to be starting a thread, and so about to stop for that event.
		risky := !interrupts && status.State == 'R' && harmlessSignal(status) == unix.SIGSTOP && b.Elapsed() < vforkPatience
		switch {
		case status.State == 't' && task.Number("jobctl")&listening != 0: // It takes no other request.
			d.Resume = unix.PTRACE_LISTEN
			if err := l.debugger.Run(l.request(unix.PTRACE_INTERRUPT, 0, 0)); err != nil {
				return 0, err
			}
			continue
		case status.State == 't':
			return sent, nil
		case d.Resume == 0 && leave && b.Elapsed() > vforkPatience, b.Elapsed() > stragglerPatience:
			return sent, fmt.Errorf("it does not stop: %w", obstacle.Busy)
		case d.Resume != 0 || leave || risky:
			continue
		}
		d.Resume = resumeRequest(task)
		if interrupts {
			err = l.debugger.Run(l.request(unix.PTRACE_INTERRUPT, 0, 0))
		} else {
			sent = harmlessSignal(status)
			err = unix.Tgkill(int(status.Tgid), int(l.Tid), sent)
		}
		if err != nil {
			return 0, err
		}
	}
}

// harmlessSignal returns a signal that stops a traced thread. Should the stop be given up
// with the signal on its way, the debugger sees it, so one that does nothing is best.
func harmlessSignal(s hostproc.Status) unix.Signal {
	for _, sig := range []unix.Signal{unix.SIGURG, unix.SIGWINCH} {
		if (s.Blocked|s.Caught)&(1<<(sig-1)) == 0 {
			return sig
		}
	}
	return unix.SIGSTOP
}

// debugRegisters is where they are in the kernel's struct user.
const debugRegisters = 848

// inspect reads the stopped thread through its debugger. It returns the signal that the thread must take
// before it leaves the debugger, which is sent unless that has made the stop.
func (l *loan) inspect(sent unix.Signal) (stray unix.Signal, err error) {
	const byTkill = -6
	var info ptrace.Siginfo
	d, mask, rseq := l.Debug, make([]byte, 8), make([]byte, 24)
	err = l.debugger.Run(l.request(unix.PTRACE_GETSIGINFO, 0, info[:]), l.request(unix.PTRACE_GETREGS, 0, amd64.RegsBytes(&l.Regs)),
		l.request(unix.PTRACE_GETSIGMASK, 8, mask), l.request(unix.PTRACE_GET_RSEQ_CONFIGURATION, len(rseq), rseq))
	lacksInfo := errors.Is(err, unix.EINVAL) // Only a job control stop of a thread that was not seized does.
	if lacksInfo && d.Resume == 0 {
		err = nil
	} else if lacksInfo || errors.Is(err, unix.ESRCH) {
		return 0, fmt.Errorf("job control has stopped it: %w", obstacle.Busy)
	}
	var r kernel.Reader
	task := r.Task(l.Tid, 0)
	message, work := task.Number("ptrace_message"), task.Number("thread_info.syscall_work")
	l.Mask, l.Rseq.Addr, d.Reported = le.Uint64(mask), le.Uint64(rseq), task.Number("exit_code") == 0
	l.filters = seccomp.Of(&r, task, l.tracer.group.options.Filters)
	if err = errors.Join(err, r.Err); err != nil {
		return 0, err
	}
	switch code := int32(le.Uint32(info[8:])); {
	case code == unix.PTRACE_EVENT_STOP<<8|int32(unix.SIGTRAP):
		if d.Stop = AtTrap; d.listens() { // Its job has just been continued, which the debugger must see.
			d.Resume = 0
		}
	case code>>8 == unix.PTRACE_EVENT_STOP && d.listens():
		d.Stop = AtTrap
	case lacksInfo && !d.Reported && task.Number("exit_code") != uint64(unix.SIGSTOP): // Only SIGSTOP is sure to make it again.
		return 0, fmt.Errorf("the debugger has yet to hear of its stop: %w", obstacle.Busy)
	case lacksInfo, code>>8 == unix.PTRACE_EVENT_STOP && d.Resume == 0 && task.Number("jobctl")&trapPending == 0:
		d.Stop = AtJobStop
	case eventIn(code) != 0 && (eventIn(code) == l.hold.event || work&emulates != 0 && message == unix.PTRACE_EVENTMSG_SYSCALL_ENTRY):
		l.inspectEvent(l.hold.event, info[:])
	case code == unix.PTRACE_EVENT_SECCOMP<<8|int32(unix.SIGTRAP) && l.interrupted().HasSyscallAt(l.Regs.Rip-2):
		d.Stop, d.Resume = AtFilter, 0
	case code > 0xff && (eventIn(code) == 0 || message != 0) || info.Signal() == unix.SIGCONT:
		return 0, fmt.Errorf("the debugger holds it at event %d: %w", code>>8, obstacle.Busy)
	case message == unix.PTRACE_EVENTMSG_SYSCALL_ENTRY:
		d.Stop, d.Resume, d.Emulated = AtEntry, 0, work&emulates != 0
	case message == unix.PTRACE_EVENTMSG_SYSCALL_EXIT:
		if d.Stop = AtExit; d.Resume == 0 && l.Waiting() {
			return 0, fmt.Errorf("a signal is interrupting its call: %w", obstacle.Busy)
		}
	case info.Signal() == sent && code == byTkill:
		d.Stop, sent = AtTrap, 0
	default:
		if d.Stop, d.Info, d.Resume = AtSignal, info[:], 0; l.lacksRoomForItsSignal() {
			return 0, Unsupported("it at a signal from a full queue, until its debugger has waited for it")
		}
	}
	if err := l.inspectJob(sent); err != nil {
		return 0, err
	} else if d.StopWaits {
		sent = unix.SIGSTOP
	}
	if d.Resume != 0 {
		restart.UndoInterruption(&l.Regs)
	}
	if hasWatchpoints(task) {
		d.Watchpoints = map[int]uint64{}
		for _, n := range watchRegisters {
			value := make([]byte, 8)
			err = errors.Join(err, l.debugger.Run(l.request(unix.PTRACE_PEEKUSR, debugRegisters+8*n, value)))
			d.Watchpoints[n] = le.Uint64(value)
		}
	}
	return sent, err
}

// wayToLoop returns the registers that take the thread from its stop to its loop. The call that one
// at an entry has begun cannot be taken back, so it becomes one that does nothing and that its filters bear.
func (l *loan) wayToLoop() (unix.PtraceRegs, error) {
	regs := l.looping()
	if l.Debug.Stop != AtEntry || l.Debug.Emulated {
		return regs, nil
	}
	const noFile = ^uint64(0)
	for _, nr := range []uint64{amd64.NoSyscall, unix.SYS_GETPID, unix.SYS_READ, unix.SYS_WRITE, unix.SYS_CLOSE} {
		if regs.Orig_rax, regs.Rdi = nr, noFile; l.filters.Judge(regs) > seccomp.Trapped {
			return regs, nil
		}
	}
	return regs, fmt.Errorf("its seccomp filter lets it take back no call: %w", obstacle.Busy)
}

// detachParked has the debugger let the thread go into its loop, after it has taken the stray signal.
func (l *loan) detachParked(parked unix.PtraceRegs, stray unix.Signal) error {
	calls := []inject.Call{l.request(unix.PTRACE_SETREGS, 0, amd64.RegsBytes(&parked))}
	if stray != 0 {
		calls = append(calls, l.request(unix.PTRACE_SETOPTIONS, 0, 0)) // No filter stops it on the way.
		calls = append(calls, l.request(unix.PTRACE_SETSIGMASK, 8, amd64.Words(amd64.AllSignals&^(1<<(stray-1)))), l.request(unix.PTRACE_CONT, 0, 0), l.await(unix.WNOWAIT))
	}
	return l.debugger.Run(append(calls, l.request(unix.PTRACE_SETSIGMASK, 8, amd64.Words(amd64.AllSignals)), l.request(unix.PTRACE_DETACH, 0, 0))...)
}

// seizeParked stops a thread in its loop, and gives it its own registers back. It runs on t's tracer.
func (s *stopper) seizeParked(t *Thread) error {
	if err := t.tracer.ask(t.order(unix.PTRACE_SEIZE, 0), t.order(unix.PTRACE_INTERRUPT, 0)); err != nil {
		return err
	}
	t.state, t.caughtAt = running, t.Regs.Rip
	s.threads[t.Tid], t.tracer.threads = t, append(t.tracer.threads, t)
	if _, err := t.await(); err != nil {
		return err
	}
	if t.state = stopped; t.Debug.listens() || t.Debug.Continued {
		t.JobStop = t.jobStop
	}
	t.jobMoved = t.jobStop != t.JobStop
	return t.putBack()
}

// ownStop reports whether the thread is at the start or the end of a call, as its debugger has it. Nothing may change that call.
func (t *Thread) ownStop() bool {
	return t.Debug != nil && t.Debug.Resume == 0 && (t.Debug.Stop == AtEntry || t.Debug.Stop == AtExit || t.Debug.Stop == AtFilter)
}
