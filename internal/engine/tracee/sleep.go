package tracee

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// A Sleep is a thread's wait in a call that has had no effect so far. It is read from the kernel's
// memory, and tells what a stop would find if it interrupted that call. It never changes.
type Sleep struct {
	// Regs are what [Thread.Portable] would return.
	Regs unix.PtraceRegs
	Mask uint64
	Rseq Rseq

	pulse     pulse
	stopped   unix.PtraceRegs // What the thread's Regs would be.
	tagged    bool            // An earlier stop has seen this call.
	exposed   bool            // Something other than a thread of the tree, or its timeout, can end it.
	fragile   bool            // Any wake makes it fail.
	remainder remainder
	deadline  time.Duration // On the caller's monotonic clock, or 0.
}

// A timeout is how a call says when it gives up.
type timeout int

const (
	never timeout = iota
	relative
	absolute
)

// A sleepKind describes a call as it sleeps with some arguments.
type sleepKind struct {
	restart uint64 // What the kernel leaves in RAX when it is interrupted.
	timeout timeout
	exposed bool
}

func timeoutIf(given bool) timeout {
	if given {
		return relative
	}
	return never
}

// kindOf describes the call nr of the thread tid, unless that may have done part of its work.
func kindOf(tid pidns.HostPID, nr uint32, regs *unix.PtraceRegs) (_ sleepKind, known bool) {
	const futexWait, futexWaitBitset, futexCommand = 0, 9, 0x7f
	switch nr {
	case unix.SYS_PAUSE, unix.SYS_RT_SIGSUSPEND:
		return sleepKind{restart: restartNoHand}, true
	case unix.SYS_RT_SIGTIMEDWAIT:
		return sleepKind{restartNoHand, timeoutIf(regs.Rdx != 0), false}, true
	case unix.SYS_WAIT4, unix.SYS_WAITID:
		return sleepKind{restart: restartSys}, true
	case unix.SYS_NANOSLEEP:
		return sleepKind{restartBlock, relative, false}, true
	case unix.SYS_CLOCK_NANOSLEEP: // One on a clock of processor time has no timer to be found.
		if regs.Rsi&unix.TIMER_ABSTIME != 0 {
			return sleepKind{restartNoHand, absolute, false}, true
		}
		return sleepKind{restartBlock, relative, false}, true
	case unix.SYS_FUTEX:
		command := regs.Rsi & futexCommand
		kind := sleepKind{restartBlock, relative, false}
		if regs.R10 == 0 {
			kind = sleepKind{restart: restartSys}
		} else if command == futexWaitBitset {
			kind.timeout = absolute
		}
		return kind, command == futexWait || command == futexWaitBitset
	case unix.SYS_POLL:
		return sleepKind{restartBlock, timeoutIf(int32(regs.Rdx) >= 0), regs.Rsi != 0}, true
	case unix.SYS_PPOLL:
		return sleepKind{restartNoHand, timeoutIf(regs.Rdx != 0), regs.Rsi != 0}, true
	case unix.SYS_SELECT, unix.SYS_PSELECT6:
		return sleepKind{restartNoHand, timeoutIf(regs.R8 != 0), regs.Rdi != 0}, true
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		return sleepKind{restartNoHand, timeoutIf(int32(regs.R10) >= 0), true}, true
	case unix.SYS_EPOLL_PWAIT2:
		return sleepKind{restartNoHand, timeoutIf(regs.R10 != 0), true}, true
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_ACCEPT, unix.SYS_ACCEPT4:
		return kindOfRead(tid, regs.Rdi, 0)
	case unix.SYS_RECVFROM:
		return kindOfRead(tid, regs.Rdi, regs.R10)
	case unix.SYS_RECVMSG:
		return kindOfRead(tid, regs.Rdi, regs.Rdx)
	}
	return sleepKind{}, false
}

// kindOfRead knows the reads that have no timeout, and return with their first byte.
func kindOfRead(tid pidns.HostPID, number, flags uint64) (_ sleepKind, known bool) {
	thread, err := unix.PidfdOpen(int(tid), unix.PIDFD_THREAD)
	if err != nil {
		return sleepKind{}, false
	}
	defer unix.Close(thread)
	fd, err := unix.PidfdGetfd(thread, int(int32(number)), 0)
	if err != nil {
		return sleepKind{}, false
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	kind := sleepKind{restart: restartSys, exposed: true}
	if unix.Fstat(fd, &st) != nil {
		return kind, false
	}
	switch st.Mode & unix.S_IFMT {
	case unix.S_IFIFO: // The worker's own ends are still in a pause.
		return sleepKind{restart: restartSys}, true
	case unix.S_IFSOCK:
		least, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT) // It is 0 after an error.
		limit, err := unix.GetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO)
		return kind, err == nil && limit.Nano() == 0 && least == 1 && flags&unix.MSG_WAITALL == 0
	case unix.S_IFCHR:
		modes, err := unix.IoctlGetTermios(fd, unix.TCGETS)
		return kind, err == nil && (modes.Lflag&unix.ICANON != 0 || modes.Cc[unix.VMIN] == 1)
	}
	return kind, st.Mode&unix.S_IFMT == 0 // Such as an eventfd.
}

// sleepOf describes the sleep of the thread tid, which had that pulse, and its held file. Either may be nil.
// offset is the tree's monotonic clock less the caller's.
func sleepOf(tid pidns.HostPID, p pulse, offset time.Duration) (*Sleep, *heldFile) {
	const userCS64, trapFlag, selector, compatCall = 0x33, 0x100, 0xffff, 2
	v := tasks()
	var r kernel.Reader
	row, now := v.sleep.read(tid, p.address, nil)
	stack := r.Stack(p.address, row.Word(v.stack, 0), row.Word(v.stack, 1))
	s := &Sleep{pulse: p, Rseq: Rseq{row.Word(v.rseq, 0), uint32(row.Word(v.rseq, 1)), uint32(row.Word(v.rseq, 2))}}
	regs := &s.stopped
	copy(regsBytes(regs), stack.Registers())
	regs.Cs, regs.Ss = regs.Cs&selector, regs.Ss&selector
	copy(regsBytes(regs)[21*8:], row.Bytes(v.segments))
	if now != p || r.Err != nil || regs.Cs != userCS64 || !settable(regs) || regs.Eflags&trapFlag != 0 || int64(regs.Rax) != -int64(unix.ENOSYS) || row.Word(v.stack, 2)&compatCall != 0 {
		return nil, nil // The last two tell a SYSCALL instruction from a fault and from INT 0x80.
	}
	nr, known := originalCall(regs)
	if s.tagged = hasTag(regs); !known {
		return nil, nil
	}
	kind, known := kindOf(tid, nr, regs)
	if known && kind.hasTimeout() {
		s.deadline, known = deadlineOf(&r, stack)
	}
	s.remainder = remainderOf(tid, regs)
	hold := heldFileOf(tid, p, nr, regs, stack)
	if r.Err != nil || !p.lasts(tid) {
		return nil, nil
	} else if !known {
		return nil, hold
	}
	s.exposed, s.Mask = kind.exposed, row.Word(v.masks, 0)
	if nr == unix.SYS_RT_SIGTIMEDWAIT {
		s.Mask = row.Word(v.masks, 1)
	} else if nr == unix.SYS_RT_SIGSUSPEND || row.Word(v.masks, 3) != 0 { // The first sets that flag only as it wakes.
		s.Mask = row.Word(v.masks, 2)
	}
	s.fragile = kind.restart == restartNoHand && failsOnStop(nr)
	s.deadline = kind.interrupt(regs, nr, s.deadline, offset)
	s.Regs, _ = (&midCall{Regs: regs, Notes: new(Notes)}).Portable() // Its only error is for a call that is not known.
	return s, hold
}

func deadlineOf(r *kernel.Reader, stack kernel.Stack) (deadline time.Duration, found bool) {
	var now unix.Timespec
	clock, at, found := r.Timeout(stack)
	if !found || clock == unix.CLOCK_MONOTONIC {
		return at, found
	}
	err := unix.ClockGettime(clock, &now)
	return Monotonic() + min(at-time.Duration(now.Nano()), 1<<62), err == nil
}

// interrupt does to the registers what the kernel and [Thread.Hide] would, if they interrupted the call nr. It takes and returns
// the deadline of the sleep on the caller's monotonic clock. offset is the tree's less that.
func (kind sleepKind) interrupt(regs *unix.PtraceRegs, nr uint32, deadline, offset time.Duration) time.Duration {
	_, mark := splitCall(regs)
	now := Monotonic()
	if mark == tagSeen {
		mark = 0
	}
	if mark&tagTimed != 0 {
		deadline = min(deadline, now+mark.left(now+offset))
	} else if kind.timeout == relative {
		mark |= timedTag(now+offset, max(deadline-now, 0))
	}
	if mark&tagTimed != 0 && waits[nr].failsOnStop {
		mark |= tagAlarm
	}
	if regs.Rax = kind.restart; kind.restart == restartBlock {
		mark |= tag(slices.Index(blockCalls[1:], nr)+1) << tagKindBit
		nr, regs.Rax = unix.SYS_RESTART_SYSCALL, restartNoHand
	}
	regs.Orig_rax = joinCall(nr, max(mark, tagSeen))
	return deadline
}

// hasTimeout reports whether the call gives up by itself.
func (kind sleepKind) hasTimeout() bool { return kind.timeout != never }
