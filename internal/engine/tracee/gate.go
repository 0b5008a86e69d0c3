package tracee

import (
	"bytes"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// A handler may unwind the stack of the thread that it interrupts, as pthread_cancel does to run destructors. Nothing tells an
// unwinder about the sequel. So a thread that comes from the C library makes the sequel's system calls in that, at the gate:
// the end of a function that is only SYSCALL and RET. It has a frame on its stack that reads in two ways:
//
//	0   The address of a RET that follows ADD RSP, 8. An unwinder takes that addition to be still ahead.
//	8   Where that RET goes: back into the sequel.
//	16  Where an unwinder goes: to the code that ends a handler, which it knows by its bytes.
//	24  What it expects after that: a ucontext with the program's registers. The first word is the gate's address.
//
// A collector that scans stacks finds those registers too. See journal/bugs/core-3-cancelled-transfer.md.

const (
	gateAddress = 24
	// gateFrame is how far below the program's the stack pointer is at the gate. That leaves its red zone alone.
	gateFrame = gateAddress + 22*8 + 128
	// gateWaits is set in RBX during the wait.
	gateWaits = 1 << 63
	// gatedAt is where that variant is in the sequel's page.
	gatedAt = page.Size / 2
)

// The variant's code, and the offsets in the page of the frame's second and third words.
var gatedCode, gateReturn, handlerEnd = func() (_ []byte, back, end uint64) {
	p := program{base: gatedAt}
	moveStack := func(by int32) { p.text = le.AppendUint32(append(p.text, 0x48, 0x8d, 0xa4, 0x24), uint32(by)) } // LEA RSP, [RSP+by]
	v := p.sequel(func() {
		moveStack(-16)
		p.emit(0xff, 0x64, 0x24, gateAddress) // JMP [RSP+gateAddress]
	}, func() { moveStack(gateFrame - 16) })
	jump := func(to uint64, opcode ...byte) {
		p.emit(opcode...)
		p.text = le.AppendUint32(p.text, uint32(to-p.here()-4))
	}
	back = p.here()
	p.emit(0x48, 0x0f, 0xba, 0xf3, 63) // BTR RBX, 63
	jump(v.afterWait, 0x0f, 0x82)      // JC
	jump(v.afterRest, 0xe9)            // JMP
	end = p.here()
	p.emit(0x48, 0xc7, 0xc0, unix.SYS_RT_SIGRETURN, 0, 0, 0, 0x0f, 0x05) // It is never run.
	return p.text, back, end
}()

// atGate reports whether the thread tid, which has those registers, is just behind the gate's SYSCALL for the sequel at code.
func atGate(tid int, regs *unix.PtraceRegs, code uint64) bool {
	var frame [gateAddress + 8]byte
	return (&Thread{Tid: tid}).peek(frame[:], regs.Rsp) && le.Uint64(frame[8:]) == code+gateReturn && le.Uint64(frame[gateAddress:])+2 == regs.Rip
}

// openGate writes the frame for the sequel at code, and returns the address behind the gate's SYSCALL. It returns 0 if the thread must do without.
func (t *Thread) openGate(code uint64) uint64 {
	r := &t.Regs
	gate, skip := t.findGate()
	if gate == 0 {
		return 0
	}
	if _, err := t.Process.WriteAt(gatedCode, int64(code+gatedAt)); err != nil {
		return 0
	}
	frame := Words(skip, code+gateReturn, code+handlerEnd, gate, 0, 0, 0, 0,
		r.R8, r.R9, r.R10, r.R11, r.R12, r.R13, r.R14, r.R15, r.Rdi, r.Rsi, r.Rbp, r.Rbx, r.Rdx, r.Rax, r.Rcx, r.Rsp, r.Rip)
	// Unlike WriteAt, this stops at a guard page.
	n, err := unix.ProcessVMWritev(t.Tid, []unix.Iovec{{Base: &frame[0], Len: uint64(len(frame))}}, []unix.RemoteIovec{{Base: uintptr(r.Rsp - gateFrame), Len: len(frame)}}, 0)
	if err != nil || n != len(frame) {
		return 0
	}
	return gate + 2
}

// findGate returns the addresses of a gate and of the RET for the frame's first word, or zeros. It looks in front of the
// thread's call, if that is in the shared C library. Other code, such as Go's, may have no room on its stack.
func (t *Thread) findGate() (gate, skip uint64) {
	const chunk, overlap = 4 * page.Size, 8
	maps, err := unix.Open(t.Process.Path("maps"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, 0
	}
	defer unix.Close(maps)
	m, err := kernel.MappingAt(maps, t.Regs.Rip, make([]byte, unix.PathMax))
	if name := path.Base(m.Name); err != nil || !strings.HasPrefix(name, "libc.so") && !strings.HasPrefix(name, "libc-2.") {
		return 0, 0
	}
	room := make([]byte, chunk)
	for end := t.Regs.Rip; end > m.Start+overlap && (gate == 0 || skip == 0); {
		start := end - min(chunk, end-m.Start)
		text := room[:end-start]
		if !t.peek(text, start) {
			return 0, 0
		}
		// These calls cannot fail, and the engine replaces none of their functions.
		for _, nr := range []byte{unix.SYS_UMASK, unix.SYS_GETTID, unix.SYS_GETPPID, unix.SYS_GETUID} {
			if at := bytes.Index(text, []byte{0xb8, nr, 0, 0, 0, 0x0f, 0x05, 0xc3}); at >= 0 {
				gate = start + uint64(at) + 5
			}
		}
		if at := bytes.Index(text, []byte{0x48, 0x83, 0xc4, 0x08, 0xc3}); at >= 0 {
			skip = start + uint64(at) + 4
		}
		end = start + overlap
	}
	if skip == 0 {
		return 0, 0
	}
	return gate, skip
}
