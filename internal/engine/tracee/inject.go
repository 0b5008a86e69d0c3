package tracee

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

const (
	// callPatience is how long a call may take after the group's context has ended.
	callPatience = 200 * time.Millisecond
	// astrayPatience is how long it may take once another has been given up.
	astrayPatience = 5 * time.Millisecond
	// callLimit is how long a call may keep a program stopped.
	callLimit = 10 * time.Second
)

// Call runs one system call. Its error wraps a [unix.Errno] if the call itself failed.
func (t *Thread) Call(nr uintptr, args ...any) (uint64, error) {
	var r inject.Result
	err := t.do(func() (err error) {
		r, err = t.step(inject.NewCall(nr, args...))
		return err
	})
	if err == nil {
		err = r.Err
	}
	if err != nil {
		return 0, t.callError(nr, err)
	}
	return r.Value, nil
}

// CallUnmasked is like Call, but the thread has its own signal mask while it is in the kernel. The call must not wait.
func (t *Thread) CallUnmasked(nr uintptr, args ...any) (uint64, error) {
	t.showsMask = true
	defer func() { t.showsMask = false }()
	return t.Call(nr, args...)
}

func (t *Thread) callError(nr uintptr, err error) error {
	return fmt.Errorf("system call %d in pid %d: %w", nr, t.NSTid, err)
}

// Batch runs calls in order, many of them in one stop, and goes on after one that
// fails. Its own error is about the tracing. Calls that fit in one stop (some thousands
// of small ones do) all run even if the tracer dies. They must not fork, execute, exit,
// change the signal mask or unmap the scratch memory.
func (t *Thread) Batch(calls []inject.Call) ([]inject.Result, error) {
	results := make([]inject.Result, 0, len(calls))
	err := t.do(func() error {
		if err := t.mapScratch(); err != nil {
			return err
		}
		s := t.Process.space
		offset, room := uint64(t.tracer.index*laneSize), laneSize
		if inject.Fitting(calls, room) == len(calls) {
			s.mu.RLock()
			defer s.mu.RUnlock()
		} else {
			s.mu.Lock()
			defer s.mu.Unlock()
			offset, room = 0, scratchSize
		}
		for len(results) < len(calls) {
			rest := calls[len(results):]
			n := inject.Fitting(rest, room)
			if n == 0 {
				return unix.E2BIG
			}
			var err error
			if results, err = t.runBatch(s.scratch+offset, rest[:n], results); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("run system calls in pid %d: %w", t.NSTid, err)
	}
	return results, nil
}

// Run is like Batch, but returns the error of the first call that failed.
func (t *Thread) Run(calls ...inject.Call) error {
	results, err := t.Batch(calls)
	for i, r := range results {
		if r.Err != nil {
			return t.callError(calls[i].Nr, r.Err)
		}
	}
	return err
}

// runBatch runs calls from memory at base, and appends their results to done.
func (t *Thread) runBatch(base uint64, calls []inject.Call, done []inject.Result) ([]inject.Result, error) {
	b := inject.LayOut(t.caller(), base, t.tracer.buffer[:0], calls, done)
	t.tracer.buffer = b.Code.Text
	if err := t.Process.install(&b.Code); err != nil {
		return nil, err
	}
	if err := t.tracer.fly([]*Thread{t}, []inject.Batch{b}); err != nil {
		return nil, err
	}
	if _, err := t.Process.ReadAt(b.Data, int64(base)); err != nil {
		return nil, err
	}
	return b.Results(done), nil
}

func (t *Thread) caller() inject.Caller {
	return inject.Caller{Pid: t.PidOf(t.Process), Tid: t.OwnTid(), Regs: &t.Regs, Mask: t.Mask}
}

// land waits for the end of the batch that the thread is running, and puts it back.
func (t *Thread) land() error {
	if _, err := t.follow(unix.PTRACE_CONT, func(e ptrace.Event) bool { return e.Signal() == inject.Doorbell }); err != nil {
		return err
	}
	var info ptrace.Siginfo
	if err := t.ptraceBuffer(unix.PTRACE_GETSIGINFO, 0, info[:]); err != nil {
		return err
	}
	if inject.IsDoorbell(info[:]) {
		return t.tracer.ask(landing(nil, t)...)
	}
	// The program's own signal was pending and absorbed the doorbell. The kernel
	// queues a signal again if it is blocked when the tracer passes it on.
	if err := t.setMask(amd64.AllSignals); err != nil {
		return err
	}
	if err := t.ptrace(unix.PTRACE_INTERRUPT, 0); err != nil {
		return err
	}
	if _, err := t.advance(unix.PTRACE_CONT, inject.Doorbell, ptrace.Event.IsTrap); err != nil || t.Process.made {
		return err
	}
	return t.putBack()
}

// step runs one call between two system call stops. It runs on t's tracer.
func (t *Thread) step(c inject.Call) (inject.Result, error) {
	if inject.BufferSize(c.Args...) > 0 {
		if err := t.mapScratch(); err != nil {
			return inject.Result{}, err
		}
	}
	t.Process.space.mu.Lock()
	defer t.Process.space.mu.Unlock()
	return t.stepLocked(c)
}

func (t *Thread) stepLocked(c inject.Call) (r inject.Result, err error) {
	a, err := t.pointAtCall(c)
	if err == nil {
		r, err = t.finishCall()
	}
	if err == nil && !t.Process.made {
		err = t.putBack()
	}
	if err == nil && a.HasOutputs() && !restart.IsExec(uint32(c.Nr)) {
		_, err = t.Process.ReadAt(a.Data, int64(a.Base))
		a.CopyBack()
	}
	return r, err
}

// pointAtCall has the thread go on with c, and returns the call's buffers. The space must be locked.
func (t *Thread) pointAtCall(c inject.Call) (b inject.Batch, err error) {
	base, err := t.placeForCallLocked(inject.BufferSize(c.Args...))
	if err != nil {
		return b, err
	}
	b = inject.LayOutOne(t.caller(), base, c)
	return b, t.pointAt(&b.Code, b.Entry)
}

// placeForCallLocked returns the address for one whose buffers have that size. A program's thread runs from the niche when it can,
// because that outlasts the scratch. A new process avoids the niche, because a restore moves its vDSO.
func (t *Thread) placeForCallLocked(size int) (uint64, error) {
	switch scratch := t.Process.space.scratch; {
	case size > scratchSize-inject.FrameSize:
		return 0, unix.E2BIG
	case scratch == 0 || size == 0 && !t.Process.made:
		return t.Process.nicheLocked()
	default:
		return scratch, nil
	}
}

// finishCall runs the thread to the end of its next system call.
func (t *Thread) finishCall() (inject.Result, error) {
	for _, mask := range [2]uint64{t.Mask, amd64.AllSignals} {
		_, err := t.advance(unix.PTRACE_SYSCALL, 0, ptrace.Event.IsSyscall)
		if err == nil && t.showsMask {
			err = t.setMask(mask)
		}
		if err != nil {
			return inject.Result{}, err
		}
	}
	var regs unix.PtraceRegs
	err := t.getRegs(&regs)
	return inject.ResultIn(regs.Rax), err
}

// divert points the thread at entry, lets run drive it, and puts it back. The order of
// the steps is such that the thread can recover by itself from any of them.
func (t *Thread) divert(p *amd64.Program, entry uint64, run func() error) error {
	err := t.pointAt(p, entry)
	if err == nil {
		err = run()
	}
	if err != nil || t.Process.made {
		return err
	}
	return t.putBack()
}

// pointAt writes the program, and has the thread go on from entry with no signal let in.
func (t *Thread) pointAt(p *amd64.Program, entry uint64) error {
	var list []ptrace.Operation
	if t.Process.group.astray.Load() {
		return errAstray
	} else if p.Base == t.Process.space.niche { // The write must be forced, and so shares the jump's exchange with the tracer.
		list = append(list, t.operation(ptrace.OpWrite, uintptr(p.Base), p.Text))
	} else if err := t.Process.install(p); err != nil {
		return err
	}
	return t.tracer.ask(t.jumping(list, entry, p.End)...)
}

var errAstray = fmt.Errorf("an earlier call has not returned: %w", obstacle.Busy)

func (p *Process) install(code *amd64.Program) error {
	if p.group.astray.Load() {
		return errAstray
	}
	_, err := p.WriteAt(code.Text, int64(code.Base))
	return err
}

// jumping appends the operations that send the thread to code whose last system call returns to end.
func (t *Thread) jumping(list []ptrace.Operation, entry, end uint64) []ptrace.Operation {
	regs := t.Regs
	regs.Rip, regs.Orig_rax = entry, amd64.NoSyscall
	var options uintptr
	if !t.unfiltered {
		options, t.unfiltered = baseOptions, true
	}
	divert := ptrace.Operation{Request: ptrace.Request{Op: ptrace.OpDivert, Tid: t.Tid, Addr: uintptr(end), Data: options}, Buf: slices.Concat(amd64.RegsBytes(&regs), amd64.RegsBytes(&t.Regs), amd64.Words(t.Mask))}
	return append(list, divert, t.masking(amd64.AllSignals))
}

// putBack gives the thread the signal mask and registers that it is to go on with.
func (t *Thread) putBack() error { return t.tracer.ask(t.puttingBack(nil)...) }

func (t *Thread) puttingBack(list []ptrace.Operation) []ptrace.Operation {
	return append(list, t.masking(t.Mask), t.operation(unix.PTRACE_SETREGS, 0, amd64.RegsBytes(&t.Regs)))
}

// advance resumes the thread with sig, and follows it.
func (t *Thread) advance(request int, sig unix.Signal, wanted func(ptrace.Event) bool) (ptrace.Event, error) {
	if err := t.ptrace(request, uintptr(sig)); err != nil {
		return ptrace.Event{}, err
	}
	return t.follow(request, wanted)
}

// follow keeps a running thread going until a stop that is wanted. It passes on the
// signals that cannot be blocked, and notes clones and changes of job control.
func (t *Thread) follow(request int, wanted func(ptrace.Event) bool) (ptrace.Event, error) {
	for {
		e, err := t.await()
		if err != nil || wanted(e) {
			return e, err
		}
		sig := e.Signal()
		switch {
		case e.IsClone():
			if t.cloned, err = t.eventMessage(); err != nil {
				return e, err
			}
		case sig != 0 && sig != unix.SIGSTOP:
			// Only a fault gets past the mask. It is ours, so the program must not see it.
			if err := t.putBack(); err != nil {
				return e, err
			}
			return e, fmt.Errorf("injected code raised %s", unix.SignalName(sig))
		}
		if err := t.ptrace(request, uintptr(sig)); err != nil {
			return e, err
		}
	}
}

var indebtedPatience = callLimit

// patience returns how long a call may take after the group's context has ended. To give one up can cost a tree with loans its life.
func (g *Group) patience() time.Duration {
	if g.indebted.Load() {
		return indebtedPatience
	}
	return callPatience
}

// await waits for the running thread's next stop. If that takes too long, it leaves the
// thread to find its own way back.
func (t *Thread) await() (ptrace.Event, error) {
	g := t.Process.group
	var sleep unbrokenSleep
	var starvedFor time.Duration // No limit counts that time in a tree with loans.
	for b := ptrace.NewBackoff(); ; b.Wait() {
		e, err := t.poll()
		if b.Elapsed()-starvedFor > callPatience/2 && g.indebted.Load() && g.starved(t) {
			starvedFor = b.Elapsed()
		}
		waited := b.Elapsed() - starvedFor
		switch {
		case err != nil:
			return e, err
		case e.IsExit() && t.Process.made:
			return e, fmt.Errorf("host pid %d ended with signal or code %d: %w", t.Tid, e.Status, hostproc.ErrGone)
		case e.IsExit():
			return e, hostproc.ErrGone
		case e.IsStop():
			return e, nil
		case waited > g.patience() && g.ctx.Err() != nil:
			err = g.ctx.Err()
			if status, _ := hostproc.ReadStatus(t.Tid); waited > callLimit && status.State == 'S' {
				err = fmt.Errorf("%w: %w", ErrBlocked, err)
			}
		case b.Elapsed() > astrayPatience && g.astray.Load() && !t.Process.made:
			err = fmt.Errorf("no answer from several threads: %w", obstacle.Busy)
		case waited > callLimit && !t.Process.made:
			err = fmt.Errorf("no answer in %v: %w", callLimit, obstacle.Busy)
		case waited > callLimit && sleep.lasts(t.Tid):
			err = ErrBlocked
		default:
			continue
		}
		t.lost = true
		g.astray.Store(true)
		return e, err
	}
}
