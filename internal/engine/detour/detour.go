// Package detour finds where a function of a stopped process can be made to jump elsewhere.
//
// A signal handler may return to any instruction of the function, from a frame that can lie anywhere in memory.
// So only one instruction may be replaced, and it must have room for the jump. If the first has none, a later one of the
// prologue serves, and the code that it jumps to first undoes what came before.
package detour

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// JumpSize is that of a relative jump or call.
const JumpSize = 5

// The opcodes of those.
const Call, Jump = 0xe8, 0xe9

// Longest is the most bytes of a function that [Find] looks at, and of the code that it returns.
const Longest = 48

// Branch returns a [Call] or [Jump] that lies at from.
func Branch(opcode byte, from, to uint64) []byte {
	return binary.LittleEndian.AppendUint32([]byte{opcode}, uint32(to-from-JumpSize))
}

// Target returns where such an instruction leads.
func Target(branch []byte, from uint64) uint64 {
	return from + JumpSize + uint64(int32(binary.LittleEndian.Uint32(branch[1:])))
}

// Find returns the offset of the instruction to replace in a function of the C convention that has five arguments at most. From there, undo gives
// back the stack and registers with which the function was called. It reports false for a prologue that it does not know.
func Find(function []byte) (at int, undo []byte, ok bool) {
	const rax, rsp, rbp, r9, r10, r11 = 0, 4, 5, 9, 10, 11
	free := []byte{rax, r9, r10, r11} // The registers that hold nothing, or that undo restores.
	frame := -1                       // How far the stack has grown since RBP was set to it.
	needsRBP := false                 // Undo reads it.
	grow := func(size int, code ...byte) {
		if undo = append(code, undo...); frame >= 0 {
			frame += size
		}
	}
	padded := append(bytes.Clone(function[:min(len(function), Longest)]), make([]byte, 8)...)
	for at+JumpSize <= min(len(function), Longest) && len(undo) <= Longest {
		i := decode(padded[at:])
		switch size := i.prefixes + 2; {
		case bytes.HasPrefix(padded[at:], []byte{0xf3, 0x0f, 0x1e, 0xfa}): // ENDBR64
			at += 4
		case i.roomy():
			return at, undo, true
		case i.opcode&^7 == 0x50: // PUSH
			free = append(free, i.opcode&7|i.rex&1<<3)
			grow(8, append(bytes.Clone(padded[at:at+i.prefixes]), i.opcode+8)...) // POP
			at += size - 1
		case i.opcode&0xf0 == 0x70 && i.second < 0x80: // A short conditional jump ahead. A call that takes it runs the old code.
			at += size
		case i.opcode == 0x89 && i.rex&^4 == 0x48 && i.mode == nearby && i.rm == rbp && int8(i.next) < 0 && frame >= 0: // MOV saves a register in the frame.
			free, needsRBP = append(free, i.reg), true
			grow(0, i.rex, 0x8b, i.second, i.next)
			at += size + 1
		case i.mode != direct:
			return 0, nil, false
		case i.opcode == 0x85 || i.opcode == 0x39: // TEST or CMP
			at += size
		case i.opcode == 0x83 && i.reg&7 == 7: // CMP with a byte
			at += size + 1
		case i.opcode == 0x83 && i.rex == 0x48 && i.rm == rsp && i.reg == 5 && i.next < 0x80: // SUB RSP
			grow(int(i.next), 0x48, 0x83, 0xc4, i.next)
			at += size + 1
		case i.opcode == 0x83 && i.rex == 0x48 && i.rm == rsp && i.reg == 4 && frame >= 0 && frame < 0x80: // AND RSP
			grow(0, 0x48, 0x8d, 0x65, byte(-frame)) // LEA RSP, [RBP-frame]
			frame, needsRBP = -1, true
			at += size + 1
		case i.opcode == 0x89 && slices.Contains(free, i.rm): // MOV
			if i.rm == rbp && i.reg == rsp && i.rex == 0x48 && !needsRBP {
				frame = 0
			} else if i.rm == rbp && needsRBP {
				return 0, nil, false
			} else if i.rm == rbp {
				frame = -1
			}
			at += size
		case i.opcode == 0x63 && i.reg != rbp && (i.reg == i.rm || slices.Contains(free, i.reg)): // MOVSXD
			at += size
		default:
			return 0, nil, false
		}
	}
	return 0, nil, false
}

// direct is the mode of an operand that is a register, and nearby that of one which lies at a byte's offset from one.
const direct, nearby = 3, 1

// An instruction is the beginning of one, read as if it had a byte of operands.
type instruction struct {
	prefixes                         int
	rex, opcode, mode, reg, rm, next byte
	second                           byte // The one after the opcode.
}

func decode(code []byte) (i instruction) {
	if code[0]&0xf0 == 0x40 {
		i.prefixes, i.rex, code = 1, code[0], code[1:]
	}
	i.opcode, i.second, i.next = code[0], code[1], code[2]
	i.mode, i.reg, i.rm = i.second>>6, i.second>>3&7|i.rex&4<<1, i.second&7|i.rex&1<<3
	return i
}

// roomy reports whether it is one of the usual instructions that have four bytes of a number or an address.
func (i instruction) roomy() bool {
	const fromRip, fs = 5, 0x64
	switch i.opcode {
	case Call, Jump, 0x81, 0xc7:
		return true
	case 0x0f: // A conditional jump.
		return i.second&0xf0 == 0x80
	case 0x80, 0x83, 0x8b, 0x8d:
		return i.mode == 0 && i.rm&7 == fromRip
	case fs: // It reads the stack's canary.
		return i.second&0xf8 == 0x48 && i.next == 0x8b
	}
	return i.opcode&^7 == 0xb8 // MOV of a number
}
