package tracee

import (
	"encoding/binary"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// filters are the programs of a thread's own seccomp filters.
type filters [][]bpf.RawInstruction

func (t *Thread) ownFilters() (all filters, _ error) {
	for n := t.tracer.group.options.Filters; n < t.Status.SeccompFilters; n++ {
		code, _, err := t.SeccompFilter(n)
		if err != nil {
			return nil, err
		}
		var program []bpf.RawInstruction
		for b := range slices.Chunk(code, 8) {
			program = append(program, bpf.RawInstruction{Op: le.Uint16(b), Jt: b[2], Jf: b[3], K: le.Uint32(b[4:])})
		}
		all = append(all, program)
	}
	return all, nil
}

// allow reports whether each is sure to let through a call that returns to after. Its last two arguments are those in regs.
func (f filters) allow(nr uint32, after uint64, args [4]uint64, regs *unix.PtraceRegs) bool {
	// It is a struct seccomp_data, but the machine loads words as a packet filter does.
	data := Words(uint64(nr)|unix.AUDIT_ARCH_X86_64<<32, after, args[0], args[1], args[2], args[3], regs.R8, regs.R9)
	for word := range slices.Chunk(data, 4) {
		binary.BigEndian.PutUint32(word, le.Uint32(word))
	}
	return !slices.ContainsFunc(f, func(program []bpf.RawInstruction) bool {
		instructions, _ := bpf.Disassemble(program) // The machine refuses what is left raw.
		machine, err := bpf.NewVM(instructions)
		if err != nil {
			return true
		}
		verdict, err := machine.Run(data)
		action := uint32(verdict) & unix.SECCOMP_RET_ACTION_FULL
		return err != nil || action != unix.SECCOMP_RET_ALLOW && action != unix.SECCOMP_RET_LOG
	})
}
