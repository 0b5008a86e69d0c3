#include "go_asm.h"
#include "textflag.h"

#define SYS_wait4 61
#define SYS_getrusage 98
#define SYS_times 100
#define SYS_gettid 186
#define SYS_clock_gettime 228
#define SYS_waitid 247

// Each replacement keeps the count of restores in R8 from before its system call until it has
// copied an entry to R9, R10 and R11. It starts again if that count has changed.
#define BEGIN MOVQ $const_restoresAt, R8; MOVQ (R8), R8
#define AGAIN_IF_RESTORED MOVQ $const_restoresAt, AX; CMPQ R8, (AX); JNE start

// SELF sets AX to the id of the restored process, or to 0 in a fork of it. A filter that has come since may forbid asking the kernel.
#define SELF MOVQ $const_selfAt, AX; MOVQ (AX), AX

// FIND copies the entry whose key is in DX, or zeros.
#define FIND(loop, found) \
	MOVQ $const_entriesAt-const_entrySize, CX \
loop: \
	ADDQ $const_entrySize, CX \
	CMPQ DX, (CX) \
	JEQ  found \
	CMPQ (CX), $0 \
	JNE  loop \
found: \
	MOVQ 8(CX), R9 \
	MOVQ 16(CX), R10 \
	MOVQ 24(CX), R11

// ADD adds AX to the seconds and the fraction at an offset from SI.
#define ADD(offset, perSecond) \
	ADDQ offset+8(SI), AX \
	XORL DX, DX \
	MOVL $perSecond, CX \
	DIVQ CX \
	ADDQ AX, offset(SI) \
	MOVQ DX, offset+8(SI)

// SCALE sets AX to a register's nanoseconds in a coarser unit.
#define SCALE(from, unit) MOVQ from, AX; ADDQ $unit-1, AX; XORL DX, DX; MOVL $unit, CX; DIVQ CX

// PLAIN has the library's syscall function make a call with the two arguments. The jump is
// always taken: the assembler would drop a mark that it cannot reach.
#define PLAIN(nr) \
	MOVQ SI, DX \
	MOVQ DI, SI \
	MOVL $nr, DI \
	MOVQ $const_syscallAt, AX \
	MOVQ (AX), AX \
	TESTQ AX, AX \
	JZ   2(PC) \
	JMP  AX \
	QUAD $const_endMark

TEXT ·clockGettime(SB), NOSPLIT|NOFRAME, $0-0
	CMPL DI, $11
	JHI  start
	MOVL $0x8f3, AX // The clocks that the vDSO always has.
	BTL  DI, AX
	JCC  start
	MOVQ $const_vdsoAt, AX
	MOVQ (AX), AX
	JMP  AX

start:
	BEGIN
	XORL DX, DX // The id, or 0 for the caller's.
	MOVL $const_ofProcess, R9
	CMPL DI, $2
	JEQ  identify
	MOVL $const_ofThread, R9
	CMPL DI, $3
	JEQ  identify
	TESTL DI, DI
	JGE  plain

	// As from clock_getcpuclockid: an id, a bit for a thread, and 2 for the scheduler's time.
	MOVL DI, AX
	ANDL $3, AX
	CMPL AX, $2
	JNE  plain
	MOVL DI, DX
	NOTL DX
	SHRL $3, DX
	BTL  $2, DI
	JCS  identify
	MOVL $const_ofProcess, R9

identify:
	TESTL DX, DX
	JNZ  read
	SELF
	CMPL R9, $const_ofProcess
	JEQ  identified
	TESTL AX, AX
	JZ   identified
	MOVL $SYS_gettid, AX
	SYSCALL

identified:
	MOVL AX, DX

read:
	SHLQ $const_kindBits, DX
	ORQ  R9, DX
	MOVL $SYS_clock_gettime, AX
	SYSCALL
	TESTQ AX, AX
	JNZ  plain
	FIND(next, found)
	AGAIN_IF_RESTORED
	MOVQ R9, AX
	ADD(0, 1000000000)
	XORL AX, AX
	RET

plain:
	PLAIN(SYS_clock_gettime)

TEXT ·getrusage(SB), NOSPLIT|NOFRAME, $0-0
start:
	BEGIN
	SELF
	MOVL $const_ofProcess, R9
	TESTL DI, DI
	JEQ  read
	MOVL $const_ofChildren, R9
	JLT  read
	MOVL $const_ofThread, R9
	TESTL AX, AX
	JZ   read
	MOVL $SYS_gettid, AX
	SYSCALL

read:
	LEAQ (R9)(AX*4), DX
	MOVL $SYS_getrusage, AX
	SYSCALL
	TESTQ AX, AX
	JNZ  plain
	FIND(next, found)
	AGAIN_IF_RESTORED
	SCALE(R10, 1000)
	ADD(0, 1000000)
	SCALE(R11, 1000)
	ADD(16, 1000000)
	XORL AX, AX
	RET

plain:
	PLAIN(SYS_getrusage)

// The result of times may be any number, so the library has no error to report.
TEXT ·times(SB), NOSPLIT|NOFRAME, $0-0
start:
	BEGIN
	MOVL $SYS_times, AX
	SYSCALL
	MOVQ AX, SI
	TESTQ DI, DI
	JZ   done
	CMPQ AX, $-14 // EFAULT
	JEQ  done
	SELF
	LEAQ const_ofProcess(AX*4), DX
	FIND(next, found)
	MOVQ DX, R9
	SCALE(R10, 10000000)
	ADDQ AX, 0(DI)
	SCALE(R11, 10000000)
	ADDQ AX, 8(DI)
	LEAQ const_ofChildren-const_ofProcess(R9), DX
	FIND(nextChild, foundChild)
	SCALE(R10, 10000000)
	ADDQ AX, 16(DI)
	SCALE(R11, 10000000)
	ADDQ AX, 24(DI)
	AGAIN_IF_RESTORED

done:
	MOVQ SI, AX
	TESTQ R8, R8 // Never zero.
	JZ   2(PC)
	RET
	QUAD $const_endMark

// It stands in for the syscall function of a static program that has none, for two arguments.
TEXT ·plainCall(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ DI, AX
	MOVQ SI, DI
	MOVQ DX, SI
	SYSCALL
	TESTQ AX, AX
	JGE  done
	NEGL AX
	MOVQ $const_errnoAt, CX
	MOVQ (CX), CX
	BYTE $0x64 // The next address is from FS.
	MOVL AX, (CX)
	MOVQ $-1, AX

done:
	TESTQ SP, SP // Never zero.
	JZ   2(PC)
	RET
	QUAD $const_endMark

// It stands in for the syscall function where there is no C library, and sets no errno.
TEXT ·bareCall(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ DI, AX
	MOVQ SI, DI
	MOVQ DX, SI
	SYSCALL
	TESTQ SP, SP // Never zero.
	JZ   2(PC)
	RET
	QUAD $const_endMark

// It follows Go's convention, which leaves it BX, R12 and R13. A call that reads no processor
// time is made by Go's own instruction, and so is one whose replacement has failed.
TEXT ·goCall(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ SI, R10
	MOVQ DI, DX
	MOVQ CX, SI
	MOVQ BX, DI
	MOVQ $const_goUsageAt, CX
	CMPQ AX, $SYS_getrusage
	JEQ  replace
	MOVQ $const_goTimesAt, CX
	CMPQ AX, $SYS_times
	JEQ  replace
	CMPQ AX, $SYS_clock_gettime
	JNE  plain

	// The vDSO, which has the other clocks, needs more stack than a goroutine may have.
	MOVQ $const_goClockAt, CX
	CMPL DI, $0
	JLT  replace
	CMPL DI, $2
	JEQ  replace
	CMPL DI, $3
	JNE  plain

replace:
	MOVQ AX, R12
	MOVQ SI, R13
	MOVQ (CX), CX
	CALL CX
	MOVQ $const_goSyscallAt, CX
	MOVQ (CX), CX
	ADDQ $2, CX
	CMPQ R12, $SYS_times
	JEQ  back
	TESTQ AX, AX
	JZ   back
	MOVQ R12, AX
	MOVQ BX, DI
	MOVQ R13, SI

plain:
	MOVQ $const_goSyscallAt, CX
	MOVQ (CX), CX

back:
	TESTQ CX, CX // Never zero.
	JZ   2(PC)
	JMP  CX
	QUAD $const_endMark

// It is called in place of the move before a gettid, which a filter that has come since may forbid. It returns past
// that system call with the id of a restored thread, or with 0 for a later one. In doubt it lets the call be made.
// See threadEntries. It may change what that call would, and DX and R10.
TEXT ·threadID(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ R9, -8(SP)
	MOVQ $const_listedKey, DX
	FIND(nextList, foundList)
	TESTQ R9, R9
	JZ   ask
	RDFSBASEQ DX
	BTSQ $const_pointerBit, DX
	FIND(next, found)
	MOVQ $const_restoresAt, AX
	CMPQ R8, (AX)
	JNE  later // The caller starts again.
	TESTQ R9, R9
	JZ   later
	MOVQ R9, CX
	SHRQ $32, CX
	JZ   ask
	BYTE $0x64 // The next address is from FS.
	MOVL (CX), AX
	CMPL AX, R9
	JEQ  same
	CMPL CX, $const_glibcID
	JEQ  later
	JMP  ask

same:
	CMPQ SP, R10
	JCS  ask
	CMPQ SP, R11
	JCS  known

ask:
	MOVL $SYS_gettid, AX
	JMP  done

later:
	XORL AX, AX

known:
	ADDQ $2, (SP)

done:
	MOVQ -8(SP), R9
	TESTQ SP, SP // Never zero.
	JZ   2(PC)
	RET
	QUAD $const_endMark

// COUNT adds R10 and R11 to the sum of the children, unless the entry at CX, whose key was DX, has been counted or moved.
#define COUNT(done) \
	MOVQ DX, AX \
	MOVL $const_counted, R9 \
	LOCK \
	CMPXCHGQ R9, 8(CX) \
	JNE  done \
	MOVQ $const_childrenAt, AX \
	LOCK \
	ADDQ R10, 16(AX) \
	LOCK \
	ADDQ R11, 24(AX) \
done:

// END follows the last instruction of a routine, which it takes as its argument.
#define END(last) TESTQ SP, SP; JZ 2(PC); last; QUAD $const_endMark

// It is called after a system call of wait4, as in place of the comparison that glibc's ends with, and changes only
// what that call does. It adds a restored child's past to the result, and to the sum of the children if that one has ended.
TEXT ·afterWait4(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ AX, -8(SP)
	MOVQ DX, -16(SP)
	MOVQ SI, -24(SP)
	MOVQ R8, -32(SP)
	MOVQ R9, -40(SP)
	MOVQ R10, -48(SP)
	TESTQ AX, AX
	JLE  done
	SELF
	TESTL AX, AX
	JZ   done

start:
	BEGIN
	MOVQ -8(SP), DX
	SHLQ $const_kindBits, DX
	FIND(next, found)
	AGAIN_IF_RESTORED
	TESTQ R9, R9
	JZ   done
	TESTQ SI, SI
	JZ   ended
	CMPB (SI), $0x7f // It has stopped.
	JEQ  report
	CMPW (SI), $-1 // It has been continued.
	JEQ  report

ended:
	COUNT(counted)

	// The entry is given up, since another child may get the id. That fails if a restore has moved it.
	MOVQ DX, AX
	MOVQ $const_reapedKey, R9
	LOCK
	CMPXCHGQ R9, (CX)
	JNE  start

report:
	MOVQ -48(SP), SI
	TESTQ SI, SI
	JZ   done
	SCALE(R10, 1000)
	ADD(0, 1000000)
	SCALE(R11, 1000)
	ADD(16, 1000000)

done:
	MOVQ -8(SP), AX
	MOVQ -16(SP), DX
	MOVQ -24(SP), SI
	MOVQ -32(SP), R8
	MOVQ -40(SP), R9
	MOVQ -48(SP), R10
	TESTQ SP, SP // Never zero.
	JZ   3(PC)
	CMPQ AX, $-4096
	RET
	QUAD $const_endMark

// It adds to the sum of the children those restored ones that have gone, however they were reaped. It keeps DI and SI.
TEXT ·countGone(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ DI, -8(SP)
	MOVQ SI, -16(SP)
	SELF
	TESTL AX, AX
	JZ   done

start:
	BEGIN
	MOVQ $const_childrenAt, R9

next:
	ADDQ $const_entrySize, R9
	MOVQ (R9), DX
	TESTQ DX, DX
	JZ   last
	CMPQ DX, 8(R9)
	JNE  next
	TESTB $3, DX // Only a child's key ends in zeros.
	JNZ  next

	// A process has a clock until it is reaped. The call fails with EFAULT then, and else with EINVAL.
	LEAL (DX)(DX*1), DI
	XORL $-6, DI
	XORL SI, SI
	MOVL $SYS_clock_gettime, AX
	SYSCALL
	CMPL AX, $-22
	JNE  next
	MOVQ R9, CX
	MOVQ 16(CX), R10
	MOVQ 24(CX), R11
	AGAIN_IF_RESTORED
	COUNT(counted)
	MOVQ CX, R9
	JMP  next

last:
	AGAIN_IF_RESTORED

done:
	MOVQ -8(SP), DI
	MOVQ -16(SP), SI
	END(RET)

TEXT ·getrusageWithGone(SB), NOSPLIT|NOFRAME, $0-0
	TESTL DI, DI
	JGE  2(PC)
	CALL ·countGone(SB)
	END(JMP ·getrusage(SB))

TEXT ·timesWithGone(SB), NOSPLIT|NOFRAME, $0-0
	CALL ·countGone(SB)
	END(JMP ·times(SB))

// It makes the wait4 or waitid that the registers describe, adds the child's past, and goes on at CX, which lies behind
// the program's own instruction for that. If R11 is not 0 it calls that instruction, which a return must follow.
// It changes only what the system call does, and then R9.
TEXT ·wait(SB), NOSPLIT|NOFRAME, $0-0
	LEAQ -168(SP), SP // Past the red zone. With a call, that keeps the alignment.
	MOVQ AX, 0(SP)
	MOVQ CX, 8(SP)
	TESTL R11, R11
	JNZ  theirs
	SYSCALL
	JMP  made

theirs:
	MOVL $const_watched, R9
	SUBQ $2, CX
	CALL CX
	XORL R9, R9

made:
	CMPL 0(SP), $SYS_waitid
	JEQ  byInfo
	CALL ·afterWait4(SB)
	JMP  done

byInfo:
	TESTQ AX, AX
	JNZ  done
	TESTQ DX, DX
	JZ   done
	MOVQ SI, 16(SP)
	MOVQ R10, 24(SP)
	MOVL 16(DX), AX // si_pid
	MOVQ SP, SI
	MOVL $0x7f, (SI) // The status of a child that is still there.
	BTL  $24, R10 // WNOWAIT
	JCS  add
	CMPL 8(DX), $3 // CLD_DUMPED, the last si_code of an end.
	JHI  add
	XORL SI, SI

add:
	MOVQ R8, R10
	CALL ·afterWait4(SB)
	XORL AX, AX
	MOVQ 16(SP), SI
	MOVQ 24(SP), R10

done:
	MOVQ 8(SP), CX
	LEAQ 168(SP), SP
	END(JMP CX)

// A restore puts a thread that was in a wait two bytes into this, with the registers for wait. The kernel
// goes back by those two to restart the call, and stays if a handler makes it fail.
TEXT ·resumeWait(SB), NOSPLIT|NOFRAME, $0-0
	BYTE $0xeb; BYTE $2 // Past the next.
	BYTE $0xff; BYTE $0xe1 // JMP CX
	END(JMP ·wait(SB))

// It is called in place of the move of wait4's number, which the system call follows.
TEXT ·beforeWait4(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ (SP), CX
	ADDQ $8, SP
	ADDQ $2, CX
	MOVL $SYS_wait4, AX
	XORL R11, R11
	END(JMP ·wait(SB))

// It is called in place of the function by which glibc since 2.41 makes the calls that can be cancelled. That takes the number on the stack.
TEXT ·aroundWait4(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ $const_cancellableAt, AX
	MOVQ (AX), AX
	TESTQ CX, CX
	JNZ  2(PC)
	JMP  AX
	SUBQ $24, SP
	MOVQ $SYS_wait4, 0(SP)
	MOVQ SI, 8(SP)
	MOVQ CX, 16(SP)
	MOVL $const_watched, R9
	CALL AX
	XORL R9, R9
	MOVQ 8(SP), SI
	MOVQ 16(SP), R10
	ADDQ $24, SP
	END(JMP ·afterWait4(SB))

// It comes before goCall, and takes the waits that ask for a child's usage.
TEXT ·goWait(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ SI, DX
	CMPQ AX, $SYS_wait4
	JEQ  asks
	MOVQ R8, DX
	CMPQ AX, $SYS_waitid
	JNE  other

asks:
	TESTQ DX, DX
	JNZ  2(PC)

other:
	JMP  ·goCall(SB)
	MOVQ SI, R10
	MOVQ DI, DX
	MOVQ CX, SI
	MOVQ BX, DI
	MOVQ $const_goSyscallAt, CX
	MOVQ (CX), CX
	ADDQ $2, CX
	XORL R11, R11
	END(JMP ·wait(SB))

// It is called in place of the last move of the C library's syscall function, and takes the waits that ask for a child's usage.
TEXT ·beforeSyscall(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ SP, CX
	MOVQ 16(CX), R9
	MOVQ R10, CX
	CMPL AX, $SYS_wait4
	JEQ  asks
	MOVQ R8, CX
	CMPL AX, $SYS_waitid
	JNE  other

asks:
	TESTQ CX, CX
	JNZ  2(PC)

other:
	RET
	MOVQ (SP), CX
	ADDQ $8, SP
	ADDQ $2, CX
	XORL R11, R11
	END(JMP ·wait(SB))

#define NOTE(routine, index) LEAQ routine(SB), AX; MOVQ AX, (index*8)(DI)

TEXT ·addresses(SB), NOSPLIT, $0-8
	MOVQ to+0(FP), DI
	NOTE(·clockGettime, const_clockGettimeIndex)
	NOTE(·getrusage, const_getrusageIndex)
	NOTE(·times, const_timesIndex)
	NOTE(·plainCall, const_plainCallIndex)
	NOTE(·bareCall, const_bareCallIndex)
	NOTE(·goCall, const_goCallIndex)
	NOTE(·threadID, const_threadIDIndex)
	NOTE(·countGone, const_countGoneIndex)
	NOTE(·getrusageWithGone, const_getrusageWithGoneIndex)
	NOTE(·timesWithGone, const_timesWithGoneIndex)
	NOTE(·wait, const_waitIndex)
	NOTE(·resumeWait, const_resumeWaitIndex)
	NOTE(·beforeWait4, const_beforeWait4Index)
	NOTE(·aroundWait4, const_aroundWait4Index)
	NOTE(·goWait, const_goWaitIndex)
	NOTE(·beforeSyscall, const_beforeSyscallIndex)
	NOTE(·afterWait4, const_afterWait4Index)
	RET
