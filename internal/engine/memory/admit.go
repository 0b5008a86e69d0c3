package memory

import (
	"bytes"
	"path"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
)

// harmless calls change no mapping, and wait for each page that they touch.
var harmless = func() (set [512]bool) {
	for _, nr := range []int{
		unix.SYS_READ, unix.SYS_WRITE, unix.SYS_PREAD64, unix.SYS_PWRITE64, unix.SYS_READV, unix.SYS_WRITEV, unix.SYS_PREADV, unix.SYS_PWRITEV,
		unix.SYS_CLOSE, unix.SYS_LSEEK, unix.SYS_IOCTL, unix.SYS_FCNTL, unix.SYS_FLOCK, unix.SYS_DUP, unix.SYS_DUP2, unix.SYS_DUP3,
		unix.SYS_PIPE, unix.SYS_PIPE2, unix.SYS_EVENTFD2, unix.SYS_SENDFILE, unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_FTRUNCATE, unix.SYS_FADVISE64,
		unix.SYS_STAT, unix.SYS_FSTAT, unix.SYS_LSTAT, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_STATFS, unix.SYS_FSTATFS,
		unix.SYS_ACCESS, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_READLINK, unix.SYS_READLINKAT, unix.SYS_GETDENTS64, unix.SYS_GETCWD,
		unix.SYS_MKDIR, unix.SYS_MKDIRAT, unix.SYS_RENAME, unix.SYS_RENAMEAT, unix.SYS_UNLINK, unix.SYS_UNLINKAT,
		unix.SYS_POLL, unix.SYS_PPOLL, unix.SYS_SELECT, unix.SYS_PSELECT6, unix.SYS_PAUSE, unix.SYS_WAIT4, unix.SYS_WAITID,
		unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2, unix.SYS_EPOLL_CTL, unix.SYS_EPOLL_CREATE1, unix.SYS_TIMERFD_SETTIME,
		unix.SYS_SOCKET, unix.SYS_SOCKETPAIR, unix.SYS_BIND, unix.SYS_LISTEN, unix.SYS_CONNECT, unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_SHUTDOWN,
		unix.SYS_SENDTO, unix.SYS_RECVFROM, unix.SYS_SENDMSG, unix.SYS_RECVMSG, unix.SYS_SENDMMSG, unix.SYS_RECVMMSG,
		unix.SYS_GETSOCKNAME, unix.SYS_GETPEERNAME, unix.SYS_GETSOCKOPT, unix.SYS_SETSOCKOPT,
		unix.SYS_RT_SIGACTION, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGRETURN, unix.SYS_RT_SIGTIMEDWAIT, unix.SYS_RT_SIGSUSPEND, unix.SYS_SIGALTSTACK,
		unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_RESTART_SYSCALL, unix.SYS_CLOCK_GETTIME, unix.SYS_GETTIMEOFDAY, unix.SYS_TIMES,
		unix.SYS_ALARM, unix.SYS_SETITIMER, unix.SYS_GETITIMER, unix.SYS_TIME, unix.SYS_UMASK, unix.SYS_GETPGRP,
		unix.SYS_GETPID, unix.SYS_GETPPID, unix.SYS_GETTID, unix.SYS_GETUID, unix.SYS_GETEUID, unix.SYS_GETGID, unix.SYS_GETEGID, unix.SYS_CAPGET,
		unix.SYS_GETRUSAGE, unix.SYS_GETRANDOM, unix.SYS_UNAME, unix.SYS_SYSINFO, unix.SYS_PRLIMIT64, unix.SYS_GETCPU, unix.SYS_MEMBARRIER,
		unix.SYS_SCHED_YIELD, unix.SYS_SCHED_GETAFFINITY, unix.SYS_SET_ROBUST_LIST, unix.SYS_RSEQ, unix.SYS_MPROTECT,
		unix.SYS_CLONE3, // The sandbox refuses it.
	} {
		set[nr] = true
	}
	return set
}()

// Admit is a [tracee.Gate]. It loads the pages that a call is about to unmap or discard. It
// refuses the calls that concern a whole address space or another process, and all rare ones.
func (l *Loader) Admit(pid pidns.HostPID, nr uint64, args [6]uint64) bool {
	pass := l.admit(pid, nr, args)
	if !pass {
		l.Hurry()
	}
	return pass
}

func (l *Loader) admit(pid pidns.HostPID, nr uint64, args [6]uint64) bool {
	s := l.spaces[pid] // nil if it was loaded at once
	need := func(addr, size uint64) bool {
		start := page.Floor(min(addr, top))
		return s == nil || s.need(l.ctx, page.Range{Start: start, End: page.Ceil(min(addr, top) + min(size, top))})
	}
	switch nr {
	case unix.SYS_MUNMAP, unix.SYS_MADVISE, unix.SYS_MINCORE:
		return need(args[0], args[1])
	case unix.SYS_MMAP:
		return args[3]&unix.MAP_FIXED == 0 || need(args[0], args[1])
	case unix.SYS_BRK:
		return s == nil || args[0] == 0 || args[0] >= s.heapEnd || need(args[0], s.heapEnd-args[0])
	case unix.SYS_CLONE:
		return args[0]&(unix.CLONE_THREAD|unix.CLONE_UNTRACED|unix.CLONE_VFORK|unix.CSIGNAL) == unix.CLONE_THREAD
	case unix.SYS_FUTEX: // The other operations write to their word in a way that cannot wait.
		const wait, wake, waitBitset, wakeBitset, flags = 0, 1, 9, 10, 128 | 256
		op := uint32(args[1]) &^ flags
		return op == wait || op == wake || op == waitBitset || op == wakeBitset
	case unix.SYS_KILL: // Signal 0 only asks whether the process exists.
		return int32(args[1]) == 0
	case unix.SYS_TGKILL: // A tracer does not hear of these two in time.
		return unix.Signal(int32(args[2])) != unix.SIGKILL && unix.Signal(int32(args[2])) != unix.SIGCONT
	case unix.SYS_PRCTL:
		return args[0] == unix.PR_SET_NAME || args[0] == unix.PR_GET_NAME || args[0] == unix.PR_SET_VMA
	case unix.SYS_OPEN:
		return opensNoMemory(pid, args[0])
	case unix.SYS_OPENAT:
		return opensNoMemory(pid, args[1])
	}
	return nr < uint64(len(harmless)) && harmless[nr]
}

// NamesMemory reports whether a path may be that of a process's memory under /proc, whose reads cannot wait for a page.
func NamesMemory(name string) bool { return path.Base(name) == "mem" }

// opensNoMemory reports whether the path at addr in a process is known not to name memory.
func opensNoMemory(pid pidns.HostPID, addr uint64) bool {
	name := make([]byte, unix.PathMax)
	local := []unix.Iovec{{Base: &name[0], Len: unix.PathMax}}
	n, err := unix.ProcessVMReadv(int(pid), local, []unix.RemoteIovec{{Base: uintptr(addr), Len: unix.PathMax}}, 0)
	if err != nil {
		return false
	}
	name, _, whole := bytes.Cut(name[:n], []byte{0})
	return whole && !NamesMemory(string(name))
}
