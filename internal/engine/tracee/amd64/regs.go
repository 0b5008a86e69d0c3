package amd64

import (
	"golang.org/x/sys/unix"
)

// Arguments returns the first four of a thread's system call.
func Arguments(r *unix.PtraceRegs) [4]uint64 { return [4]uint64{r.Rdi, r.Rsi, r.Rdx, r.R10} }

// WillRestart reports whether a stopped thread with these registers goes back to its call.
func WillRestart(regs *unix.PtraceRegs) bool { return Rewound(*regs).Rip != regs.Rip }

// A stop interrupts the system call that a thread sleeps in. The kernel restarts most
// calls by itself, but some fail with EINTR, and those and others would start their
// timeout afresh after each stop or restore. This file hides all that from the program.

// NoSyscall is in ORIG_RAX while a thread is in no call.
const NoSyscall = ^uint64(0)

// What RAX holds while a thread is stopped on its way out of an interrupted call.
const (
	Interrupted   = ^uint64(unix.EINTR) + 1
	RestartSys    = ^uint64(512) + 1
	RestartAlways = ^uint64(513) + 1
	RestartNoHand = ^uint64(514) + 1 // Restart, unless a handler runs: then fail with EINTR.
	RestartBlock  = ^uint64(516) + 1 // The same, through restart_syscall and state in the kernel.
)

// Rewound returns regs as the kernel leaves them when it restarts a call with no handler to run.
func Rewound(regs unix.PtraceRegs) unix.PtraceRegs {
	if regs.Orig_rax == NoSyscall {
		return regs
	}
	switch regs.Rax {
	case RestartSys, RestartAlways, RestartNoHand:
		regs.Rax, regs.Rip = regs.Orig_rax, regs.Rip-2
	case RestartBlock:
		regs.Rax, regs.Rip = unix.SYS_RESTART_SYSCALL, regs.Rip-2
	}
	regs.Orig_rax = NoSyscall
	return regs
}

// SiginfoSize is the size of the kernel's siginfo_t.
const SiginfoSize = 128
