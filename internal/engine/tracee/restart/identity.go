package restart

import (
	"fmt"
	"math"
	"math/bits"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/seccomp"
)

// Another thread may close a descriptor while the continuation polls it, and the number may then name another file. So the
// continuation calls fstat after its wait, and ends with the count so far unless the file is the same. The file's identity
// rides in the upper half of ppoll's count of descriptors, which the kernel keeps but ignores.
//
// A restore gives files other numbers. So a saved thread only says that it wants an identity, and checks nothing until it has one.
// See journal/bugs/core-4-descriptor-used-again.md.

const (
	// checksAt is where that code is in the continuation's page. The gated variant's check comes first.
	checksAt = page.Size * 3 / 4

	wantsIdentity, identityShift = 1 << 32, 33
)

// A check is one copy of that code, by its offsets in the page.
type check struct {
	// From asking until afterStat, the thread has yet to look at the file.
	asking, afterStat uint64
	next              uint64 // Where it goes on, with what the wait has returned, or 0 for another file.
}

// The code, its two checks, and the offset that follows the plain variant's wait.
var checksCode, gatedCheck, plainCheck, afterCheckedWait = func() (_ []byte, ofGated, ofPlain check, afterWait uint64) {
	p := amd64.Program{Base: checksAt}
	ofGated = emitCheck(&p, gated.afterWait)
	p.Emit(0x0f, 0x05) // SYSCALL
	afterWait = p.Here()
	ofPlain = emitCheck(&p, plainly.afterWait)
	return p.Text, ofGated, ofPlain, afterWait
}()

func emitCheck(p *amd64.Program, next uint64) check {
	c := check{next: next}
	p.Emit(0x48, 0x85, 0xc0)   // TEST RAX, RAX
	p.Branch(next, 0x0f, 0x8e) // JLE
	c.asking = p.Here()
	p.Emit(0x49, 0x89, 0xf2)                // MOV R10, RSI
	p.Emit(0x49, 0xc1, 0xea, identityShift) // SHR R10, identityShift
	p.Branch(next, 0x0f, 0x84)              // JZ
	p.Emit(0x8b, 0x3f)                      // MOV EDI, [RDI]: the descriptor
	p.Emit(0x49, 0x8d, 0xb7)                // LEA RSI, [R15+recordStat]
	p.Text = le.AppendUint32(p.Text, uint32(recordStat))
	p.Syscall(unix.SYS_FSTAT)
	c.afterStat = p.Here()
	p.Emit(0x48, 0x85, 0xc0)   // TEST RAX, RAX
	p.Branch(next, 0x0f, 0x85) // JNZ
	p.Emit(0x8b, 0x0e)         // MOV ECX, [RSI]: st_dev
	p.Emit(0x0f, 0xc9)         // BSWAP ECX
	p.Emit(0x33, 0x4e, 8)      // XOR ECX, [RSI+8]: st_ino
	p.Emit(0x44, 0x31, 0xd1)   // XOR ECX, R10D
	p.Emit(0x01, 0xc9)         // ADD ECX, ECX: an identity has 31 bits
	p.Emit(0x0f, 0x94, 0xc0)   // SETZ AL
	p.Branch(next, 0xe9)       // JMP
	return c
}

// identityOf returns the upper half of the wait's count for one of the thread's descriptors, or 0 if fstat does not tell its file from others.
func (t *Thread) identityOf(fd uint32) uint64 {
	const sharedTerminals = 5 // All masters have the one inode of /dev/ptmx.
	var st unix.Stat_t
	if unix.Stat(hostproc.Path(t.Tid, fmt.Sprint("fd/", fd)), &st) != nil || st.Mode&unix.S_IFMT == unix.S_IFCHR && unix.Major(st.Rdev) == sharedTerminals {
		return 0
	}
	return wantsIdentity | uint64(bits.ReverseBytes32(uint32(st.Dev))^uint32(st.Ino))<<identityShift
}

// identityToCheck is like identityOf, but also returns 0 if the thread's filters refuse the check at that place. regs have its record.
func (t *Thread) identityToCheck(fd uint32, at place, regs unix.PtraceRegs, f seccomp.Filters) uint64 {
	c := plainCheck
	if at.gate != 0 {
		c = gatedCheck
	}
	if !t.lets(f, unix.SYS_FSTAT, at.code+c.afterStat, [4]uint64{uint64(fd), regs.R15 + uint64(recordStat)}, regs) {
		return 0
	}
	return t.identityOf(fd)
}

// carriesIdentity reports whether regs are those of a thread between the start of the continuation's wait and its check.
func carriesIdentity(regs *unix.PtraceRegs) bool {
	for _, code := range continuationPages {
		if code-regs.R15 <= mostRecords*recordSize {
			return regs.Rdi == regs.R15+uint64(recordPoll) && regs.Rsi&(wantsIdentity|math.MaxUint32) == wantsIdentity|1
		}
	}
	return false
}

// forgetIdentity changes regs so that they hold for any copy of the thread's file.
func forgetIdentity(regs *unix.PtraceRegs) {
	for _, code := range continuationPages {
		for _, c := range []check{gatedCheck, plainCheck} {
			if at := regs.Rip - code; c.asking <= at && at < c.afterStat {
				regs.Rip, regs.Rax = code+c.next, 1
			}
		}
	}
	if carriesIdentity(regs) {
		regs.Rsi = wantsIdentity | 1
	}
}

// RenewIdentity tells a restored thread that waits in the rest of a transfer which file it waits for.
func (t *Thread) RenewIdentity() {
	var fd [4]byte
	if carriesIdentity(t.Regs) && t.Regs.Rsi>>identityShift == 0 && hostproc.ReadMemory(t.Tid, fd[:], t.Regs.Rdi) {
		t.Regs.Rsi |= t.identityOf(le.Uint32(fd[:]))
	}
}
