//go:build !purego

#include "textflag.h"

#define LATTICE_BYTES 2048
#define ADD_VECTOR(offset) \
	MOVOU offset(DI)(AX*1), X0; \
	MOVOU offset(SI)(AX*1), X1; \
	PADDW X1, X0; \
	MOVOU X0, offset(DI)(AX*1)

// func addLanes(sum, element *chain.Lattice)
TEXT ·addLanes(SB), NOSPLIT, $0-16
	MOVQ sum+0(FP), DI
	MOVQ element+8(FP), SI
	XORQ AX, AX

loop:
	ADD_VECTOR(0)
	ADD_VECTOR(16)
	ADD_VECTOR(32)
	ADD_VECTOR(48)
	ADDQ $64, AX
	CMPQ AX, $LATTICE_BYTES
	JB   loop
	RET
