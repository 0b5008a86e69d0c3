package tracee

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/seccomp"
)

// A loan is a thread that is owed to a debugger in the tree. See debugged.go.
type loan struct {
	*Thread
	debugger *Thread
	hold     hold
	parking  uint64 // The address of its loop.
	filters  seccomp.Filters
	returned bool // The debugger traces it again, and it is stopped.
}

// parkingCode is a loop of pause calls, at the end of the niche. Its call is at parkingCall.
// A loop without a call follows at parkingSpin.
var parkingCode = []byte{0xb8, unix.SYS_PAUSE, 0, 0, 0, 0x0f, 0x05, 0xeb, 0xf7, 0xeb, 0xfe}

const parkingCall, parkingSpin = 5, 9

// watchRegisters are the debug registers that hold state, in an order in which they can be set.
var watchRegisters = [...]int{0, 1, 2, 3, 6, 7}

// Owe has a thread from [Thread.Clone] traced by another, as d says, from the group's release on.
// programs are those of its own seccomp filters.
func (t *Thread) Owe(debugger *Thread, d *Debugging, programs [][]byte) {
	t.Debug = d
	t.Process.group.owe(&loan{Thread: t, debugger: debugger, filters: programs})
}

func (g *Group) owe(l *loan) {
	g.loans = append(g.loans, l)
	g.indebted.Store(true)
}

// request returns a ptrace request of the debugger's for the thread.
func (l *loan) request(op int, addr, data any) inject.Call {
	return inject.NewCall(unix.SYS_PTRACE, op, l.id(), addr, data)
}

// await returns the debugger's wait for the thread's next stop.
func (l *loan) await(flags int) inject.Call {
	return inject.NewCall(unix.SYS_WAITID, unix.P_PID, l.id(), nil, unix.WSTOPPED|unix.WALL|flags, nil)
}

func (l *loan) writeParking() (err error) {
	l.parking, err = l.Process.writeParking()
	return err
}

// writeParking returns the address of the parking code.
func (p *Process) writeParking() (uint64, error) {
	p.space.mu.Lock()
	defer p.space.mu.Unlock()
	niche, err := p.nicheLocked()
	if err != nil {
		return 0, err
	}
	parking := niche + nicheSize - uint64(len(parkingCode))
	_, err = p.WriteAt(parkingCode, int64(parking))
	return parking, err
}

// parked returns registers for an offset in the parking code.
func (l *loan) parked(offset, rax uint64) unix.PtraceRegs {
	regs := l.Regs
	regs.Rip, regs.Rax, regs.Orig_rax = l.parking+offset, rax, amd64.NoSyscall
	return regs
}

// looping returns registers for the loop that the thread's filters allow.
func (l *loan) looping() unix.PtraceRegs {
	pausing := l.parked(parkingCall+2, 0)
	if pausing.Orig_rax = unix.SYS_PAUSE; l.filters.Judge(pausing) != seccomp.Allowed {
		return l.parked(parkingSpin, 0)
	}
	return l.parked(0, 0)
}

// giveBack has the debugger attach, and lead the thread to its stop.
func (l *loan) giveBack() (err error) {
	d, options := l.Debug, l.Debug.Options
	if l.Process != nil && l.Process.made {
		// It must not outlive a debugger that is discarded. And the restore has moved the niches.
		options |= unix.PTRACE_O_EXITKILL
		l.Process.space.niche, l.debugger.Process.space.niche = 0, 0
		if err := l.writeParking(); err != nil {
			return err
		}
	}
	var guise disguise
	if stranger, _ := l.isStranger(); stranger { // The attach tells of any other failure.
		guise, err = l.findDisguise()
	}
	sig := l.leadingSignal()
	unqueued := sig >= firstRealTime
	if err == nil && l.state == stopped && unqueued {
		err = l.tracer.group.alone(l.Thread, func() error {
			queued, err := l.queueInFront(d.Info)
			unqueued = !queued
			return errors.Join(err, l.do(l.unmapScratch))
		})
	}
	if err == nil && l.state == stopped && guise.hidden {
		err = l.reveal(guise)
	}
	if err == nil && l.state == stopped {
		err = l.do(l.leaveParked)
	}
	if err == nil && unqueued {
		err = l.queueRealTime(sig)
	}
	if err != nil {
		return err
	}
	calls := []inject.Call{l.request(unix.PTRACE_ATTACH, 0, 0)}
	if d.Seized {
		// A thread whose job has stopped traps before the interrupt, which then stays pending. The second trap leaves none either way.
		interrupt := l.request(unix.PTRACE_INTERRUPT, 0, 0)
		calls = []inject.Call{l.request(unix.PTRACE_SEIZE, 0, 0), interrupt, l.await(unix.WNOWAIT), interrupt, l.request(unix.PTRACE_CONT, 0, 0)}
	} else if job, _ := l.readJob(); job != jobRuns { // Likewise before the SIGSTOP of an attach.
		calls = append(calls, l.await(unix.WNOWAIT), inject.NewCall(unix.SYS_TKILL, l.id(), unix.SIGSTOP), l.request(unix.PTRACE_CONT, 0, 0))
	}
	if calls = append(calls, l.await(unix.WNOWAIT)); guise.hidden {
		calls = append(calls, l.hideAgain(guise)...)
	}
	calls = append(calls, l.request(unix.PTRACE_SETOPTIONS, 0, options))
	calls = append(calls, l.leadToStop(sig)...)
	for _, n := range watchRegisters {
		if value, ok := d.Watchpoints[n]; ok {
			calls = append(calls, l.request(unix.PTRACE_POKEUSR, debugRegisters+8*n, value))
		}
	}
	if calls = append(calls, l.request(unix.PTRACE_SETSIGMASK, 8, amd64.Words(l.Mask))); d.Reported {
		calls = append(calls, l.await(0))
	}
	l.returned = true
	if err := l.debugger.Run(slices.Concat(guise.on, calls, guise.off)...); err != nil {
		return err
	} else if err := l.repeatStop(); err != nil || guise.mixed == nil {
		return err
	}
	return l.checkHidden(guise.mixed)
}

// firstRealTime is the kernel's SIGRTMIN.
const firstRealTime = 32

// leadingSignal returns the one that takes the thread back to its stop, if that is at a signal. Once the debugger has waited for
// the stop, only the siginfo tells which it was. A signal that needs no room in the queue then serves for a real-time one.
func (l *loan) leadingSignal() unix.Signal {
	if l.Debug.Stop != AtSignal {
		return 0
	}
	own := unix.Signal(le.Uint32(l.Debug.Info))
	if own < firstRealTime || !l.Debug.Reported {
		return own
	}
	status, _ := hostproc.ReadStatus(l.Tid) // The attach tells of one that has gone.
	for _, sig := range []unix.Signal{unix.SIGSTKFLT, unix.SIGPWR, unix.SIGXFSZ, unix.SIGWINCH} {
		if status.Pending&(1<<(sig-1)) == 0 {
			return sig
		}
	}
	return own
}

// lacksRoomForItsSignal reports whether the thread would take a queued one in place of that which leads it back.
func (l *loan) lacksRoomForItsSignal() bool {
	sig := l.leadingSignal()
	if sig < firstRealTime {
		return false
	}
	status, _ := hostproc.ReadStatus(l.Tid) // One that has gone has none.
	return status.Pending&(1<<(sig-1)) != 0 && hostproc.SignalQueueIsFull(l.Tid)
}

// queueInFront queues a real-time signal before those of its number that wait for the thread, and reports whether there were
// any and it could. The kernel only appends, so the thread takes each of the others and sends it to itself again.
func (l *loan) queueInFront(info []byte) (bool, error) {
	l.ahead.noSignals = false // Some may have come in the pause.
	waiting, err := l.Pending(false)
	sig := le.Uint32(info)
	send := func(info []byte) inject.Call {
		return inject.NewCall(unix.SYS_RT_TGSIGQUEUEINFO, l.PidOf(l.Process), l.IDOf(l.Thread), sig, info)
	}
	var rotation []inject.Call
	for _, other := range waiting {
		if le.Uint32(other[:]) == sig {
			rotation = append(rotation, inject.NewCall(unix.SYS_RT_SIGTIMEDWAIT, amd64.Words(1<<(sig-1)), nil, amd64.Words(0, 0), 8), send(other[:]))
		}
	}
	if err != nil || len(rotation) == 0 {
		return false, err
	}
	if err := l.Run(send(info)); errors.Is(err, unix.EAGAIN) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, l.Run(rotation...)
}

// queueRealTime sends the parked thread the signal at which it is to stop. The program may have reached its limit on queued
// signals, which binds only those for one thread. No other thread of its process runs, and so none takes the signal.
func (l *loan) queueRealTime(sig unix.Signal) error {
	status, err := hostproc.ReadStatus(l.Tid)
	if err == nil {
		err = unix.Tgkill(int(status.Tgid), int(l.Tid), sig)
	}
	if errors.Is(err, unix.EAGAIN) {
		return unix.Kill(int(l.Tid), sig)
	}
	return err
}

// leaveParked lets the thread go into its loop. It runs on its tracer.
func (l *loan) leaveParked() error {
	if l.Process != nil { // Yama lets a program attach only to its descendants, and to those who ask for it.
		if _, err := l.step(inject.NewCall(unix.SYS_PRCTL, unix.PR_SET_PTRACER, l.PidOf(l.debugger.Process))); err != nil {
			return err
		}
	}
	l.state = ended
	return l.tracer.ask(l.masking(amd64.AllSignals), l.operation(unix.PTRACE_SETREGS, 0, amd64.RegsBytes(new(l.looping()))), l.order(unix.PTRACE_DETACH, 0))
}

// leadToStop returns the debugger's calls that take the newly attached thread to its stop, with its registers.
func (l *loan) leadToStop(sig unix.Signal) (calls []inject.Call) {
	d, regs, stop := l.Debug, l.Regs, l.Debug.Stop
	entry := l.Regs
	if l.Waiting() {
		const entering = ^uint64(unix.ENOSYS) + 1
		entry.Orig_rax, entry.Rax = amd64.Rewound(regs).Rax, entering
	}
	asks := d.Options&unix.PTRACE_O_TRACESECCOMP != 0 && l.filters.Judge(entry) == seccomp.Traced
	// The stop has interrupted a call whose start the debugger has seen. It starts again unseen.
	if l.Waiting() && d.Resume != 0 && !d.listens() && asks {
		stop, regs = AtFilter, entry
	} else if l.Waiting() && stop == AtExit {
		stop, regs = AtEntry, entry
	}
	from := func(regs unix.PtraceRegs) inject.Call {
		return l.request(unix.PTRACE_SETREGS, 0, amd64.RegsBytes(&regs))
	}
	next := func(op int) []inject.Call { return []inject.Call{l.request(op, 0, 0), l.await(unix.WNOWAIT)} }
	calls = []inject.Call{from(l.parked(parkingCall, unix.SYS_GETPID))}
	switch {
	case stop == AtFilter && asks:
		again := regs
		again.Rip, again.Rax, again.Orig_rax = regs.Rip-2, regs.Orig_rax, amd64.NoSyscall
		calls = append([]inject.Call{from(again)}, next(unix.PTRACE_CONT)...)
	case stop == AtFilter && int32(regs.Orig_rax) < 0, d.Emulated: // The call is not made, and meets no filter.
		calls = append(calls, next(unix.PTRACE_SYSEMU)...)
	case stop == AtFilter, stop == AtEntry: // The filters judge a call again that the debugger has changed.
		calls = append(calls, next(unix.PTRACE_SYSCALL)...)
	case stop == AtExit:
		calls = slices.Concat(calls, next(unix.PTRACE_SYSEMU), next(unix.PTRACE_SYSCALL))
	case stop == AtTrap:
		calls = nil
	case stop == AtJobStop:
		calls = l.joinJobStop()
	case stop == AtSignal:
		calls = []inject.Call{l.request(unix.PTRACE_SETSIGMASK, 8, amd64.Words(amd64.AllSignals&^(1<<(sig-1))))}
		if sig < firstRealTime {
			calls = append(calls, inject.NewCall(unix.SYS_TKILL, l.id(), sig))
		}
		calls = append(calls, next(unix.PTRACE_CONT)...)
	}
	if d.Info != nil {
		calls = append(calls, l.request(unix.PTRACE_SETSIGINFO, 0, d.Info))
	}
	return append(calls, from(regs))
}

// resume lets a thread that has been given back run, if it did before.
func (l *loan) resume() error {
	d := l.Debug
	if l.Process != nil && l.Process.made {
		if _, err := l.debugger.Call(unix.SYS_PTRACE, unix.PTRACE_SETOPTIONS, l.id(), 0, d.Options); err != nil {
			return err
		}
	}
	if d.Resume == 0 || d.Stop == AtExit && !l.Waiting() {
		return nil
	}
	if d.listens() {
		return l.listen()
	}
	if l.Process != nil {
		l.noteAlarm()
	}
	_, err := l.debugger.Call(unix.SYS_PTRACE, d.Resume, l.id(), 0, 0)
	return err
}

// listen has the debugger wait for the end of the thread's job control stop. If that has come during the pause, it gets a stop that says so.
func (l *loan) listen() error {
	var info ptrace.Siginfo
	err := l.debugger.Run(l.request(unix.PTRACE_GETSIGINFO, 0, info[:]), l.request(unix.PTRACE_LISTEN, 0, 0))
	if err == nil && info.Signal() == unix.SIGTRAP {
		err = l.debugger.Run(l.request(unix.PTRACE_INTERRUPT, 0, 0))
	}
	return err
}

// eachLoan calls f for each of loans, with a debugger that can make calls. A thread that has been killed is
// passed over. After any other failure the tree is killed, and so restored: it must not run on without its debugger.
func (g *Group) eachLoan(loans []*loan, f func(*loan) error) (err error) {
	for _, l := range loans {
		failure := g.alone(l.debugger, func() error { return f(l) })
		if status, _ := hostproc.ReadStatus(l.Tid); failure != nil && status.State != 0 && status.State != 'Z' {
			err = errors.Join(err, fmt.Errorf("give pid %d back to its debugger: %w", l.NSTid, failure))
		}
	}
	if err != nil {
		g.loans = nil
		_ = unix.Kill(int(g.root), unix.SIGKILL) // It may have ended.
	}
	return unlessGone(err)
}

// returnLoans gives every borrowed thread back, still stopped. No scratch memory is mapped before or after.
func (g *Group) returnLoans() error {
	if g.discard {
		return nil
	}
	// The way back to a job's stop stops the thread's siblings, of which only those at that stop may have been given back.
	var atJobStop, others []*loan
	for _, l := range g.loans {
		if !l.returned && l.Debug.Stop == AtJobStop {
			atJobStop = append(atJobStop, l)
		} else if !l.returned {
			others = append(others, l)
		}
	}
	tidily := func(step func(*loan) error) func(*loan) error {
		return func(l *loan) error { return errors.Join(step(l), l.debugger.do(l.debugger.unmapScratch)) }
	}
	if err := g.eachLoan(slices.Concat(atJobStop, others), tidily((*loan).giveBack)); err != nil {
		return err
	}
	return g.eachLoan(atJobStop, tidily((*loan).rejoinJobStop))
}

// settleLoans is the last step before the threads are let go.
func (g *Group) settleLoans() error {
	if len(g.loans) == 0 || g.discard {
		return nil
	}
	if err := g.returnLoans(); err != nil {
		return err
	}
	err := g.eachLoan(g.loans, (*loan).resume)
	g.loans = nil
	return errors.Join(err, g.stakeRoot(false))
}

// stakeRoot tells the ptrace server whether to kill the tree if the caller dies, since only the caller could give the loans back.
func (g *Group) stakeRoot(staked bool) error {
	if g.options.Direct {
		return nil
	}
	stake := ptrace.Operation{Request: ptrace.Request{Op: ptrace.OpStake}}
	if staked {
		stake.Tid = g.root
	}
	return g.tracers[0].do(func() error { return g.tracers[0].ask(stake) })
}

// starved reports whether t, or a thread for which a debugger may be waiting, waits only for a processor.
func (g *Group) starved(t *Thread) bool {
	runnable := func(t *Thread) bool {
		status, _ := hostproc.ReadStatus(t.Tid) // One that has gone has no state.
		return status.State == 'R'
	}
	return runnable(t) || slices.ContainsFunc(g.loans, func(l *loan) bool { return l.debugger == t && runnable(l.Thread) })
}

// id returns what its debugger knows the thread by.
func (l *loan) id() int32 { return l.debugger.IDOf(l.Thread) }
