package cputime

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/detour"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A parent's table has an entry for each restored child. The sum of the children takes it in once the child has gone, so that needs
// to see no wait. Only a wait that returns the child's usage does: one that a restore finds under way, in any code, and a later
// one of the C library's wait4 or of Go. See journal/bugs/time-of-reaped-children.md.

const (
	// A child's entry has its key again in place of a total, until it is counted in the sum.
	counted = 1
	// reapedKey takes the place of its key once a wait has returned it.
	reapedKey = 1 << 61
	// watched is the sixth argument, which the kernel ignores, of a wait that returns to a replacement.
	watched = 0x57e7c9a1
)

// childEntries returns those of a parent, given its last table, and the time of the children that have gone uncounted.
// Those keep an entry until the next restore, for a wait that has yet to return.
func childEntries(unreaped map[pidns.ActorPID]Usage, last []entry) (entries []entry, gone Usage) {
	pasts := maps.Clone(unreaped)
	for _, e := range last {
		child, past := pidns.ActorPID(e.Key>>kindBits), Usage{User: e.User, System: e.System}
		if e.Key >= reapedKey || e.Key&(1<<kindBits-1) != ofUnreaped || uint64(e.Total) != e.Key {
			continue
		}
		if since, there := pasts[child]; there {
			pasts[child] = since.Plus(past)
		} else {
			gone, e.Total = gone.Plus(past), counted
			entries = append(entries, e)
		}
	}
	for child, past := range pasts {
		key := uint64(int(child)<<kindBits | ofUnreaped)
		past.Total = time.Duration(key)
		entries = append(entries, entry{key, past})
	}
	return entries, gone
}

// AwaitsUsage reports whether a thread with these registers is in, or just before, a wait that returns a child's usage.
func AwaitsUsage(r *unix.PtraceRegs) bool {
	nr := uint32(r.Rax)
	if isRestarted(r) {
		nr = uint32(r.Orig_rax)
	}
	return nr == unix.SYS_WAIT4 && r.R10 != 0 || nr == unix.SYS_WAITID && r.R8 != 0
}

// isRestarted reports whether the kernel will make the thread's call again, unless a handler fails it.
func isRestarted(r *unix.PtraceRegs) bool {
	const restartSys = -512
	return int64(r.Rax) == restartSys && int32(r.Orig_rax) >= 0
}

const nop, ret = 0x90, 0xc3

// A waitForm is an instruction of wait4 that becomes a call, with the code around it.
type waitForm struct {
	before, instruction, after string
	size, routine              int
	// register is free there.
	register byte
}

// The first form that a function has is used.
var waitForms = []waitForm{
	// glibc 2.31 to 2.40 compare after the system call. A call from there also sees a wait that a handler has interrupted.
	{"\x0f\x05", "\x48\x3d\x00\xf0\xff\xff", "", 6, afterWait4Index, rcx},
	// musl and older glibc
	{"", "\xb8\x3d\x00\x00\x00", "\x0f\x05", 5, beforeWait4Index, rax},
	// Later glibc calls another function, and takes the number off the stack.
	{"", "\xe8", "\x48\x83\xc4\x18\xc3", 5, aroundWait4Index, rax},
}

// syscallForm is how the syscall functions of glibc and musl end their moves.
var syscallForm = waitForm{"", "\x4c\x8b\x4c\x24\x08", "\x0f\x05", 5, beforeSyscallIndex, rcx}

// findWaits sets wait4 and syscall to where a stripped program's code, which begins at an offset, makes those calls.
func (l *Library) findWaits(code []byte, offset uint64) {
	const span = 128 // glibc's wait4 has two system calls within that.
	if at := laterWait4(code); at >= 0 {
		l.wait4, l.wait4Size = offset+uint64(at), laterSpan
	} else if at := bytes.Index(code, []byte(waitForms[1].instruction+waitForms[1].after)); at >= 0 {
		l.wait4, l.wait4Size = offset+uint64(at), uint64(min(span, len(code)-at))
	}
	if at := bytes.Index(code, []byte(syscallForm.instruction+syscallForm.after)); at >= 0 {
		l.anyCall = offset + uint64(at)
	}
}

const pushWait4, laterSpan = "\x6a\x3d", 32

// laterWait4 returns where the wait4 of glibc since 2.41 pushes its number, or -1.
func laterWait4(code []byte) int {
	for at := 0; ; at++ {
		i := bytes.Index(code[at:], []byte(pushWait4))
		if at += i; i < 0 || at+laterSpan > len(code) {
			return -1
		} else if end := bytes.Index(code[at:at+laterSpan], []byte(waitForms[2].after)); end > detour.JumpSize && code[at+end-detour.JumpSize] == detour.Call {
			return at
		}
	}
}

// divertWaits has the waits that are under way, and later ones of the library, add a child's past.
func divertWaits(p *tracee.Process, a annex, lib Library, threads []*tracee.Thread) error {
	const longest = 256
	code := make([]byte, min(lib.wait4Size, longest))
	if _, err := p.ReadAt(code, int64(lib.wait4)); err != nil {
		return err
	}
	var served []uint64
	for _, form := range waitForms {
		sites, err := form.divert(p, a, lib.wait4, max(lib.spare, jumpSize)-jumpSize, code)
		if err != nil {
			return err
		}
		if form.routine == afterWait4Index {
			served = sites
		}
		if len(sites) > 0 {
			break
		}
	}
	for _, t := range threads {
		if r := &t.Regs; AwaitsUsage(r) && !Places.Contains(r.Rip) && r.R9 != watched {
			moveWait(p, a, r, served)
		}
	}
	code = make([]byte, detour.Longest)
	function := cmp.Or(lib.syscall, lib.anyCall)
	n, _ := p.ReadAt(code, int64(function)) // It may have none.
	_, err := syscallForm.divert(p, a, function, max(lib.spare, 2*jumpSize)-2*jumpSize, code[:max(n, 0)])
	return err
}

// divert changes each instruction of that form in a function's code, and returns their addresses. spare is as for [branch].
func (f waitForm) divert(p *tracee.Process, a annex, function, spare uint64, code []byte) (sites []uint64, _ error) {
	_, starts := machineCode()
	padding := bytes.Repeat([]byte{nop}, f.size-detour.JumpSize)
	for at := range max(len(code)-f.size, 0) {
		site, replaced := function+uint64(at), code[at:at+f.size]
		if !bytes.HasSuffix(code[:at], []byte(f.before)) || !bytes.HasPrefix(code[at+f.size:], []byte(f.after)) {
			continue
		}
		diverted := replaced[0] == detour.Call && bytes.HasSuffix(replaced, padding) && jumpFrom(p, site, replaced) != 0
		if !diverted && !bytes.HasPrefix(replaced, []byte(f.instruction)) {
			continue
		}
		if !diverted && f.routine == aroundWait4Index {
			if !bytes.Contains(code[:at], []byte(pushWait4)) {
				continue
			}
			if _, err := p.WriteAt(amd64.Words(detour.Target(replaced, site)), int64(a.at(cancellableAt))); err != nil {
				return nil, err
			}
		}
		jump := longJump(f.register, a.at(starts[f.routine]))
		if err := branch(p, detour.Call, site, replaced, spare, jump, padding...); err != nil {
			return nil, err
		}
		sites = append(sites, site)
	}
	return sites, nil
}

// moveWait has a thread go on with its wait in the annex, unless that returns to one of the served addresses.
func moveWait(p *tracee.Process, a annex, r *unix.PtraceRegs, served []uint64) {
	_, starts := machineCode()
	size := uint64(len(syscallInstruction))
	end, to := r.Rip+size, a.at(starts[resumeWaitIndex])
	if isRestarted(r) {
		end, to = r.Rip, to+size
	}
	code := make([]byte, size+1)
	if _, err := p.ReadAt(code, int64(end-size)); err != nil || !bytes.HasPrefix(code, syscallInstruction) || slices.Contains(served, end) {
		return
	}
	r.Rip, r.Rcx, r.R11 = to, end, 0
	if code[size] == ret { // The C libraries cancel a thread only at their own instruction, which is of this form.
		r.R11 = 1
	}
}
