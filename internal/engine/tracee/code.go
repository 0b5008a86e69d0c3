package tracee

import "golang.org/x/sys/unix"

// A register is the number of a general register in x86-64 machine code.
type register byte

const (
	rax register = 0
	rcx register = 1
	rdx register = 2
	rbx register = 3
	rsi register = 6
	rdi register = 7
	r8  register = 8
	r9  register = 9
	r10 register = 10
	r11 register = 11
	r15 register = 15
)

var argumentRegisters = [...]register{rdi, rsi, rdx, r10, r8, r9}

// Upper bounds on the size of generated code.
const (
	callCodeSize     = 6*11 + 10 + 2 + 7
	epilogueCodeSize = 200
)

// A program is machine code for an address in a tracee. None of its instructions
// touches the stack, the flags or a vector register.
type program struct {
	base uint64
	text []byte
	end  uint64 // Where the epilogue's system call returns to.
}

func (p *program) here() uint64 { return p.base + uint64(len(p.text)) }

func (p *program) emit(b ...byte) { p.text = append(p.text, b...) }

// set emits MOV r, value.
func (p *program) set(r register, value uint64) {
	if value <= 0xffffffff {
		p.emit(0x40|byte(r>>3), 0xb8|byte(r&7))
		p.text = le.AppendUint32(p.text, uint32(value))
		return
	}
	p.emit(0x48|byte(r>>3), 0xb8|byte(r&7))
	p.text = le.AppendUint64(p.text, value)
}

// relative emits an instruction on r and the memory at addr, which must be near.
func (p *program) relative(opcode byte, r register, addr uint64) {
	p.emit(0x48|byte(r>>3)<<2, opcode, byte(r&7)<<3|5)
	p.text = le.AppendUint32(p.text, uint32(addr-p.here()-4))
}

func (p *program) load(r register, addr uint64)  { p.relative(0x8b, r, addr) }
func (p *program) store(r register, addr uint64) { p.relative(0x89, r, addr) }

// add emits LEA r, [r+n], unless n is 0.
func (p *program) add(r register, n int8) {
	if n != 0 {
		p.emit(0x48|byte(r>>3)<<2|byte(r>>3), 0x8d, 0x40|byte(r&7)<<3|byte(r&7), byte(n))
	}
}

// moveStack emits LEA RSP, [RSP+by].
func (p *program) moveStack(by int32) {
	p.text = le.AppendUint32(append(p.text, 0x48, 0x8d, 0xa4, 0x24), uint32(by))
}

// branch emits a jump whose opcode is followed by a distance of 32 bits.
func (p *program) branch(to uint64, opcode ...byte) {
	p.emit(opcode...)
	p.text = le.AppendUint32(p.text, uint32(to-p.here()-4))
}

// syscall emits a system call. It sets the first argument registers from args.
func (p *program) syscall(nr uintptr, args ...uint64) {
	for i, a := range args {
		p.set(argumentRegisters[i], a)
	}
	p.set(rax, uint64(nr))
	p.emit(0x0f, 0x05)
}

// exitIfChild follows a clone. It ends a child that has lost its tracer, which would
// otherwise run on as a second copy of the program.
func (p *program) exitIfChild() {
	var exit program
	exit.syscall(unix.SYS_EXIT, 0)
	p.emit(0x48, 0x89, 0xc1)           // MOV RCX, RAX
	p.emit(0xe3, 2)                    // JRCXZ to the exit
	p.emit(0xeb, byte(len(exit.text))) // JMP past it
	p.emit(exit.text...)
}

// epilogue emits the way back to the program, which runs only if the tracer is gone.
func (p *program) epilogue(regs unix.PtraceRegs, mask uint64) {
	p.emit(0xeb, 8) // JMP past the mask
	maskAddr := p.here()
	p.text = le.AppendUint64(p.text, mask)
	p.syscall(unix.SYS_RT_SIGPROCMASK, sigSetMask, maskAddr, 0, 8)
	p.end = p.here()
	regs = rewound(regs)
	for _, r := range []struct {
		register
		value uint64
	}{
		{rax, regs.Rax}, {rcx, regs.Rcx}, {rdx, regs.Rdx}, {rsi, regs.Rsi}, {rdi, regs.Rdi},
		{r8, regs.R8}, {r9, regs.R9}, {r10, regs.R10}, {r11, regs.R11},
	} {
		p.set(r.register, r.value)
	}
	p.jump(regs.Rip)
}

func (p *program) jump(addr uint64) {
	p.emit(0xff, 0x25, 0, 0, 0, 0) // JMP to the address that follows
	p.text = le.AppendUint64(p.text, addr)
}

// sigSetMask is SIG_SETMASK.
const sigSetMask = 2

// allSignals is the mask that blocks all.
const allSignals = ^uint64(0)
