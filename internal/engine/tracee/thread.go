package tracee

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// A Thread is a stopped thread.
type Thread struct {
	Tid     pidns.HostPID
	NSTid   pidns.ActorPID
	Process *Process
	// Regs and Mask are the registers and the signal mask that the thread goes on with.
	// Change them only in a thread from [Thread.Clone], after its last call.
	Regs unix.PtraceRegs
	Mask uint64
	// Status is the thread's status when the whole tree had stopped.
	Status hostproc.Status
	// JobStop is the signal by which job control had stopped the thread then, or 0.
	JobStop unix.Signal
	// Children are the host's ids of the thread's children then.
	Children []pidns.HostPID
	// InVDSO says that it stopped in the middle of one of the vDSO's functions.
	InVDSO bool
	// Rseq is its registration then.
	Rseq Rseq
	// Vforked is the child for whose exec it waits, or nil. It then takes no requests or calls,
	// and its Regs are those for after the wait.
	Vforked *Thread
	// Debug says how a program traces it, or is nil.
	Debug *Debugging
	// Sleep is set if the stop has left it alone. Read that in place of Regs, Mask and Rseq, which change if it has to make a call.
	Sleep *Sleep

	sketch *sketch // From when the whole tree had stopped, or nil.

	// The rest belongs to the tracer.
	tracer     *tracer
	state      threadState
	ahead      readAhead   // Set only during a query's Then.
	switches   int         // Its voluntary context switches when it stopped.
	round      int         // Tells the round of the stop in which it was seized.
	depth      int         // How many ancestors its process has in the tree.
	caughtAt   uint64      // Its instruction pointer when it stopped.
	jobStop    unix.Signal // The Signal of the job control stop that it last reported.
	waited     bool        // The stop has waited a round for it.
	doomed     bool        // It has been let go with a signal that dumps core.
	unheld     bool        // It waits in a vfork, and could not be counted as stopped.
	nudged     *nudge      // Nil unless it was caught inside the vDSO.
	jobMoved   bool        // That has changed since the tree stopped.
	notes      restart.Notes
	cloned     pidns.HostPID // The host's id of its latest clone.
	settled    bool          // The stop is hidden from its call.
	lost       bool          // It runs injected code, and nobody waits for it.
	showsMask  bool          // See [Thread.CallUnmasked].
	unfiltered bool          // Its seccomp filters are suspended.
	keep       bool          // It stays stopped after the group's release.
}

type threadState int

const (
	running threadState = iota // Seized, and not yet stopped.
	stopped
	asleep   // Not seized: see sleepers.go.
	vforking // Not stopped, but waiting for a child that is.
	undead   // A seized leader that has exited before its other threads.
	ended    // Reaped or detached.
)

// poll returns the thread's current stop, or reaps it. It leaves a stop uncollected,
// so that a signal which the thread is about to take survives the tracer's death.
func (t *Thread) poll() (ptrace.Event, error) {
	return t.note(ptrace.Peek(t.tracer.port, t.Tid))
}

// polled is like poll, but starts from the answer to a request by [ptrace.Waiting] with WNOWAIT.
func (t *Thread) polled(answer ptrace.Operation) (ptrace.Event, error) {
	if e := ptrace.EventIn(answer.Buf); answer.Err == nil && !e.IsExit() {
		return t.note(e, nil)
	}
	return t.poll()
}

func (t *Thread) note(e ptrace.Event, err error) (ptrace.Event, error) {
	switch {
	case errors.Is(err, ptrace.ErrNoServer):
		t.state = ended
		t.tracer.group.astray.Store(true)
	case errors.Is(err, unix.ECHILD):
		t.state = ended
		return e, hostproc.ErrGone
	case e.IsExit():
		t.state = ended
	case e.IsTrap():
		stop := unix.Signal(e.Status & 0xff)
		if stop == unix.SIGTRAP {
			stop = 0
		}
		if stop != t.jobStop { // An idle tracer notes the same stop again while a capture reads the field.
			t.jobStop = stop
		}
		t.jobMoved = t.jobMoved || t.state == stopped && t.jobStop != t.JobStop
	}
	return e, err
}

// do runs f on the thread's tracer, if the thread is still held.
func (t *Thread) do(f func() error) error {
	return t.tracer.do(func() error {
		switch t.state {
		case stopped:
			return f()
		case asleep:
			if err := t.tracer.rouse(t); err != nil {
				return err
			}
			return f()
		case vforking:
			return fmt.Errorf("pid %d: %w", t.NSTid, errVforking)
		}
		return hostproc.ErrGone
	})
}

func (t *Thread) getRegs(regs *unix.PtraceRegs) error {
	return t.ptraceBuffer(unix.PTRACE_GETREGS, 0, amd64.RegsBytes(regs))
}

func (t *Thread) setRegs(regs *unix.PtraceRegs) error {
	return t.ptraceBuffer(unix.PTRACE_SETREGS, 0, amd64.RegsBytes(regs))
}

// eventMessage returns the host's id of the clone that the thread has stopped to report.
func (t *Thread) eventMessage() (pidns.HostPID, error) {
	var tid [8]byte
	err := t.ptraceBuffer(unix.PTRACE_GETEVENTMSG, 0, tid[:])
	return pidns.HostPID(le.Uint64(tid[:])), err
}

// setOptions takes options that suspend seccomp. The thread must not run its program again until it is detached.
func (t *Thread) setOptions(options uintptr) error {
	t.unfiltered = true
	return t.ptrace(unix.PTRACE_SETOPTIONS, options)
}

func (t *Thread) setMask(mask uint64) error {
	return t.tracer.ask(t.masking(mask))
}

func (t *Thread) masking(mask uint64) ptrace.Operation {
	return t.operation(unix.PTRACE_SETSIGMASK, 8, amd64.Words(mask))
}

// Path returns the path of an entry in the thread's directory under /proc.
func (t *Thread) Path(name string) string {
	return fmt.Sprintf("/proc/%d/task/%[1]d/%s", t.Tid, name)
}

// XState calls use with the extended registers in XSAVE's standard form. It may change
// them and pass them to SetXState, but must not keep them.
func (t *Thread) XState(use func(area []byte) error) error {
	const room = ptrace.LargestBuffer // Three times the largest so far.
	return t.do(func() error {
		if t.ahead.xstate != nil {
			return use(t.ahead.xstate)
		}
		t.tracer.buffer = slices.Grow(t.tracer.buffer[:0], room)
		area := t.tracer.buffer[:room]
		n, err := t.ask(unix.PTRACE_GETREGSET, unix.NT_X86_XSTATE, area)
		if err != nil {
			return err
		}
		return use(area[:n])
	})
}

// SetXState sets the extended registers.
func (t *Thread) SetXState(buf []byte) error {
	return t.do(func() error { return t.ptraceBuffer(unix.PTRACE_SETREGSET, unix.NT_X86_XSTATE, buf) })
}

// Pending returns the signals that wait for the thread itself or, if shared, for its process.
func (t *Thread) Pending(shared bool) (infos []ptrace.Siginfo, err error) {
	err = t.do(func() error {
		if t.ahead.noSignals && !shared {
			return nil
		}
		for n := 1; n > 0; {
			buf := peekArguments(len(infos), 8, shared)
			if n, err = t.ask(unix.PTRACE_PEEKSIGINFO, 0, buf); err != nil {
				return err
			}
			for info := range slices.Chunk(buf[:n*amd64.SiginfoSize], amd64.SiginfoSize) {
				infos = append(infos, ptrace.Siginfo(info))
			}
		}
		return nil
	})
	return infos, err
}

// peekArguments returns the buffer for reading n pending signals, after skipping some.
func peekArguments(skip, n int, shared bool) []byte {
	buf := make([]byte, n*amd64.SiginfoSize) // It starts with struct ptrace_peeksiginfo_args.
	le.PutUint64(buf, uint64(skip))
	le.PutUint32(buf[12:], uint32(n))
	if shared {
		le.PutUint32(buf[8:], unix.PTRACE_PEEKSIGINFO_SHARED)
	}
	return buf
}

// RobustList returns the head of the thread's list of robust futexes, or 0.
func (t *Thread) RobustList() (uint64, error) { return ptrace.RobustList(t.Tid) }

// Rseq is a thread's registration for restartable sequences. Its Addr is 0 if it has none.
type Rseq struct {
	Addr            uint64
	Size, Signature uint32
}

// abortRseq sends a thread that stopped inside a restartable sequence to its abort
// handler. The kernel would do so itself, but not after injected code has run.
func (t *Thread) abortRseq() error {
	r := t.Rseq
	if r.Addr == 0 {
		return nil
	}
	var b [32]byte
	if _, err := t.Process.ReadAt(b[:8], int64(r.Addr+8)); err != nil || le.Uint64(b[:]) == 0 {
		return err
	}
	if _, err := t.Process.ReadAt(b[:], int64(le.Uint64(b[:]))); err != nil {
		return err
	}
	if start, length, abort := le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:]); t.Regs.Rip-start < length {
		t.Regs.Rip = abort
	}
	return nil
}

// SeccompFilter returns the program and flags of the thread's nth filter, the oldest first.
func (t *Thread) SeccompFilter(n int) (program []byte, flags uint64, err error) {
	err = t.do(func() error {
		program = make([]byte, 8*unix.BPF_MAXINSNS)
		length, err := t.ask(unix.PTRACE_SECCOMP_GET_FILTER, uintptr(n), program)
		if err != nil {
			return err
		}
		program = program[:8*length]
		meta := amd64.Words(uint64(n), 0)
		err = t.ptraceBuffer(unix.PTRACE_SECCOMP_GET_METADATA, uintptr(len(meta)), meta)
		flags = le.Uint64(meta[8:])
		return err
	})
	return program, flags, err
}

// filtered reports whether the thread has a seccomp filter of the program's own.
func (t *Thread) filtered() bool { return t.Status.SeccompFilters > t.tracer.group.options.Filters }

// checkInjectable refuses a thread in which injected code would not run as written.
// dispatch is its setting for system call user dispatch.
func (t *Thread) checkInjectable(dispatch []byte) error {
	const userCS64, trapFlag = 0x33, 0x100
	switch {
	case t.Regs.Cs != userCS64:
		return Unsupported("32-bit code in pid %d", t.NSTid)
	case t.Regs.Eflags&trapFlag != 0:
		return Unsupported("single stepping in pid %d", t.NSTid)
	case !settable(&t.Regs):
		return Unsupported("the segment registers of pid %d", t.NSTid)
	case le.Uint64(dispatch) != 0:
		return Unsupported("system call user dispatch in pid %d", t.NSTid)
	}
	return nil
}

// settable reports whether ptrace would take the segment registers. A program can give itself others.
func settable(regs *unix.PtraceRegs) bool {
	const userLevel, userEnd = 3, 1<<47 - page.Size
	privileged := func(selector uint64) bool { return selector != 0 && selector&userLevel != userLevel }
	return max(regs.Fs_base, regs.Gs_base) < userEnd && !slices.ContainsFunc([]uint64{regs.Ds, regs.Es, regs.Fs, regs.Gs}, privileged)
}
