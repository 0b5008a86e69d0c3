#include "textflag.h"

TEXT ·cpuid(SB), NOSPLIT, $0-24
	MOVL leaf+0(FP), AX
	MOVL subleaf+4(FP), CX
	CPUID
	MOVL AX, r_0+8(FP)
	MOVL BX, r_1+12(FP)
	MOVL CX, r_2+16(FP)
	MOVL DX, r_3+20(FP)
	RET

TEXT ·enabledComponents(SB), NOSPLIT, $0-4
	XORL CX, CX
	XGETBV
	MOVL AX, ret+0(FP)
	RET
