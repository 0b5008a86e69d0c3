package tracee

import (
	"encoding/binary"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
)

// filters are the programs of a thread's own seccomp filters.
type filters [][]byte

// filtersOf is like ownFilters for a task that another traces. The oldest so many are not its own.
func filtersOf(r *kernel.Reader, task kernel.Struct, inherited int) (all filters) {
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
	trapped action = unix.SECCOMP_RET_TRAP
	traced  action = unix.SECCOMP_RET_TRACE
	logged  action = unix.SECCOMP_RET_LOG
	allowed action = unix.SECCOMP_RET_ALLOW
)

// judge returns the action for the call that a thread with these registers has just made. It assumes the worst of a program that it cannot run.
func (f filters) judge(regs unix.PtraceRegs) action {
	// It is a struct seccomp_data, but the machine loads words as a packet filter does.
	data := Words(uint64(uint32(regs.Orig_rax))|unix.AUDIT_ARCH_X86_64<<32, regs.Rip, regs.Rdi, regs.Rsi, regs.Rdx, regs.R10, regs.R8, regs.R9)
	for word := range slices.Chunk(data, 4) {
		binary.BigEndian.PutUint32(word, le.Uint32(word))
	}
	least := allowed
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

// arguments returns the first four of a thread's system call.
func arguments(r *unix.PtraceRegs) [4]uint64 { return [4]uint64{r.Rdi, r.Rsi, r.Rdx, r.R10} }
