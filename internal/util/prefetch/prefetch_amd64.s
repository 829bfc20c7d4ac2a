#include "textflag.h"

// func prefetchRange(start unsafe.Pointer, byteCount uintptr)
// PREFETCHT0 never faults, so start may be any address.
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         loop
	RET
