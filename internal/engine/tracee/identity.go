package tracee

import (
	"fmt"
	"math"
	"math/bits"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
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
	p := program{base: checksAt}
	ofGated = emitCheck(&p, gated.afterWait)
	p.emit(0x0f, 0x05) // SYSCALL
	afterWait = p.here()
	ofPlain = emitCheck(&p, plainly.afterWait)
	return p.text, ofGated, ofPlain, afterWait
}()

func emitCheck(p *program, next uint64) check {
	c := check{next: next}
	p.emit(0x48, 0x85, 0xc0)   // TEST RAX, RAX
	p.branch(next, 0x0f, 0x8e) // JLE
	c.asking = p.here()
	p.emit(0x49, 0x89, 0xf2)                // MOV R10, RSI
	p.emit(0x49, 0xc1, 0xea, identityShift) // SHR R10, identityShift
	p.branch(next, 0x0f, 0x84)              // JZ
	p.emit(0x8b, 0x3f)                      // MOV EDI, [RDI]: the descriptor
	p.emit(0x49, 0x8d, 0xb7)                // LEA RSI, [R15+recordStat]
	p.text = le.AppendUint32(p.text, uint32(recordStat))
	p.syscall(unix.SYS_FSTAT)
	c.afterStat = p.here()
	p.emit(0x48, 0x85, 0xc0)   // TEST RAX, RAX
	p.branch(next, 0x0f, 0x85) // JNZ
	p.emit(0x8b, 0x0e)         // MOV ECX, [RSI]: st_dev
	p.emit(0x0f, 0xc9)         // BSWAP ECX
	p.emit(0x33, 0x4e, 8)      // XOR ECX, [RSI+8]: st_ino
	p.emit(0x44, 0x31, 0xd1)   // XOR ECX, R10D
	p.emit(0x01, 0xc9)         // ADD ECX, ECX: an identity has 31 bits
	p.emit(0x0f, 0x94, 0xc0)   // SETZ AL
	p.branch(next, 0xe9)       // JMP
	return c
}

// identityOf returns the upper half of the wait's count for one of the thread's descriptors, or 0 if fstat does not tell its file from others.
func (t *midCall) identityOf(fd uint32) uint64 {
	const sharedTerminals = 5 // All masters have the one inode of /dev/ptmx.
	var st unix.Stat_t
	if unix.Stat(procPath(t.Tid, fmt.Sprint("fd/", fd)), &st) != nil || st.Mode&unix.S_IFMT == unix.S_IFCHR && unix.Major(st.Rdev) == sharedTerminals {
		return 0
	}
	return wantsIdentity | uint64(bits.ReverseBytes32(uint32(st.Dev))^uint32(st.Ino))<<identityShift
}

// identityToCheck is like identityOf, but also returns 0 if the thread's filters refuse the check at that place. regs have its record.
func (t *midCall) identityToCheck(fd uint32, at place, regs unix.PtraceRegs, f filters) uint64 {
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

// renewIdentity tells a restored thread that waits in the rest of a transfer which file it waits for.
func (t *midCall) renewIdentity() {
	var fd [4]byte
	if carriesIdentity(t.Regs) && t.Regs.Rsi>>identityShift == 0 && readMemory(t.Tid, fd[:], t.Regs.Rdi) {
		t.Regs.Rsi |= t.identityOf(le.Uint32(fd[:]))
	}
}
