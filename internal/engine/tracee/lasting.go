package tracee

import "golang.org/x/sys/unix"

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
