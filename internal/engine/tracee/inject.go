package tracee

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/obstacle"
)

const (
	// A batch ends by sending its own thread the doorbell, which stops it for the tracer.
	// Unlike a breakpoint, the signal is harmless if the tracer has died.
	doorbell = unix.SIGURG
	// doorbellMark, in si_errno, tells the doorbell from a signal of the program's.
	doorbellMark = 0x73746574
	onlyDoorbell = allSignals &^ (1 << (doorbell - 1))
	unblockable  = 1<<(unix.SIGKILL-1) | 1<<(unix.SIGSTOP-1)

	// frameSize bounds the code and data that a batch adds to its calls.
	frameSize = 4*callCodeSize + epilogueCodeSize + 2*siginfoSize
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
	var r Result
	err := t.do(func() (err error) {
		r, err = t.step(Call{nr, args})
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

func (t *Thread) callError(nr uintptr, err error) error {
	return fmt.Errorf("system call %d in pid %d: %w", nr, t.NSTid, err)
}

// Batch runs calls in order, many of them in one stop, and goes on after one that
// fails. Its own error is about the tracing. Calls that fit in one stop (some thousands
// of small ones do) all run even if the tracer dies. They must not fork, execute, exit,
// change the signal mask or unmap the scratch memory.
func (t *Thread) Batch(calls []Call) ([]Result, error) {
	results := make([]Result, 0, len(calls))
	err := t.do(func() error {
		if err := t.mapScratch(); err != nil {
			return err
		}
		s := t.Process.space
		offset, room := uint64(t.tracer.index*laneSize), laneSize
		if fitting(calls, room) == len(calls) {
			s.mu.RLock()
			defer s.mu.RUnlock()
		} else {
			s.mu.Lock()
			defer s.mu.Unlock()
			offset, room = 0, scratchSize
		}
		for len(results) < len(calls) {
			rest := calls[len(results):]
			n := fitting(rest, room)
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
func (t *Thread) Run(calls ...Call) error {
	results, err := t.Batch(calls)
	for i, r := range results {
		if r.Err != nil {
			return t.callError(calls[i].Nr, r.Err)
		}
	}
	return err
}

// fitting returns how many of the calls fit in room bytes.
func fitting(calls []Call, room int) int {
	room -= frameSize
	for i, c := range calls {
		if room -= callSize(c); room < 0 {
			return i
		}
	}
	return len(calls)
}

func callSize(c Call) int { return callCodeSize + 8 + bufferSize(c.Args...) }

// runBatch runs calls from memory at base, and appends their results to done.
func (t *Thread) runBatch(base uint64, calls []Call, done []Result) ([]Result, error) {
	b := layOut(t.caller(), base, t.tracer.buffer[:0], calls, done)
	t.tracer.buffer = b.code.text
	if err := t.Process.install(&b.code); err != nil {
		return nil, err
	}
	if err := t.tracer.fly([]*Thread{t}, []batch{b}); err != nil {
		return nil, err
	}
	if _, err := t.Process.ReadAt(b.data, int64(base)); err != nil {
		return nil, err
	}
	return b.results(done), nil
}

// A Caller is the thread that makes calls, with the registers and the signal mask that it goes back to if its tracer dies.
type Caller struct {
	Pid, Tid pidns.ActorPID
	Regs     *unix.PtraceRegs
	Mask     uint64
}

func (t *Thread) caller() Caller {
	return Caller{Pid: t.Process.NSPid, Tid: t.NSTid, Regs: &t.Regs, Mask: t.Mask}
}

// A batch is calls laid out for one thread: their results, their buffers, and then the code.
type batch struct {
	arena
	code  program // It includes the arena.
	entry uint64
	calls int
}

// results fills the callers' buffers from the arena, and appends the results to done.
func (b *batch) results(done []Result) []Result {
	b.copyBack()
	for i := range b.calls {
		done = append(done, resultOf(le.Uint64(b.data[8*i:])))
	}
	return done
}

// layOut builds a batch for the address base in the empty buffer buf. done has the results
// of the calls that came before these.
func layOut(t Caller, base uint64, buf []byte, calls []Call, done []Result) batch {
	first := len(done)
	a := arena{base: base, data: append(buf, make([]byte, 8*len(calls))...)}
	slot := func(i int) uint64 { return base + 8*uint64(i) }
	values := make([][6]uint64, len(calls))
	for i, c := range calls {
		for j, arg := range c.Args {
			values[i][j] = a.value(arg)
		}
	}
	bell := make([]byte, siginfoSize)
	le.PutUint32(bell, uint32(doorbell))
	le.PutUint32(bell[4:], doorbellMark)
	bellAddr := base + uint64(a.put(bell))
	maskAddr := base + uint64(a.put(Words(onlyDoorbell)))

	p := program{base: base, text: a.data}
	entry := p.here()
	for i, c := range calls {
		for j, r := range argumentRegisters {
			var arg any
			if j < len(c.Args) {
				arg = c.Args[j]
			}
			if earlier, ok := arg.(ResultOf); ok {
				arg = ResultPlus{Of: earlier}
			}
			switch sum, ok := arg.(ResultPlus); {
			case !ok:
				p.set(r, values[i][j])
			case int(sum.Of) < first:
				p.set(r, done[sum.Of].Value+uint64(sum.Added))
			default:
				p.load(r, slot(int(sum.Of)-first))
				p.add(r, sum.Added)
			}
		}
		p.syscall(c.Nr)
		p.store(rax, slot(i))
	}
	p.syscall(unix.SYS_RT_TGSIGQUEUEINFO, uint64(t.Pid), uint64(t.Tid), uint64(doorbell), bellAddr)
	p.syscall(unix.SYS_RT_SIGPROCMASK, sigSetMask, maskAddr, 0, 8)
	p.epilogue(*t.Regs, t.Mask)
	a.data = p.text[:len(a.data)]
	return batch{a, p, entry, len(calls)}
}

// land waits for the end of the batch that the thread is running, and puts it back.
func (t *Thread) land() error {
	if _, err := t.follow(unix.PTRACE_CONT, func(e event) bool { return e.signal() == doorbell }); err != nil {
		return err
	}
	var info Siginfo
	if err := t.ptraceBuffer(unix.PTRACE_GETSIGINFO, 0, info[:]); err != nil {
		return err
	}
	if isDoorbell(info[:]) {
		return t.tracer.ask(landing(nil, t)...)
	}
	// The program's own signal was pending and absorbed the doorbell. The kernel
	// queues a signal again if it is blocked when the tracer passes it on.
	if err := t.setMask(allSignals); err != nil {
		return err
	}
	if err := t.ptrace(unix.PTRACE_INTERRUPT, 0); err != nil {
		return err
	}
	if _, err := t.advance(unix.PTRACE_CONT, doorbell, event.isTrap); err != nil || t.Process.made {
		return err
	}
	return t.putBack()
}

// step runs one call between two system call stops. It runs on t's tracer.
func (t *Thread) step(c Call) (Result, error) {
	if bufferSize(c.Args...) > 0 {
		if err := t.mapScratch(); err != nil {
			return Result{}, err
		}
	}
	t.Process.space.mu.Lock()
	defer t.Process.space.mu.Unlock()
	return t.stepLocked(c)
}

func (t *Thread) stepLocked(c Call) (r Result, err error) {
	a, err := t.pointAtCall(c)
	if err == nil {
		r, err = t.finishCall()
	}
	if err == nil && !t.Process.made {
		err = t.putBack()
	}
	if err == nil && a.hasOutputs() && c.Nr != unix.SYS_EXECVE {
		_, err = t.Process.ReadAt(a.data, int64(a.base))
		a.copyBack()
	}
	return r, err
}

// pointAtCall has the thread go on with c, and returns the call's buffers. The space must be locked.
func (t *Thread) pointAtCall(c Call) (b batch, err error) {
	// A program's thread runs from the niche when it can, because that outlasts the
	// scratch. A new process avoids the niche, because a restore moves its vDSO.
	base := t.Process.space.scratch
	switch size := bufferSize(c.Args...); {
	case size > scratchSize-frameSize:
		return b, unix.E2BIG
	case base == 0 || size == 0 && !t.Process.made:
		if base, err = t.Process.nicheLocked(); err != nil {
			return b, err
		}
	}
	b = layOutOne(t.caller(), base, c)
	return b, t.pointAt(&b.code, b.entry)
}

// layOutOne builds the code for one call, whose result the tracer takes from the thread's registers.
func layOutOne(t Caller, base uint64, c Call) batch {
	a := arena{base: base}
	var values [6]uint64
	for i, arg := range c.Args {
		values[i] = a.value(arg)
	}
	p := program{base: a.base, text: a.data}
	entry := p.here()
	p.syscall(c.Nr, values[:]...)
	if c.Nr == unix.SYS_CLONE || c.Nr == unix.SYS_CLONE3 {
		p.exitIfChild()
	}
	p.epilogue(*t.Regs, t.Mask)
	return batch{arena: a, code: p, entry: entry}
}

// hasOutputs reports whether any buffer is to be copied back.
func (a *arena) hasOutputs() bool { return len(a.outputs) > 0 }

// finishCall runs the thread to the end of its next system call.
func (t *Thread) finishCall() (Result, error) {
	for range 2 {
		if _, err := t.advance(unix.PTRACE_SYSCALL, 0, event.isSyscall); err != nil {
			return Result{}, err
		}
	}
	var regs unix.PtraceRegs
	err := t.getRegs(&regs)
	return resultOf(regs.Rax), err
}

// divert points the thread at entry, lets run drive it, and puts it back. The order of
// the steps is such that the thread can recover by itself from any of them.
func (t *Thread) divert(p *program, entry uint64, run func() error) error {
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
func (t *Thread) pointAt(p *program, entry uint64) error {
	if err := t.Process.install(p); err != nil {
		return err
	}
	return t.tracer.ask(t.jumping(nil, entry, p.end)...)
}

func (p *Process) install(code *program) error {
	if p.group.astray.Load() {
		return fmt.Errorf("an earlier call has not returned: %w", obstacle.Busy)
	}
	_, err := p.WriteAt(code.text, int64(code.base))
	return err
}

// jumping appends the operations that send the thread to code whose last system call returns to end.
func (t *Thread) jumping(list []operation, entry, end uint64) []operation {
	regs := t.Regs
	regs.Rip, regs.Orig_rax = entry, noSyscall
	var options uintptr
	if !t.unfiltered {
		options, t.unfiltered = baseOptions, true
	}
	divert := operation{request: request{opDivert, t.Tid, uintptr(end), options}, buf: slices.Concat(regsBytes(&regs), regsBytes(&t.Regs), Words(t.Mask))}
	return append(list, divert, t.masking(allSignals))
}

// putBack gives the thread the signal mask and registers that it is to go on with.
func (t *Thread) putBack() error { return t.tracer.ask(t.puttingBack(nil)...) }

func (t *Thread) puttingBack(list []operation) []operation {
	return append(list, t.masking(t.Mask), t.operation(unix.PTRACE_SETREGS, 0, regsBytes(&t.Regs)))
}

// advance resumes the thread with sig, and follows it.
func (t *Thread) advance(request int, sig unix.Signal, wanted func(event) bool) (event, error) {
	if err := t.ptrace(request, uintptr(sig)); err != nil {
		return event{}, err
	}
	return t.follow(request, wanted)
}

// follow keeps a running thread going until a stop that is wanted. It passes on the
// signals that cannot be blocked, and notes clones and changes of job control.
func (t *Thread) follow(request int, wanted func(event) bool) (event, error) {
	for {
		e, err := t.await()
		if err != nil || wanted(e) {
			return e, err
		}
		sig := e.signal()
		switch {
		case e.isClone():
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

// await waits for the running thread's next stop. If that takes too long, it leaves the
// thread to find its own way back.
func (t *Thread) await() (event, error) {
	g := t.Process.group
	for b := newBackoff(); ; b.wait() {
		e, err := t.poll()
		switch {
		case err != nil:
			return e, err
		case e.isExit():
			return e, errGone
		case e.isStop():
			return e, nil
		case b.elapsed() > callPatience && g.ctx.Err() != nil:
			err = g.ctx.Err()
		case b.elapsed() > astrayPatience && g.astray.Load() && !t.Process.made:
			err = fmt.Errorf("no answer from several threads: %w", obstacle.Busy)
		case b.elapsed() > callLimit && !t.Process.made:
			err = fmt.Errorf("no answer in %v: %w", callLimit, obstacle.Busy)
		default:
			continue
		}
		t.lost = true
		g.astray.Store(true)
		return e, err
	}
}
