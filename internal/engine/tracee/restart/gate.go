package restart

import (
	"bytes"
	"path"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/elffile"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A handler may unwind the stack of the thread that it interrupts, as pthread_cancel does to run destructors. Nothing tells an
// unwinder about the continuation. So a thread that comes from the C library makes the continuation's system calls in that, at the gate:
// the end of a function that is only SYSCALL and RET. It has a frame on its stack that reads in two ways:
//
//	0   The address of a RET that follows ADD RSP, 8. An unwinder takes that addition to be still ahead.
//	8   Where that RET goes: back into the continuation.
//	16  Where an unwinder goes: to the code that ends a handler, which it knows by its bytes.
//	24  What it expects after that: a ucontext with the program's registers. The first word is the gate's address,
//	    and the next three, which no unwinder reads, are a note for the code that the thread goes back to.
//
// A collector that scans stacks finds those registers too. See journal/bugs/core-3-cancelled-transfer.md.

const (
	gateAddress, gateNote, gateRip = 24, 32, 24 * 8
	// gateFrame is how far below the program's the stack pointer is at the gate. That leaves its red zone alone.
	gateFrame = gateAddress + 22*8 + 128
	// gateWaits is set in RBX during the wait.
	gateWaits = 1 << 63
	// gatedAt is where that variant is in the continuation's page.
	gatedAt = page.Size / 2
)

// The variant's code, and the offsets in the page of the frame's second and third words.
var gatedCode, gated, gateReturn, handlerEnd = func() (_ []byte, v variant, back, end uint64) {
	p := amd64.Program{Base: gatedAt}
	v = emitContinuation(&p, func() {
		p.MoveStack(-16)
		p.Emit(0xff, 0x64, 0x24, gateAddress) // JMP [RSP+gateAddress]
	}, func() { p.MoveStack(gateFrame - 16) })
	back = p.Here()
	p.Emit(0x48, 0x0f, 0xba, 0xf3, 63) // BTR RBX, 63
	p.Branch(checksAt, 0x0f, 0x82)     // JC
	p.Branch(v.afterRest, 0xe9)        // JMP
	end = p.Here()
	p.Emit(0x48, 0xc7, 0xc0, unix.SYS_RT_SIGRETURN, 0, 0, 0, 0x0f, 0x05) // It is never run.
	return p.Text, v, back, end
}()

// atGate reports whether the thread tid, which has those registers, is just behind the gate's SYSCALL, and goes on from there at back.
func atGate(tid pidns.HostPID, regs *unix.PtraceRegs, back uint64) bool {
	var frame [gateAddress + 8]byte
	return hostproc.ReadMemory(tid, frame[:], regs.Rsp) && le.Uint64(frame[8:]) == back && le.Uint64(frame[gateAddress:])+2 == regs.Rip
}

// openGate writes a frame that leads to the offset back in the continuation's page at code, and has room for three words of a note.
// It returns the address behind the gate's SYSCALL, or 0 if the thread must do without.
func (t *Thread) openGate(code, back uint64, note [3]uint64) uint64 {
	r := t.Regs
	g := t.findGate()
	if g.syscall == 0 {
		return 0
	}
	frame := amd64.Words(g.skip, code+back, code+handlerEnd, g.syscall, note[0], note[1], note[2], 0,
		r.R8, r.R9, r.R10, r.R11, r.R12, r.R13, r.R14, r.R15, r.Rdi, r.Rsi, r.Rbp, r.Rbx, r.Rdx, r.Rax, r.Rcx, r.Rsp, r.Rip)
	if !t.pushFrame(r.Rsp, frame) {
		return 0
	}
	return g.syscall + 2
}

// pushFrame writes a frame below a stack pointer, and reports whether there was room. Unlike WriteAt, it stops at a guard page.
func (t *Thread) pushFrame(stack uint64, frame []byte) bool {
	n, err := unix.ProcessVMWritev(int(t.Tid), []unix.Iovec{{Base: &frame[0], Len: uint64(len(frame))}}, []unix.RemoteIovec{{Base: uintptr(stack - gateFrame), Len: len(frame)}}, 0)
	return err == nil && n == len(frame)
}

// A gate is what a search of one mapping has found.
type gate struct {
	within page.Range
	// These are the addresses of the SYSCALL and of the RET for the frame's first word, or both 0.
	syscall, skip uint64
}

// A GateCache keeps the last search in one address space. The zero value is empty.
type GateCache struct{ last atomic.Pointer[gate] }

// findGate looks around the thread's call, if that is in the C library. Other code, such as Go's, may have no room on its stack.
func (t *Thread) findGate() *gate {
	at := t.Regs.Rip
	if g := t.Process.Gates().last.Load(); g != nil && g.within.Start <= at && at < g.within.End {
		return g
	}
	maps, err := unix.Open(hostproc.Path(t.Tid, "maps"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return &gate{}
	}
	defer unix.Close(maps)
	m, err := kernel.MappingAt(maps, at, make([]byte, unix.PathMax))
	g := &gate{within: page.Range{Start: m.Start, End: m.End}}
	if err == nil && t.isCLibrary(m) {
		g.search(t)
	}
	t.Process.Gates().last.Store(g)
	return g
}

// search reads the code nearest to the thread's call first. That is the library's own, which its tables describe.
func (g *gate) search(t *Thread) {
	const chunk, overlap, farthest = 4 * page.Size, 8, 1 << 20
	var syscall, skip uint64
	room, at := make([]byte, chunk+overlap), t.Regs.Rip
	for away := uint64(0); away < farthest; away += chunk {
		for _, start := range []uint64{at - away - chunk, at + away} {
			start, end := max(start, g.within.Start), min(start+chunk+overlap, g.within.End)
			if start >= end || !hostproc.ReadMemory(t.Tid, room[:end-start], start) {
				continue
			}
			text := room[:end-start]
			// These calls cannot fail, and the engine replaces none of their functions.
			for _, nr := range []byte{unix.SYS_UMASK, unix.SYS_GETTID, unix.SYS_GETPPID, unix.SYS_GETUID, unix.SYS_GETPID} {
				if i := bytes.Index(text, []byte{0xb8, nr, 0, 0, 0, 0x0f, 0x05, 0xc3}); i >= 0 {
					syscall = start + uint64(i) + 5
				}
			}
			if i := bytes.Index(text, []byte{0x48, 0x83, 0xc4, 0x08, 0xc3}); i >= 0 && skip == 0 {
				skip = start + uint64(i) + 4
			}
			if syscall != 0 && skip != 0 {
				g.syscall, g.skip = syscall, skip
				return
			}
		}
	}
}

// isCLibrary reports whether the mapping is of the shared GNU C library, or of a static program that has that and no Go.
func (t *Thread) isCLibrary(m kernel.Mapping) bool {
	if name := path.Base(m.Name); strings.HasPrefix(name, "libc.so") || strings.HasPrefix(name, "libc-2.") {
		return true
	}
	var st unix.Stat_t
	if unix.Stat(hostproc.Path(t.Tid, "exe"), &st) != nil || st.Ino != m.Inode {
		return false
	}
	f, err := elffile.Open(hostproc.Path(t.Tid, "exe"))
	if err != nil {
		return false
	}
	defer f.Close()
	return f.Section(".interp") == nil && f.Section(".note.ABI-tag") != nil && f.Section(".gopclntab") == nil && f.Section(".go.buildinfo") == nil
}
