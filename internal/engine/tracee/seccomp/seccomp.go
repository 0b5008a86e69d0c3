// Package seccomp tells what a thread's own filters would do about a system call, so that the engine has it make none that they forbid.
package seccomp

import (
	"encoding/binary"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// Filters are the programs of a thread's own seccomp filters.
type Filters [][]byte

// Of is like ownFilters for a task that another traces. The oldest so many are not its own.
func Of(r *kernel.Reader, task kernel.Struct, inherited int) (all Filters) {
	at := task.Number("seccomp.filter")
	for n := int(task.Number("seccomp.filter_count")); n > inherited && r.Err == nil; n-- {
		program := r.Field("bpf_prog", r.Field("seccomp_filter", at, "prog"), "orig_prog")
		all = append(all, r.Block(r.Field("sock_fprog_kern", program, "filter"), 8*int(r.Field("sock_fprog_kern", program, "len"))))
		at = r.Field("seccomp_filter", at, "prev")
	}
	return all
}

// An action is what filters do about a call. The least prevails.
type action int32

const (
	killed  action = -unix.SECCOMP_RET_KILL_PROCESS
	Trapped action = unix.SECCOMP_RET_TRAP
	Traced  action = unix.SECCOMP_RET_TRACE
	Logged  action = unix.SECCOMP_RET_LOG
	Allowed action = unix.SECCOMP_RET_ALLOW
)

// Judge returns the action for the call that a thread with these registers has just made. It assumes the worst of a program that it cannot run.
func (f Filters) Judge(regs unix.PtraceRegs) action {
	// It is a struct seccomp_data, but the machine loads words as a packet filter does.
	data := amd64.Words(uint64(uint32(regs.Orig_rax))|unix.AUDIT_ARCH_X86_64<<32, regs.Rip, regs.Rdi, regs.Rsi, regs.Rdx, regs.R10, regs.R8, regs.R9)
	for word := range slices.Chunk(data, 4) {
		binary.BigEndian.PutUint32(word, le.Uint32(word))
	}
	least := Allowed
	for _, code := range f {
		var program []bpf.Instruction // The machine refuses what is left raw.
		for b := range slices.Chunk(code, 8) {
			program = append(program, bpf.RawInstruction{Op: le.Uint16(b), Jt: b[2], Jf: b[3], K: le.Uint32(b[4:])}.Disassemble())
		}
		machine, err := bpf.NewVM(program)
		if err != nil {
			return killed
		}
		verdict, err := machine.Run(data)
		if err != nil {
			return killed
		}
		least = min(least, action(uint32(verdict)&unix.SECCOMP_RET_ACTION_FULL))
	}
	return least
}

var le = binary.LittleEndian
