package tracee

import (
	"time"

	"golang.org/x/sys/unix"
)

// tagMarked stands in the place of a deadline. Unlike tagSeen, no stop gives it to a call.
const tagMarked tag = 2

// MarkCall changes the saved registers of a thread so that [InMarkedCall] can tell its call from any later one.
// It returns false if the thread is not waiting in a call.
func MarkCall(regs *unix.PtraceRegs) bool {
	if rewound(*regs).Rip == regs.Rip {
		return false
	}
	if nr, mark := splitCall(regs); mark&tagTimed == 0 {
		regs.Orig_rax = joinCall(nr, mark&^tagTime|tagMarked)
	}
	return true
}

// InMarkedCall reports whether a thread that was restored with the registers marked, and is saved
// with now, has yet to return from its call. A signal handler may have run.
func InMarkedCall(marked, now unix.PtraceRegs) bool {
	const identity = tagTimed | tagCoarse | tagTime
	_, before := splitCall(&marked)
	_, after := splitCall(&now)
	for _, r := range []*unix.PtraceRegs{&marked, &now} { // A restart sets these.
		r.Orig_rax, r.Rax, r.Rcx, r.R11, r.Eflags = 0, 0, 0, 0, 0
	}
	return before&identity == after&identity && marked == now
}

// SameCall reports whether two readings of a thread's registers differ only by a little in a deadline.
func SameCall(a, b unix.PtraceRegs) bool {
	_, first := splitCall(&a)
	_, second := splitCall(&b)
	const little = 5 * time.Second // A countdown stands still in each stop, and a loaded host has long ones.
	if apart := time.Duration(max(first, second)-min(first, second)) * first.unit(); first&tagTimed != 0 && apart <= little {
		a.Orig_rax = b.Orig_rax
	}
	return a == b
}
