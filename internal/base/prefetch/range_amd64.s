#include "textflag.h"

TEXT ·fetchRange(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ sizeBytes+8(FP), BX
	ADDQ AX, BX
	ANDQ $~63, AX

loop:
	BYTE $0x0f; BYTE $0x0d; BYTE $0x08 // PREFETCHW (AX), which the assembler lacks
	ADDQ $64, AX
	CMPQ AX, BX
	JB   loop
	RET
