package cputime

import (
	"bytes"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee/seccomp"
)

// The replacements make the program's own call from another address, and two further calls that a seccomp filter may forbid.
// They do without those two where one does.

// passes reports whether every thread's filters let the replacements make a call.
func (p Process) passes(nr, first uint64) bool {
	for _, place := range Places {
		if verdict := p.Filters.Judge(unix.PtraceRegs{Orig_rax: nr, Rdi: first, Rip: place.Start}); verdict != seccomp.Allowed && verdict != seccomp.Logged {
			return false
		}
	}
	return true
}

// isPinned reports whether a filter judges one of the program's own calls by the address that it comes from, which is ip now.
func (p Process) isPinned(ip uint64) bool {
	for _, nr := range []uint64{unix.SYS_CLOCK_GETTIME, unix.SYS_GETRUSAGE, unix.SYS_TIMES, unix.SYS_WAIT4, unix.SYS_WAITID} {
		own := p.Filters.Judge(unix.PtraceRegs{Orig_rax: nr, Rip: ip})
		for _, place := range Places {
			if p.Filters.Judge(unix.PtraceRegs{Orig_rax: nr, Rip: place.Start}) != own {
				return true
			}
		}
	}
	return false
}

// mayProbeChildren reports whether countGone may ask for the clock of each child.
func (p Process) mayProbeChildren() bool {
	for child := range p.Unreaped {
		if !p.passes(unix.SYS_CLOCK_GETTIME, uint64(uint32(ClockOf(int32(child))))) {
			return false
		}
	}
	return true
}

// ClockOf returns the clock of the processor time of the process with that id.
func ClockOf(pid int32) int32 {
	const schedulerTime = 2
	return ^pid<<3 | schedulerTime
}

// withoutGettid returns code in which threadID takes a thread that it is unsure of for a later one. Every instruction stays in its place.
func withoutGettid(code []byte) []byte {
	const shortJump = 0xeb
	ask := []byte{0xb8, unix.SYS_GETTID, 0, 0, 0, shortJump} // The label later follows that jump.
	code = slices.Clone(code)
	if at := bytes.Index(code, ask); at >= 0 {
		code[at], code[at+1] = shortJump, byte(len(ask)-1)
	}
	return code
}
