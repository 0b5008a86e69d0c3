package restart

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// tagMarked stands in the place of a deadline. Unlike tagSeen, no stop gives it to a call.
const tagMarked tag = 2

// MarkCall changes the saved registers of a thread so that [InMarkedCall] can tell its call from any later one.
// It returns false if the thread is not waiting in a call.
func MarkCall(regs *unix.PtraceRegs) bool {
	if amd64.Rewound(*regs).Rip == regs.Rip {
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

// blockCalls are the calls that restart through restart_syscall, by their kind in a tag.
var blockCalls = [...]uint32{1: unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_POLL, unix.SYS_FUTEX}

// A tag rides in the upper half of a restarted call's number, which the kernel keeps but
// ignores. It lasts exactly as long as that one call, through any number of stops,
// worker restarts and restores, and the program never sees it.
type tag uint32

const (
	tagTimeBits     = 25
	tagTime     tag = 1<<tagTimeBits - 1 // The low bits of the deadline on the tree's monotonic clock.
	tagTimed    tag = 1 << 25            // There is a deadline.
	tagCoarse   tag = 1 << 26            // It counts seconds, not milliseconds.
	tagAlarm    tag = 1 << 27            // The kernel's own timeout ends after it.
	tagKindBit      = 28                 // Three bits: the index in blockCalls.
	// tagSeen is for a call with no deadline. It shows only that the call has not returned.
	tagSeen tag = 1
)

func splitCall(regs *unix.PtraceRegs) (nr uint32, t tag) {
	return uint32(regs.Orig_rax), tag(regs.Orig_rax >> 32)
}

func joinCall(nr uint32, t tag) uint64 { return uint64(t)<<32 | uint64(nr) }

// timedTag returns a tag for a deadline that is left from now, or 0 if that is too far.
func timedTag(now, left time.Duration) tag {
	for _, t := range []tag{tagTimed, tagTimed | tagCoarse} {
		if left/t.unit() < 1<<(tagTimeBits-2) {
			return t | tag((now+left+t.unit()-1)/t.unit())&tagTime
		}
	}
	return 0
}

// CallNumber returns the number of the thread's call, without its tag.
func CallNumber(regs *unix.PtraceRegs) uint32 { return uint32(regs.Orig_rax) }

// HasTag reports whether an earlier stop has seen the thread's call.
func HasTag(regs *unix.PtraceRegs) bool {
	_, mark := splitCall(regs)
	return mark != 0
}

// HasDeadline reports whether the tag of the thread's call has one.
func HasDeadline(regs *unix.PtraceRegs) bool {
	_, mark := splitCall(regs)
	return mark&tagTimed != 0
}

// OriginalCall returns the call that the program has made, unless it is in a restart_syscall whose tag does not tell.
func OriginalCall(regs *unix.PtraceRegs) (nr uint32, known bool) {
	nr, mark := splitCall(regs)
	if nr != unix.SYS_RESTART_SYSCALL {
		return nr, true
	}
	nr = blockCalls[mark>>tagKindBit%tag(len(blockCalls))]
	return nr, nr != 0
}

// An AlarmTag is the part of a tag that stays the same until its call is ended by an alarm. It is 0 for a call that needs none.
type AlarmTag tag

const alarmBits = tagTime | tagTimed | tagCoarse | tagAlarm

// Left returns the time to the alarm from now, on the tree's monotonic clock.
func (a AlarmTag) Left(now time.Duration) time.Duration { return max(tag(a).left(now), 0) }

// AlarmOfStopped returns that of a stopped thread with these registers.
func AlarmOfStopped(regs *unix.PtraceRegs) AlarmTag {
	_, mark := splitCall(regs)
	if regs.Rax != amd64.RestartNoHand && regs.Rax != amd64.RestartSys || regs.Orig_rax == amd64.NoSyscall || mark&tagAlarm == 0 {
		return 0
	}
	return AlarmTag(mark & alarmBits)
}

// AlarmIn returns that in a register which may hold a call's number, or anything else.
func AlarmIn(word uint64) AlarmTag {
	nr, mark := splitCall(&unix.PtraceRegs{Orig_rax: word})
	if _, counts := countdowns[nr]; mark&tagAlarm == 0 || mark&tagTimed == 0 || !IsWait(nr) && !counts && nr != unix.SYS_RESTART_SYSCALL {
		return 0
	}
	return AlarmTag(mark & alarmBits)
}
