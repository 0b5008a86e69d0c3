package restart

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A timeout is how a call says when it gives up.
type timeout int

const (
	never timeout = iota
	relative
	absolute
)

// A sleepKind describes a call as it sleeps with some arguments.
type sleepKind struct {
	Restart uint64 // What the kernel leaves in RAX when it is interrupted.
	timeout timeout
	Exposed bool
}

func timeoutIf(given bool) timeout {
	if given {
		return relative
	}
	return never
}

// KindOf describes the call nr of the thread tid, unless that may have done part of its work.
func KindOf(tid pidns.HostPID, nr uint32, regs *unix.PtraceRegs) (_ sleepKind, known bool) {
	const futexWait, futexWaitBitset, futexCommand = 0, 9, 0x7f
	switch nr {
	case unix.SYS_PAUSE, unix.SYS_RT_SIGSUSPEND:
		return sleepKind{Restart: amd64.RestartNoHand}, true
	case unix.SYS_RT_SIGTIMEDWAIT:
		return sleepKind{amd64.RestartNoHand, timeoutIf(regs.Rdx != 0), false}, true
	case unix.SYS_WAIT4, unix.SYS_WAITID:
		return sleepKind{Restart: amd64.RestartSys}, true
	case unix.SYS_NANOSLEEP:
		return sleepKind{amd64.RestartBlock, relative, false}, true
	case unix.SYS_CLOCK_NANOSLEEP: // One on a clock of processor time has no timer to be found.
		if regs.Rsi&unix.TIMER_ABSTIME != 0 {
			return sleepKind{amd64.RestartNoHand, absolute, false}, true
		}
		return sleepKind{amd64.RestartBlock, relative, false}, true
	case unix.SYS_FUTEX:
		command := regs.Rsi & futexCommand
		kind := sleepKind{amd64.RestartBlock, relative, false}
		if regs.R10 == 0 {
			kind = sleepKind{Restart: amd64.RestartSys}
		} else if command == futexWaitBitset {
			kind.timeout = absolute
		}
		return kind, command == futexWait || command == futexWaitBitset
	case unix.SYS_POLL:
		return sleepKind{amd64.RestartBlock, timeoutIf(int32(regs.Rdx) >= 0), regs.Rsi != 0}, true
	case unix.SYS_PPOLL:
		return sleepKind{amd64.RestartNoHand, timeoutIf(regs.Rdx != 0), regs.Rsi != 0}, true
	case unix.SYS_SELECT, unix.SYS_PSELECT6:
		return sleepKind{amd64.RestartNoHand, timeoutIf(regs.R8 != 0), regs.Rdi != 0}, true
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		return sleepKind{amd64.RestartNoHand, timeoutIf(int32(regs.R10) >= 0), true}, true
	case unix.SYS_EPOLL_PWAIT2:
		return sleepKind{amd64.RestartNoHand, timeoutIf(regs.R10 != 0), true}, true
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
	kind := sleepKind{Restart: amd64.RestartSys, Exposed: true}
	if unix.Fstat(fd, &st) != nil {
		return kind, false
	}
	switch st.Mode & unix.S_IFMT {
	case unix.S_IFIFO: // The worker's own ends are still in a pause.
		return sleepKind{Restart: amd64.RestartSys}, true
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

// Interrupt does to the registers what the kernel and [Thread.Hide] would, if they interrupted the call nr. It takes and returns
// the deadline of the sleep on the caller's monotonic clock. offset is the tree's less that.
func (kind sleepKind) Interrupt(regs *unix.PtraceRegs, nr uint32, deadline, offset time.Duration) time.Duration {
	_, mark := splitCall(regs)
	now := hostproc.Monotonic()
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
	if regs.Rax = kind.Restart; kind.Restart == amd64.RestartBlock {
		mark |= tag(slices.Index(blockCalls[1:], nr)+1) << tagKindBit
		nr, regs.Rax = unix.SYS_RESTART_SYSCALL, amd64.RestartNoHand
	}
	regs.Orig_rax = joinCall(nr, max(mark, tagSeen))
	return deadline
}

// HasTimeout reports whether the call gives up by itself.
func (kind sleepKind) HasTimeout() bool { return kind.timeout != never }
