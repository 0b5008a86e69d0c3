package amd64

import (
	"golang.org/x/sys/unix"
)

// Words lays out 64-bit values as a buffer.
func Words(values ...uint64) []byte {
	b := make([]byte, 0, 8*len(values))
	for _, v := range values {
		b = le.AppendUint64(b, v)
	}
	return b
}

// A Register is the number of a general register in x86-64 machine code.
type Register byte

const (
	RAX Register = 0
	RCX Register = 1
	RDX Register = 2
	RBX Register = 3
	RSI Register = 6
	RDI Register = 7
	R8  Register = 8
	R9  Register = 9
	R10 Register = 10
	R11 Register = 11
	R15 Register = 15
)

// ArgumentRegisters hold the arguments of a system call, in order.
var ArgumentRegisters = [...]Register{RDI, RSI, RDX, R10, R8, R9}

// Upper bounds on the size of generated code.
const (
	CallCodeSize     = 6*11 + 10 + 2 + 7
	EpilogueCodeSize = 200
)

// A Program is machine code for an address in a tracee. None of its instructions
// touches the stack, the flags or a vector register.
type Program struct {
	Base uint64
	Text []byte
	End  uint64 // Where the epilogue's system call returns to.
}

func (p *Program) Here() uint64 { return p.Base + uint64(len(p.Text)) }

func (p *Program) Emit(b ...byte) { p.Text = append(p.Text, b...) }

// Set emits MOV r, value.
func (p *Program) Set(r Register, value uint64) {
	if value <= 0xffffffff {
		p.Emit(0x40|byte(r>>3), 0xb8|byte(r&7))
		p.Text = le.AppendUint32(p.Text, uint32(value))
		return
	}
	p.Emit(0x48|byte(r>>3), 0xb8|byte(r&7))
	p.Text = le.AppendUint64(p.Text, value)
}

// relative emits an instruction on r and the memory at addr, which must be near.
func (p *Program) relative(opcode byte, r Register, addr uint64) {
	p.Emit(0x48|byte(r>>3)<<2, opcode, byte(r&7)<<3|5)
	p.Text = le.AppendUint32(p.Text, uint32(addr-p.Here()-4))
}

func (p *Program) Load(r Register, addr uint64) { p.relative(0x8b, r, addr) }

func (p *Program) Store(r Register, addr uint64) { p.relative(0x89, r, addr) }

// Add emits LEA r, [r+n], unless n is 0.
func (p *Program) Add(r Register, n int8) {
	if n != 0 {
		p.Emit(0x48|byte(r>>3)<<2|byte(r>>3), 0x8d, 0x40|byte(r&7)<<3|byte(r&7), byte(n))
	}
}

// MoveStack emits LEA RSP, [RSP+by].
func (p *Program) MoveStack(by int32) {
	p.Text = le.AppendUint32(append(p.Text, 0x48, 0x8d, 0xa4, 0x24), uint32(by))
}

// Branch emits a jump whose opcode is followed by a distance of 32 bits.
func (p *Program) Branch(to uint64, opcode ...byte) {
	p.Emit(opcode...)
	p.Text = le.AppendUint32(p.Text, uint32(to-p.Here()-4))
}

// Syscall emits a system call. It sets the first argument registers from args.
func (p *Program) Syscall(nr uintptr, args ...uint64) {
	for i, a := range args {
		p.Set(ArgumentRegisters[i], a)
	}
	p.Set(RAX, uint64(nr))
	p.Emit(0x0f, 0x05)
}

// ExitIfChild follows a clone. It ends a child that has lost its tracer, which would
// otherwise run on as a second copy of the program.
func (p *Program) ExitIfChild() {
	var exit Program
	exit.Syscall(unix.SYS_EXIT, 0)
	p.Emit(0x48, 0x89, 0xc1)           // MOV RCX, RAX
	p.Emit(0xe3, 2)                    // JRCXZ to the exit
	p.Emit(0xeb, byte(len(exit.Text))) // JMP past it
	p.Emit(exit.Text...)
}

// Epilogue emits the way back to the program, which runs only if the tracer is gone.
func (p *Program) Epilogue(regs unix.PtraceRegs, mask uint64) {
	p.Emit(0xeb, 8) // JMP past the mask
	maskAddr := p.Here()
	p.Text = le.AppendUint64(p.Text, mask)
	p.Syscall(unix.SYS_RT_SIGPROCMASK, SigSetMask, maskAddr, 0, 8)
	p.End = p.Here()
	regs = Rewound(regs)
	for _, r := range []struct {
		Register
		value uint64
	}{
		{RAX, regs.Rax}, {RCX, regs.Rcx}, {RDX, regs.Rdx}, {RSI, regs.Rsi}, {RDI, regs.Rdi},
		{R8, regs.R8}, {R9, regs.R9}, {R10, regs.R10}, {R11, regs.R11},
	} {
		p.Set(r.Register, r.value)
	}
	p.jump(regs.Rip)
}

func (p *Program) jump(addr uint64) {
	p.Emit(0xff, 0x25, 0, 0, 0, 0) // JMP to the address that follows
	p.Text = le.AppendUint64(p.Text, addr)
}

// SigSetMask is SIG_SETMASK.
const SigSetMask = 2

// AllSignals is the mask that blocks all.
const AllSignals = ^uint64(0)

// The opcodes for field.
const LoadField, TestField = 0x8b, 0x85

// Field emits an instruction on r and the memory at a small offset from base.
func (p *Program) Field(opcode byte, r, base Register, offset int) {
	p.Emit(0x48|byte(r>>3)<<2|byte(base>>3), opcode, 0x40|byte(r&7)<<3|byte(base&7), byte(offset))
}
