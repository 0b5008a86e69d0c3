package memory

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
)

// smaps visits every page to show a mapping's flags. A BPF iterator over the mappings
// gives them at once, but needs a kernel that describes its own types.

// kernelFlags names the bits of vm_flags as smaps does.
var kernelFlags = map[string]uint64{
	"mw": 1 << 5, "gd": 1 << 8, "pf": 1 << 10, "lo": 1 << 13, "io": 1 << 14, "sr": 1 << 15, "rr": 1 << 16,
	"dc": 1 << 17, "lf": 1 << 19, "ac": 1 << 20, "nr": 1 << 21, "ht": 1 << 22, "wf": 1 << 25, "dd": 1 << 26,
	"hg": 1 << 29, "nh": 1 << 30, "mg": 1 << 31, "ss": 1 << 37, "dp": 1 << 40,
}

// An inspector is a loaded iterator. For each mapping it writes its end, its vm_flags, and the
// addresses of its open file and of the lists of locks on that file's inode.
type inspector struct{ program *ebpf.Program }

const recordSize = 32

var hostInspector = sync.OnceValues(func() (*inspector, error) {
	in, err := loadInspector()
	if err == nil {
		err = in.verify()
	}
	if err != nil {
		slog.Warn("the flags of short-lived mappings will be inferred", "error", err)
		return nil, err
	}
	return in, nil
})

// ExactFlags returns nil if this host shows the flags of mappings quickly enough for any
// pause. Otherwise those of a large process are inferred from before and after the cut.
func ExactFlags() error {
	_, err := hostInspector()
	return err
}

func loadInspector() (*inspector, error) {
	var end, flags, file, inode, locks uint64
	if err := kernel.Offsets(map[string]*uint64{
		"vm_area_struct.vm_end": &end, "vm_area_struct.vm_flags": &flags, "vm_area_struct.vm_file": &file,
		"file.f_inode": &inode, "inode.i_flctx": &locks,
	}); err != nil {
		return nil, err
	}
	// The context is {meta, task, vma}, and meta begins with the file to write to.
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "stet_flags", Type: ebpf.Tracing, AttachType: ebpf.AttachTraceIter, AttachTo: "task_vma", License: "Dual BSD/GPL",
		Instructions: asm.Instructions{
			asm.LoadMem(asm.R2, asm.R1, 16, asm.DWord),
			asm.JEq.Imm(asm.R2, 0, "end"),
			asm.LoadMem(asm.R3, asm.R2, int16(end), asm.DWord),
			asm.StoreMem(asm.RFP, -32, asm.R3, asm.DWord),
			asm.LoadMem(asm.R3, asm.R2, int16(flags), asm.DWord),
			asm.StoreMem(asm.RFP, -24, asm.R3, asm.DWord),
			asm.LoadMem(asm.R3, asm.R2, int16(file), asm.DWord),
			asm.StoreMem(asm.RFP, -16, asm.R3, asm.DWord),
			asm.LoadMem(asm.R3, asm.R3, int16(inode), asm.DWord), // A load through NULL gives zero.
			asm.LoadMem(asm.R3, asm.R3, int16(locks), asm.DWord),
			asm.StoreMem(asm.RFP, -8, asm.R3, asm.DWord),
			asm.LoadMem(asm.R1, asm.R1, 0, asm.DWord),
			asm.LoadMem(asm.R1, asm.R1, 0, asm.DWord),
			asm.Mov.Reg(asm.R2, asm.RFP),
			asm.Add.Imm(asm.R2, -recordSize),
			asm.Mov.Imm(asm.R3, recordSize),
			asm.FnSeqWrite.Call(),
			asm.Mov.Imm(asm.R0, 0).WithSymbol("end"),
			asm.Return(),
		},
	})
	return &inspector{program}, err
}

// verify checks the bits, which are no part of the kernel's interface, against smaps.
func (in *inspector) verify() error {
	for _, a := range advice {
		probe, err := unix.Mmap(-1, 0, 1, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_GROWSDOWN|unix.MAP_NORESERVE)
		if err != nil {
			return err
		}
		defer unix.Munmap(probe)          //nolint:errcheck // cannot fail for a whole mapping
		_ = unix.Madvise(probe, a.advice) // a kernel may lack huge pages or page merging
	}
	listing, err := readMaps("/proc/self/smaps")
	if err != nil {
		return err
	}
	var want, got []vma // only the probes and the stack, which nothing changes meanwhile
	for _, v := range listing {
		if v.Flags&GrowsDown != 0 {
			want = append(want, v)
			v.Flags = 0
			got = append(got, v)
		}
	}
	if err := in.addFlags(os.Getpid(), got); err != nil {
		return err
	}
	for i := range want {
		if got[i].Flags != want[i].Flags {
			return fmt.Errorf("the kernel's flags %#x read as %#x", want[i].Flags, got[i].Flags)
		}
	}
	return nil
}

// addFlags completes mappings that were read from the maps file of the thread tid.
func (in *inspector) addFlags(tid int, vmas []vma) error {
	fd, err := iterate(in.program.FD(), tid)
	if err != nil {
		return fmt.Errorf("iterate over mappings: %w", err)
	}
	defer unix.Close(fd)
	decoded := map[uint64]*vma{}
	var records []byte
	var end, bits, file, locks uint64
	buf := make([]byte, 32<<10) // the most that the kernel gives at once
	for i := range vmas {
		v := &vmas[i]
		for end <= v.Start {
			if len(records) == 0 {
				n, err := unix.Read(fd, buf)
				if err == unix.EINTR {
					continue
				} else if err != nil {
					return fmt.Errorf("iterate over mappings: %w", err)
				}
				records = buf[:n]
			}
			// The file has no end: after the last mapping, it starts again.
			if len(records) < recordSize || binary.NativeEndian.Uint64(records) <= end {
				return errGone
			}
			word := binary.NativeEndian.Uint64
			end, bits, file, locks, records = word(records), word(records[8:]), word(records[16:]), word(records[24:]), records[recordSize:]
		}
		v.openFile, v.locks = file, locks
		if decoded[bits] == nil {
			decoded[bits] = &vma{}
			for name, bit := range kernelFlags {
				if bits&bit != 0 {
					decoded[bits].addFlag(name)
				}
			}
		}
		if v.Flags = decoded[bits].Flags; v.Kind != Special {
			v.obstacle = decoded[bits].obstacle
		}
	}
	return nil
}
