#include "go_asm.h"
#include "textflag.h"

#define SYS_rt_sigprocmask 14
#define SYS_wait4 61
#define SYS_setsid 112
#define SYS_rt_sigtimedwait 128
#define SYS_prctl 157
#define SYS_waitid 247

#define SIG_SETMASK 2
#define PR_SET_DUMPABLE 4
#define PR_SET_NAME 15
#define ONLY_SIGCHLD 0x10000
#define PEEK_FLAGS 0x41000005 // WEXITED | WNOHANG | WNOWAIT | __WALL
#define REAP_FLAGS 0x40000001 // WNOHANG | __WALL

// BX points at a buffer on the stack: a name, a signal set or a siginfo.
#define SI_CODE 8(BX)
#define SI_PID 16(BX)
#define SI_STATUS 24(BX)

TEXT ·initMain(SB), NOSPLIT|NOFRAME, $0-0
	MOVQ SP, BX
	SUBQ $128, BX

	MOVL $SYS_prctl, AX
	MOVL $PR_SET_DUMPABLE, DI
	XORL SI, SI
	SYSCALL

	MOVQ $0x74696e69, (BX) // "init"
	MOVL $SYS_prctl, AX
	MOVL $PR_SET_NAME, DI
	MOVQ BX, SI
	SYSCALL

	MOVL $SYS_setsid, AX
	SYSCALL

	MOVQ $ONLY_SIGCHLD, (BX)
	MOVL $SYS_rt_sigprocmask, AX
	MOVL $SIG_SETMASK, DI
	MOVQ BX, SI
	XORL DX, DX
	MOVL $8, R10
	SYSCALL

peek:
	MOVL $0, SI_PID
	MOVL $SYS_waitid, AX
	XORL DI, DI
	XORL SI, SI
	MOVQ BX, DX
	MOVL $PEEK_FLAGS, R10
	XORL R8, R8
	SYSCALL
	MOVL  SI_PID, DI
	TESTL DI, DI
	JZ    sleep

	MOVL $const_Table, CX

search:
	CMPL DI, const_SlotPid(CX)
	JNE  next
	CMPL const_SlotCode(CX), $0
	JNE  next
	MOVL SI_STATUS, AX
	MOVL AX, const_SlotStatus(CX)
	MOVL SI_CODE, AX
	MOVL AX, const_SlotCode(CX)

next:
	ADDL $const_SlotSize, CX
	CMPL CX, $(const_Table+const_Slots*const_SlotSize)
	JB   search

	MOVL $SYS_wait4, AX
	XORL SI, SI
	MOVL $REAP_FLAGS, DX
	XORL R10, R10
	SYSCALL
	JMP  peek

sleep:
	MOVQ $ONLY_SIGCHLD, (BX)
	MOVL $SYS_rt_sigtimedwait, AX
	MOVQ BX, DI
	XORL SI, SI
	XORL DX, DX
	MOVL $8, R10
	SYSCALL
	TESTQ AX, AX // Always taken: the assembler would drop a mark that it cannot reach.
	JNZ   peek
	QUAD  $const_EndMark

TEXT ·initAddress(SB), NOSPLIT, $0-8
	LEAQ ·initMain(SB), AX
	MOVQ AX, ret+0(FP)
	RET
