package memory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// smaps visits every page to show a mapping's flags, and even maps takes a microsecond for each line.
// A BPF iterator lists the mappings ten times as fast, but needs a kernel that describes its own types.

// kernelFlags names the bits of vm_flags as smaps does.
var kernelFlags = map[string]uint64{
	"mw": 1 << 5, "gd": 1 << 8, "pf": 1 << 10, "uw": 1 << 12, "lo": 1 << 13, "io": 1 << 14, "sr": 1 << 15, "rr": 1 << 16,
	"dc": 1 << 17, "lf": 1 << 19, "ac": 1 << 20, "nr": 1 << 21, "ht": 1 << 22, "wf": 1 << 25, "dd": 1 << 26,
	"hg": 1 << 29, "nh": 1 << 30, "mg": 1 << 31, "ss": 1 << 37, "dp": 1 << 40,
}

const kernelProt, kernelMayShare = 7, 1 << 7

// An inspector is a loaded iterator, which writes a record for each mapping.
type inspector struct{ program *ebpf.Program }

// The words of a record. Those from file on are addresses in the kernel, or zero.
const (
	wordStart = iota
	wordEnd
	wordFlags
	wordPageOffset
	wordCount // of all mappings, in its low half
	wordFile
	wordLocks // the lists of locks on the file's inode
	wordOperations
	wordLineage // the root of its anon_vma, without which it has no private page
	wordName
	wordMount
	wordEntry
	wordAddress // of the mapping
	recordWords
	recordSize = 8 * recordWords
)

type record []byte

func (r record) word(i int) uint64 { return binary.NativeEndian.Uint64(r[8*i:]) }

var hostInspector = sync.OnceValues(func() (*inspector, error) {
	in, err := loadInspector()
	if err == nil {
		err = in.verify()
	}
	if err != nil {
		slog.Warn("pauses will be longer, because they must read smaps", "error", err)
		return nil, err
	}
	return in, nil
})

// listings are the largest garbage that a quiet cut would make.
var listings = sync.Pool{New: func() any { return new([]vma) }}

// recycle takes a listing that nothing refers to any more.
func recycle(vmas []vma) {
	vmas = vmas[:0]
	listings.Put(&vmas)
}

// listMappings returns the mappings of the thread tid, with their flags. Unless it is stopped, the
// list may lack some, and has neither names nor the identities of files.
func listMappings(tid pidns.HostPID, stopped bool) ([]vma, error) {
	in, _ := hostInspector()
	if in == nil {
		return readMaps(pidDir(tid) + "/smaps")
	}
	vmas, whole, err := in.list(tid)
	if err != nil || !stopped {
		return vmas, err
	}
	if !whole {
		return nil, errGone
	}
	return vmas, identify(tid, vmas)
}

func loadInspector() (*inspector, error) {
	var start, end, flags, offset, space, count, file, inode, locks, operations, private, root, name, mount, entry uint64
	if err := kernel.Offsets(map[string]*uint64{
		"vm_area_struct.vm_start": &start, "vm_area_struct.vm_end": &end, "vm_area_struct.vm_flags": &flags,
		"vm_area_struct.vm_pgoff": &offset, "vm_area_struct.vm_mm": &space, "mm_struct.map_count": &count,
		"vm_area_struct.vm_file": &file, "file.f_inode": &inode, "inode.i_flctx": &locks,
		"vm_area_struct.vm_ops": &operations, "vm_area_struct.anon_vma": &private, "anon_vma.root": &root,
		"file.f_path.mnt": &mount, "file.f_path.dentry": &entry,
	}); err != nil {
		return nil, err
	}
	// Each word is found by following these offsets from the mapping. A load through NULL gives zero.
	paths := [recordWords][]uint64{
		wordStart: {start}, wordEnd: {end}, wordFlags: {flags}, wordPageOffset: {offset}, wordCount: {space, count},
		wordFile: {file}, wordLocks: {file, inode, locks}, wordOperations: {operations}, wordLineage: {private, root},
		wordMount: {file, mount}, wordEntry: {file, entry},
	}
	if kernel.Offsets(map[string]*uint64{"vm_area_struct.anon_name": &name}) == nil {
		paths[wordName] = []uint64{name}
	}
	// The context is {meta, task, vma}, and meta begins with the file to write to.
	code := asm.Instructions{asm.LoadMem(asm.R2, asm.R1, 16, asm.DWord), asm.JEq.Imm(asm.R2, 0, "end")}
	for word, path := range paths {
		code = append(code, asm.Mov.Imm(asm.R3, 0))
		from := asm.R2
		if word == wordAddress {
			code = append(code, asm.Mov.Reg(asm.R3, from))
		}
		for i, offset := range path {
			size := asm.DWord
			if word == wordCount && i > 0 {
				size = asm.Word
			}
			// A load that faults takes a microsecond.
			if i > 0 {
				skip := asm.JEq.Imm(asm.R3, 0, "")
				skip.Offset = int16(2*(len(path)-i) - 1)
				code = append(code, skip)
			}
			code, from = append(code, asm.LoadMem(asm.R3, from, int16(offset), size)), asm.R3
		}
		code = append(code, asm.StoreMem(asm.RFP, int16(8*word-recordSize), asm.R3, asm.DWord))
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name: "stet_mappings", Type: ebpf.Tracing, AttachType: ebpf.AttachTraceIter, AttachTo: "task_vma", License: "Dual BSD/GPL",
		Instructions: append(code,
			asm.LoadMem(asm.R1, asm.R1, 0, asm.DWord),
			asm.LoadMem(asm.R1, asm.R1, 0, asm.DWord),
			asm.Mov.Reg(asm.R2, asm.RFP),
			asm.Add.Imm(asm.R2, -recordSize),
			asm.Mov.Imm(asm.R3, recordSize),
			asm.FnSeqWrite.Call(),
			asm.Mov.Imm(asm.R0, 0).WithSymbol("end"),
			asm.Return(),
		),
	})
	return &inspector{program}, err
}

// verify checks the bits, which are no part of the kernel's interface, against smaps.
func (in *inspector) verify() error {
	uffd, err := ownUserfault()
	if err != nil {
		return err
	}
	defer unix.Close(int(uffd))
	for i, a := range advice {
		probe, err := unix.Mmap(-1, 0, page.Size, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_GROWSDOWN|unix.MAP_NORESERVE)
		if err != nil {
			return err
		}
		defer unix.Munmap(probe)          //nolint:errcheck // cannot fail for a whole mapping
		_ = unix.Madvise(probe, a.advice) // a kernel may lack huge pages or page merging
		if i == 0 {
			if err := uffd.register(rangeOf(probe)); err != nil {
				return err
			}
		}
	}
	want, err := readMaps("/proc/self/smaps")
	if err != nil {
		return err
	}
	got, _, err := in.list(pidns.Self())
	if err != nil {
		return err
	}
	for _, w := range want {
		if w.Flags&GrowsDown == 0 {
			continue // Only the probes and the stack are sure to stay as they are.
		}
		found := overlapping(got, w.span())
		if len(found) != 1 || found[0].Flags != w.Flags || found[0].Prot != w.Prot || found[0].tracked != w.tracked {
			return fmt.Errorf("the mapping %+v reads as %+v", w, found)
		}
	}
	return identify(pidns.Self(), overlapping(got, want[0].span()))
}

// list returns the mappings of a thread and, if it is stopped, whether those are all.
func (in *inspector) list(tid pidns.HostPID) (vmas []vma, whole bool, err error) {
	fd, err := iterate(in.program.FD(), tid)
	if err != nil {
		return nil, false, fmt.Errorf("iterate over mappings: %w", err)
	}
	defer unix.Close(fd)
	const readSize = 256 * recordSize // The kernel gives up to 32 KiB at once.
	buf := make([]byte, readSize)
	decoded := map[uint64]*vma{}
	for end, count := uint64(0), -1; ; {
		n, err := unix.Read(fd, buf)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return nil, false, fmt.Errorf("iterate over mappings: %w", err)
		}
		for r := record(buf[:n]); len(r) >= recordSize; r = r[recordSize:] {
			if r.word(wordEnd) <= end { // The file has no end: after the last mapping, it starts again.
				return vmas, len(vmas) == count, nil
			}
			if count = int(r.word(wordCount)); vmas == nil {
				vmas = slices.Grow(*listings.Get().(*[]vma), count+1)
			}
			bits := r.word(wordFlags)
			if decoded[bits] == nil {
				decoded[bits] = decodeFlags(bits)
			}
			vmas = append(vmas, *decoded[bits])
			v := &vmas[len(vmas)-1]
			v.complete(r)
			v.Start, end = max(v.Start, end), v.End // While a process runs, a mapping can grow over earlier ones.
		}
		if n == 0 || n < readSize && len(vmas) == count {
			return vmas, len(vmas) == count, nil
		}
	}
}

func decodeFlags(bits uint64) *vma {
	v := &vma{Mapping: Mapping{Prot: uint8(bits & kernelProt)}}
	for name, bit := range kernelFlags {
		if bits&bit != 0 {
			v.addFlag(name)
		}
	}
	return v
}

// complete fills in a mapping that has its flags.
func (v *vma) complete(r record) {
	v.Start, v.End, v.root, v.hasPrivate = r.word(wordStart), r.word(wordEnd), r.word(wordLineage), r.word(wordLineage) != 0
	v.openFile, v.locks, v.nameAt = r.word(wordFile), r.word(wordLocks), r.word(wordName)
	v.address, v.place = r.word(wordAddress), fileref.Place{r.word(wordMount), r.word(wordEntry)}
	switch {
	case v.openFile != 0 && r.word(wordFlags)&kernelMayShare != 0:
		v.Kind, v.Offset = SharedFile, r.word(wordPageOffset)*page.Size
	case v.openFile != 0:
		v.Kind, v.Offset = PrivateFile, r.word(wordPageOffset)*page.Size
	case r.word(wordOperations) != 0:
		v.Kind, v.obstacle = Special, ""
	case r.word(wordPageOffset)*page.Size != v.Start:
		v.Offset = r.word(wordPageOffset) * page.Size
	}
}

// identify gives listed mappings their names and backing, with one question for all that have the same.
func identify(tid pidns.HostPID, vmas []vma) error {
	maps, err := openProc(pidDir(tid) + "/maps")
	if err != nil {
		return err
	}
	defer unix.Close(maps)
	type identity struct{ file, name uint64 }
	known, name := map[identity]backing{}, make([]byte, unix.PathMax)
	for i := range vmas {
		v := &vmas[i]
		if v.Kind == Anonymous && v.nameAt == 0 {
			continue
		}
		id := identity{v.openFile, v.nameAt}
		b, ok := known[id]
		if !ok || v.Kind == Special {
			if b, err = queryMapping(maps, v.Start, name); err != nil {
				return fmt.Errorf("identify the mapping at %#x: %w", v.Start, err)
			}
			known[id] = b
		}
		v.backing = b
		v.classify(v.Kind == SharedFile)
	}
	return nil
}
