#include "textflag.h"

#define SYS_clone 56
#define SYS_exit 60
// CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_VFORK, and no signal on exit.
#define FLAGS 0x4700

// func runInChild(steps *step, n int) (pid int)
//
// The child shares the caller's stack, so it uses registers alone.
TEXT ·runInChild(SB), NOSPLIT, $0-24
	MOVQ steps+0(FP), R12
	MOVQ n+8(FP), R13
	MOVQ $FLAGS, DI
	XORQ SI, SI
	MOVQ $SYS_clone, AX
	SYSCALL
	TESTQ AX, AX
	JEQ next
	MOVQ AX, pid+16(FP)
	RET

next:
	MOVQ 64(R12), AX
	TESTQ AX, AX
	JEQ make
	CMPQ (AX), $0
	JNE made

make:
	MOVQ 0(R12), AX
	MOVQ 8(R12), DI
	MOVQ 16(R12), SI
	MOVQ 24(R12), DX
	MOVQ 32(R12), R10
	MOVQ 40(R12), R8
	SYSCALL
	MOVQ 48(R12), DI
	MOVQ AX, (DI)

made:
	ADDQ $72, R12
	DECQ R13
	JNE next
	XORQ DI, DI
	MOVQ $SYS_exit, AX
	SYSCALL
	INT $3
