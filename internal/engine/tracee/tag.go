package tracee

import (
	"time"

	"golang.org/x/sys/unix"
)

// callNumber returns the number of the thread's call, without its tag.
func callNumber(regs *unix.PtraceRegs) uint32 { return uint32(regs.Orig_rax) }

// hasTag reports whether an earlier stop has seen the thread's call.
func hasTag(regs *unix.PtraceRegs) bool {
	_, mark := splitCall(regs)
	return mark != 0
}

// hasDeadline reports whether the tag of the thread's call has one.
func hasDeadline(regs *unix.PtraceRegs) bool {
	_, mark := splitCall(regs)
	return mark&tagTimed != 0
}

// originalCall returns the call that the program has made, unless it is in a restart_syscall whose tag does not tell.
func originalCall(regs *unix.PtraceRegs) (nr uint32, known bool) {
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
	if regs.Rax != restartNoHand && regs.Rax != restartSys || regs.Orig_rax == noSyscall || mark&tagAlarm == 0 {
		return 0
	}
	return AlarmTag(mark & alarmBits)
}

// AlarmIn returns that in a register which may hold a call's number, or anything else.
func AlarmIn(word uint64) AlarmTag {
	nr, mark := splitCall(&unix.PtraceRegs{Orig_rax: word})
	if _, counts := countdowns[nr]; mark&tagAlarm == 0 || mark&tagTimed == 0 || !isWait(nr) && !counts && nr != unix.SYS_RESTART_SYSCALL {
		return 0
	}
	return AlarmTag(mark & alarmBits)
}
