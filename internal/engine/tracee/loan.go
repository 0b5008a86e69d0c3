package tracee

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// A loan is a thread that is owed to a debugger in the tree. See debugged.go.
type loan struct {
	*Thread
	debugger *Thread
	parking  uint64 // The address of its loop.
	returned bool   // The debugger traces it again, and it is stopped.
}

// parkingCode is a loop of pause calls, at the end of the niche. Its call is at parkingCall.
var parkingCode = []byte{0xb8, unix.SYS_PAUSE, 0, 0, 0, 0x0f, 0x05, 0xeb, 0xf7}

const parkingCall = 5

// watchRegisters are the debug registers that hold state, in an order in which they can be set.
var watchRegisters = [...]int{0, 1, 2, 3, 6, 7}

// Owe has a thread from [Thread.Clone] traced by another, as d says, from the group's release on.
func (t *Thread) Owe(debugger *Thread, d *Debugging) {
	g := t.Process.group
	t.Debug, g.loans = d, append(g.loans, &loan{Thread: t, debugger: debugger})
}

// request returns a ptrace request of the debugger's for the thread.
func (l *loan) request(op int, addr, data any) Call {
	return NewCall(unix.SYS_PTRACE, op, l.NSTid, addr, data)
}

// await returns the debugger's wait for the thread's next stop.
func (l *loan) await(flags int) Call {
	return NewCall(unix.SYS_WAITID, unix.P_PID, l.NSTid, nil, unix.WSTOPPED|unix.WALL|flags, nil)
}

func (l *loan) writeParking() error {
	p := l.Process
	p.space.mu.Lock()
	defer p.space.mu.Unlock()
	niche, err := p.nicheLocked()
	if err == nil {
		l.parking = niche + nicheSize - uint64(len(parkingCode))
		_, err = p.WriteAt(parkingCode, int64(l.parking))
	}
	return err
}

// parked returns registers for an offset in the loop.
func (l *loan) parked(offset, rax uint64) []byte {
	regs := l.Regs
	regs.Rip, regs.Rax, regs.Orig_rax = l.parking+offset, rax, noSyscall
	return regsBytes(&regs)
}

// giveBack has the debugger attach, and lead the thread to its stop.
func (l *loan) giveBack() error {
	d, options := l.Debug, l.Debug.Options
	if l.Process != nil && l.Process.made {
		// It must not outlive a debugger that is discarded. And the restore has moved the niches.
		options |= unix.PTRACE_O_EXITKILL
		l.Process.space.niche, l.debugger.Process.space.niche = 0, 0
		if err := l.writeParking(); err != nil {
			return err
		}
	}
	if l.state == stopped {
		if err := l.do(l.leaveParked); err != nil {
			return err
		}
	}
	calls := []Call{l.request(unix.PTRACE_ATTACH, 0, 0)}
	if d.Seized {
		calls = []Call{l.request(unix.PTRACE_SEIZE, 0, 0), l.request(unix.PTRACE_INTERRUPT, 0, 0)}
	}
	calls = append(calls, l.await(unix.WNOWAIT), l.request(unix.PTRACE_SETOPTIONS, 0, options))
	calls = append(calls, l.leadToStop()...)
	for _, n := range watchRegisters {
		if value, ok := d.Watchpoints[n]; ok {
			calls = append(calls, l.request(unix.PTRACE_POKEUSR, debugRegisters+8*n, value))
		}
	}
	if calls = append(calls, l.request(unix.PTRACE_SETSIGMASK, 8, Words(l.Mask))); d.Reported {
		calls = append(calls, l.await(0))
	}
	l.returned = true
	return l.debugger.Run(calls...)
}

// leaveParked lets the thread go into its loop. It runs on its tracer.
func (l *loan) leaveParked() error {
	if l.Process != nil { // Yama lets a program attach only to its descendants, and to those who ask for it.
		if _, err := l.step(NewCall(unix.SYS_PRCTL, unix.PR_SET_PTRACER, l.debugger.Process.NSPid)); err != nil {
			return err
		}
	}
	l.state = ended
	return l.tracer.ask(l.masking(allSignals), l.operation(unix.PTRACE_SETREGS, 0, l.parked(0, 0)), l.order(unix.PTRACE_DETACH, 0))
}

// leadToStop returns the debugger's calls that take the newly attached thread to its stop, with its registers.
func (l *loan) leadToStop() (calls []Call) {
	d, regs, stop := l.Debug, l.Regs, l.Debug.Stop
	if stop == AtExit && l.Waiting() {
		// The stop has interrupted a call whose start the debugger has seen. It starts again unseen.
		const entering = ^uint64(unix.ENOSYS) + 1
		stop, regs.Orig_rax, regs.Rax = AtEntry, rewound(regs).Rax, entering
	}
	next := []Call{l.request(unix.PTRACE_SYSCALL, 0, 0), l.await(unix.WNOWAIT)}
	switch stop {
	case AtEntry, AtExit:
		calls = append([]Call{l.request(unix.PTRACE_SETREGS, 0, l.parked(parkingCall, unix.SYS_GETPID))}, next...)
		if stop == AtExit {
			calls = append(calls, next...)
		}
	case AtSignal:
		sig := le.Uint32(d.Info)
		calls = []Call{
			l.request(unix.PTRACE_SETSIGMASK, 8, Words(allSignals&^(1<<(sig-1)))), NewCall(unix.SYS_TKILL, l.NSTid, sig),
			l.request(unix.PTRACE_CONT, 0, 0), l.await(unix.WNOWAIT), l.request(unix.PTRACE_SETSIGINFO, 0, d.Info),
		}
	}
	return append(calls, l.request(unix.PTRACE_SETREGS, 0, regsBytes(&regs)))
}

// resume lets a thread that has been given back run, if it did before.
func (l *loan) resume() error {
	d := l.Debug
	if l.Process != nil && l.Process.made {
		if _, err := l.debugger.Call(unix.SYS_PTRACE, unix.PTRACE_SETOPTIONS, l.NSTid, 0, d.Options); err != nil {
			return err
		}
	}
	if d.Resume == 0 || d.Stop == AtExit && !l.Waiting() {
		return nil
	}
	if l.Process != nil {
		l.noteAlarm()
	}
	_, err := l.debugger.Call(unix.SYS_PTRACE, d.Resume, l.NSTid, 0, 0)
	return err
}

// eachLoan calls f for every loan, with a debugger that can make calls. A thread that has been killed is
// passed over. After any other failure the tree is killed, and so restored: it must not run on without its debugger.
func (g *Group) eachLoan(f func(*loan) error) (err error) {
	for _, l := range g.loans {
		failure := g.alone(l.debugger, func() error { return f(l) })
		if status, _ := ReadStatus(l.Tid); failure != nil && status.State != 0 && status.State != 'Z' {
			err = errors.Join(err, fmt.Errorf("give pid %d back to its debugger: %w", l.NSTid, failure))
		}
	}
	if err != nil {
		g.loans = nil
		_ = unix.Kill(g.root, unix.SIGKILL) // It may have ended.
	}
	return unlessGone(err)
}

// returnLoans gives every borrowed thread back, still stopped. No scratch memory is mapped before or after.
func (g *Group) returnLoans() error {
	if g.discard {
		return nil
	}
	return g.eachLoan(func(l *loan) error {
		if l.returned {
			return nil
		}
		return errors.Join(l.giveBack(), l.debugger.do(l.debugger.unmapScratch))
	})
}

// settleLoans is the last step before the threads are let go.
func (g *Group) settleLoans() error {
	if len(g.loans) == 0 || g.discard {
		return nil
	}
	if err := g.returnLoans(); err != nil {
		return err
	}
	err := g.eachLoan((*loan).resume)
	g.loans = nil
	return errors.Join(err, g.stakeRoot(false))
}

// stakeRoot tells the deputy whether to kill the tree if the caller dies, since only the caller could give the loans back.
func (g *Group) stakeRoot(staked bool) error {
	if g.options.Direct {
		return nil
	}
	stake := operation{request: request{op: opStake}}
	if staked {
		stake.tid = g.root
	}
	return g.tracers[0].do(func() error { return g.tracers[0].ask(stake) })
}
