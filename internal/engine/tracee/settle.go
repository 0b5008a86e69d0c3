package tracee

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// settle completes what is known of stopped threads, and readies them for injected calls.
func (tr *tracer) settle(threads []*Thread, naps map[pidns.HostPID]restart.Nap) error {
	const dispatchSize, rseqSize = 32, 24
	threads = slices.DeleteFunc(threads, func(t *Thread) bool { return t.state == vforking || t.state == asleep })
	answers, err := tr.askEach(threads, func(list []ptrace.Operation, t *Thread) []ptrace.Operation {
		return append(list,
			t.operation(unix.PTRACE_GETREGS, 0, amd64.RegsBytes(&t.Regs)), // An exec by another thread may have replaced the one that was caught.
			t.operation(unix.PTRACE_GETSIGMASK, 8, make([]byte, 8)),
			t.operation(unix.PTRACE_GET_RSEQ_CONFIGURATION, rseqSize, make([]byte, rseqSize)),
			t.operation(unix.PTRACE_GET_SYSCALL_USER_DISPATCH_CONFIG, dispatchSize, make([]byte, dispatchSize)))
	})
	var changes []ptrace.Operation
	for i := 0; err == nil && i < len(threads); i++ {
		t, mask, rseq, dispatch := threads[i], answers[i][1].Buf, answers[i][2].Buf, answers[i][3].Buf
		t.Mask, t.Rseq = le.Uint64(mask), Rseq{le.Uint64(rseq), le.Uint32(rseq[8:]), le.Uint32(rseq[12:])}
		before := t.Regs
		if err = t.checkInjectable(dispatch); err == nil && !t.ownStop() {
			err = t.hideStop(naps[t.Tid])
		}
		if t.settled = err == nil; t.settled && t.Regs != before {
			changes = append(changes, t.operation(unix.PTRACE_SETREGS, 0, amd64.RegsBytes(&t.Regs)))
		}
	}
	return cmp.Or(err, tr.ask(changes...))
}

// hideStop changes the thread's Regs so that the stop does not show in what it was doing.
func (t *Thread) hideStop(n restart.Nap) error {
	call := t.interrupted()
	if call.Unwind(); t.Regs.Orig_rax == amd64.NoSyscall {
		return t.abortRseq()
	} else if t.endIfFileIsLost() {
		return nil
	}
	err := call.Hide(n, t.settled)
	if t.Sleep == nil { // A sleeper is stopped in the middle of a capture, when no mapping may change. It waits for the release.
		err = cmp.Or(err, call.KeepRemainder())
	}
	return err
}

// rescue settles a stopped thread that is about to go on unsettled, if its call would otherwise end short, lose its tag or start its timeout again.
func (g *Group) rescue(t *Thread) {
	nr := restart.CallNumber(&t.Regs)
	untagged := restart.FailsOnStop(nr) && !restart.HasTag(&t.Regs) && g.naps[t.Tid].Ends != 0
	if t.settled || t.lost || !t.interrupted().LeavingTransfer() && t.Regs.Rax != amd64.RestartBlock && !untagged && !t.interrupted().AwaitsFirstMessage() && !t.mayHaveLostItsFile() {
		return
	}
	var err error
	if t.Process != nil {
		err = t.tracer.settle([]*Thread{t}, g.naps)
	} else {
		g.lonely.Lock()
		defer g.lonely.Unlock()
		err = g.alone(t, func() error { return nil })
	}
	if unlessGone(err) != nil && !t.settled {
		slog.Warn("a stop could not be hidden from a thread: its call may end as after SIGSTOP", "host_tid", t.Tid, "call", nr, "error", err)
	}
}

// alone lets f make calls in a stopped thread, even if the group has not been assembled. Nothing is
// known then of who shares its memory, so only one such thread may go at a time.
func (g *Group) alone(t *Thread, f func() error) (err error) {
	if t.Process != nil {
		return f()
	}
	t.Status, _ = hostproc.ReadStatus(t.Tid) // Settling tells of one that is gone.
	t.NSTid, t.switches = t.Status.NSTid, t.Status.VoluntarySwitches
	p := newProcess(g, t.Status.Tgid, []*Thread{t}, newSpace(t.Tid))
	defer func() {
		if !t.lost {
			err = errors.Join(err, t.do(t.unmapScratch))
		}
		p.close()
		t.Process = nil
	}()
	if err := t.do(func() error { return t.tracer.settle([]*Thread{t}, g.naps) }); err != nil {
		return err
	}
	return f()
}

// seized reports whether the thread is a program's, and was neither made nor borrowed.
func (t *Thread) seized() bool { return t.Debug == nil && (t.Process == nil || !t.Process.made) }

// rescueRest is the last chance for the programs' threads that some failure has left unsettled, or that have stopped only since.
func (tr *tracer) rescueRest() error {
	for _, t := range tr.threads {
		if !t.seized() {
			continue
		}
		if t.state == running {
			_ = t.catch() // Its state has the outcome.
		}
		if t.state == stopped {
			tr.group.rescue(t)
		}
		if t.state == stopped && !t.lost && t.notes.OwesRemainder() && t.interrupted().KeepRemainder() == nil { // Otherwise it stays written.
			_ = t.setRegs(&t.Regs) // It may have been killed.
		}
	}
	return nil
}

// warnOfStraggler logs that a thread is let go with an interrupt on its way, which nothing will hide.
func (t *Thread) warnOfStraggler() {
	if worthWaiting(t.Tid) {
		status, _ := hostproc.ReadStatus(t.Tid) // It only adds to the message.
		slog.Warn("letting go of a thread that has not stopped: its call may end as after SIGSTOP", "host_tid", t.Tid, "pid", status.NSTid)
	}
}
