package tracee

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// A program goes on being traced when it changes its user or stops being dumpable, but the kernel would not
// let its debugger attach anew. To give such a thread back, the debugger takes on its ids as the real ones,
// which touches none of its capabilities, and the thread is dumpable until the attach is over.

// A disguise is what a debugger needs to attach to a thread. The zero value is none.
type disguise struct {
	on, off []Call
	hidden  bool // The thread is not dumpable.
}

// access returns a call of the debugger's that meets the kernel's check for an attach.
func (l *loan) access() Call {
	return NewCall(unix.SYS_KCMP, l.NSTid, l.NSTid, int(AddressSpace), 0, 0)
}

// isStranger reports whether the debugger needs a disguise.
func (l *loan) isStranger() (bool, error) {
	c := l.access()
	_, err := l.debugger.Call(c.Nr, c.Args...)
	if errors.Is(err, unix.EPERM) {
		return true, nil
	}
	return false, err
}

// findDisguise returns one that it has tried on, or refuses the thread.
func (l *loan) findDisguise() (d disguise, err error) {
	if d.on, d.off, err = l.swapIDs(); err != nil {
		return d, err
	}
	results, err := l.debugger.Batch(slices.Concat(d.on, []Call{l.access()}, d.off))
	for i, r := range results {
		if i == len(d.on) && errors.Is(r.Err, unix.EPERM) {
			d.hidden = true
		} else if r.Err != nil {
			return d, r.Err
		}
	}
	if err == nil && d.hidden && l.stopsOfHiding() == 0 {
		err = Unsupported("it undumpable under a seccomp filter that forbids prctl")
	}
	return d, err
}

// swapIDs returns the calls that give the debugger the thread's ids as its real ones, and those that undo them.
func (l *loan) swapIDs() (on, off []Call, err error) {
	const keep, setIDs = -1, 1<<unix.CAP_SETUID | 1<<unix.CAP_SETGID
	uids, gids, errIDs := ReadIDs(l.Tid)
	ownUIDs, ownGIDs, errOwnIDs := ReadIDs(l.debugger.Tid)
	status, errStatus := ReadStatus(l.Tid)
	own, errOwn := ReadStatus(l.debugger.Tid)
	euid, err := l.debugger.Call(unix.SYS_GETEUID)
	root := ownUIDs.Effective
	switch err = errors.Join(errIDs, errOwnIDs, errStatus, errOwn, err); {
	case err != nil:
		return nil, nil, err
	case !uids.uniform() || !gids.uniform():
		return nil, nil, Unsupported("it while its real, effective and saved ids differ")
	case status.CapPermitted&^own.CapPermitted != 0:
		return nil, nil, Unsupported("it with a capability that the debugger lacks")
	case uids.Real == ownUIDs.Real && gids.Real == ownGIDs.Real:
		return nil, nil, nil
	// Any change of ids also sets those for files, and a user's could cost it its capabilities.
	case euid != 0 || own.CapEffective&setIDs != setIDs || ownUIDs.Files != ownUIDs.Effective || ownGIDs.Files != ownGIDs.Effective:
		return nil, nil, Unsupported("it under ids that the debugger cannot take on")
	}
	become := func(uid, gid uint32) []Call {
		return []Call{NewCall(unix.SYS_SETRESUID, uid-root, keep, keep), NewCall(unix.SYS_SETRESGID, gid-root, keep, keep)}
	}
	return become(uids.Real, gids.Real), become(ownUIDs.Real, ownGIDs.Real), nil
}

// reveal makes the thread dumpable, while the caller still traces it.
func (l *loan) reveal() error {
	return l.tracer.group.alone(l.Thread, func() error {
		_, err := l.Call(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 1)
		return err
	})
}

// hiding returns the registers with which the thread undoes reveal.
func (l *loan) hiding() unix.PtraceRegs {
	regs := l.parked(parkingCall, unix.SYS_PRCTL)
	regs.Rdi, regs.Rsi, regs.Rdx, regs.R10, regs.R8, regs.R9 = unix.PR_SET_DUMPABLE, 0, 0, 0, 0, 0
	return regs
}

// stopsOfHiding returns how often that call stops for the debugger, or 0 if the thread's filters do not let it through.
func (l *loan) stopsOfHiding() int {
	regs := l.hiding()
	regs.Rip, regs.Orig_rax = regs.Rip+2, regs.Rax
	switch l.filters.judge(regs) {
	case allowed, logged:
		return 2
	case traced:
		return 3
	default:
		return 0
	}
}

// hideAgain returns the debugger's calls that lead the newly attached thread through that call, and to the stop of an attach again.
func (l *loan) hideAgain() []Call {
	calls := []Call{l.request(unix.PTRACE_SETOPTIONS, 0, unix.PTRACE_O_TRACESECCOMP), l.request(unix.PTRACE_SETREGS, 0, regsBytes(new(l.hiding())))}
	for range l.stopsOfHiding() {
		calls = append(calls, l.request(unix.PTRACE_SYSCALL, 0, 0), l.await(unix.WNOWAIT))
	}
	stop := NewCall(unix.SYS_TKILL, l.NSTid, unix.SIGSTOP)
	if l.Debug.Seized {
		stop = l.request(unix.PTRACE_INTERRUPT, 0, 0)
	}
	return append(calls, stop, l.request(unix.PTRACE_CONT, 0, 0), l.await(unix.WNOWAIT))
}
