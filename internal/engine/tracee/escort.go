package tracee

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// escortOptions follow new threads. They leave out PTRACE_O_EXITKILL, because only the
// tracer's end lets go of a sleeping thread without interrupting its call.
const escortOptions = unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_TRACECLONE

// A Gate hears of a 64-bit system call that a thread of the process with the host's id pid is
// about to make, and reports whether it may. Every thread's next call waits for the answer.
type Gate func(pid int, nr uint64, args [6]uint64) bool

// Escort starts the threads from [Thread.Clone], and returns once until is closed. Meanwhile each
// of their system calls has to pass the gate. A thread stands still until the group's release,
// which must follow, if its call does not pass or it meets a signal for which it has no handler.
// The gate must refuse whatever makes a process or executes a program.
func (g *Group) Escort(gate Gate, until <-chan struct{}) error {
	if err := g.Tidy(); err != nil {
		return err
	}
	return g.onTracers(func(tr *tracer) error {
		e := &escort{tracer: tr, gate: gate, pids: map[int]int{}, signals: map[int]unix.Signal{}}
		for _, t := range tr.threads {
			if err := unlessGone(e.start(t)); err != nil {
				return err
			}
		}
		return e.follow(until)
	}, nil)
}

type escort struct {
	*tracer
	gate    Gate
	pids    map[int]int         // The process of each thread that has made a call.
	signals map[int]unix.Signal // Those that threads stand still to take.
}

func (e *escort) start(t *Thread) error {
	switch {
	case t.state != stopped:
		return nil
	case !t.Process.made:
		return t.detach()
	case t.Regs.Rip == 0:
		return fmt.Errorf("pid %d has no program", t.NSTid)
	}
	if err := errors.Join(t.putBack(), ptrace(unix.PTRACE_SETOPTIONS, t.Tid, 0, escortOptions)); err != nil {
		return err
	}
	if t.jobStop != 0 {
		return nil
	}
	// The interrupt takes it through the kernel's code for signals, which restarts its call.
	t.state = running
	return errors.Join(ptrace(unix.PTRACE_INTERRUPT, t.Tid, 0, 0), ptrace(unix.PTRACE_SYSCALL, t.Tid, 0, 0))
}

func (e *escort) follow(until <-chan struct{}) (err error) {
	for b := newBackoff(); err == nil; {
		select {
		case <-until:
			for tid, sig := range e.signals { // The tracer's end would drop them.
				err = errors.Join(err, unlessGone(ptrace(unix.PTRACE_DETACH, tid, 0, uintptr(sig))))
			}
			return err
		default:
		}
		if tid, event := waitAny(); tid == 0 {
			b.wait()
		} else {
			err, b = unlessGone(e.handle(&Thread{Tid: tid, tracer: e.tracer}, event)), newBackoff()
		}
	}
	return err
}

// handle lets a thread go on from an event, or leaves it stopped.
func (e *escort) handle(t *Thread, event event) (err error) {
	pass, sig := true, event.signal()
	switch {
	case event.isExit():
		delete(e.pids, t.Tid)
		delete(e.signals, t.Tid)
		return nil
	case event.isSyscall():
		pass, err = e.admit(t)
	case event.isTrap():
		pass = unix.Signal(event.status&0xff) == unix.SIGTRAP // Any other is a job control stop.
	case sig != 0:
		status, err := ReadStatus(t.Tid)
		if err != nil {
			return err
		}
		if status.Caught&(1<<(sig-1)) != 0 {
			break
		}
		// It would end or stop the process, or else is ignored and only reported to a tracer.
		e.signals[t.Tid] = sig
		if err := t.getRegs(&t.Regs); err != nil || !undoInterruption(&t.Regs) {
			return err
		}
		return t.setRegs(&t.Regs)
	}
	if err != nil || !pass {
		return err
	}
	return ptrace(unix.PTRACE_SYSCALL, t.Tid, 0, uintptr(sig))
}

// admit reports whether a thread may go on from the start or end of a system call.
func (e *escort) admit(t *Thread) (bool, error) {
	var info [88]byte // struct ptrace_syscall_info
	if err := ptraceBuffer(unix.PTRACE_GET_SYSCALL_INFO, t.Tid, uintptr(len(info)), info[:]); err != nil || info[0] != unix.PTRACE_SYSCALL_INFO_ENTRY {
		return true, err
	}
	if e.pids[t.Tid] == 0 {
		status, err := ReadStatus(t.Tid)
		if err != nil {
			return false, err
		}
		e.pids[t.Tid] = status.Tgid
	}
	var args [6]uint64
	for i := range args {
		args[i] = le.Uint64(info[32+8*i:])
	}
	return le.Uint32(info[4:]) == unix.AUDIT_ARCH_X86_64 && e.gate(e.pids[t.Tid], le.Uint64(info[24:]), args), nil
}
