package memory

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/detour"
	"github.com/stet-run/stet/internal/engine/tracee"
)

const (
	vdsoName = "[vdso]"
	// stubRoom is how much of the unused end of its image a stand-in may take for code.
	stubRoom = 256
	// jumpReach is how far apart two vDSOs may be for a relative jump to connect them.
	jumpReach = 1<<31 - 1<<20
)

// isVDSO reports whether a special mapping is the vDSO or its data.
func isVDSO(name string) bool { return name == vdsoName || strings.HasPrefix(name, "[vvar") }

func isVDSOCode(m Mapping) bool { return m.Name == vdsoName }

// placeVDSO moves the kernel's mappings to where the program had them. If the program ran with
// another build, or needs the old data to finish a call, it leaves a stand-in there instead.
func (r *restorer) placeVDSO(image []byte, kernels []Mapping) error {
	own, err := tracee.VDSO()
	if err != nil {
		return err
	}
	saved := slices.DeleteFunc(slices.Clone(r.Mappings), func(m Mapping) bool { return m.Kind != Special })
	if len(kernels) == 0 {
		return errors.New("none is mapped")
	}
	code := slices.IndexFunc(saved, isVDSOCode)
	if code < 0 {
		return r.dropVDSO(saved, kernels)
	}
	sameShape := slices.EqualFunc(saved, kernels, func(a, b Mapping) bool {
		return a.Name == b.Name && a.End-a.Start == b.End-b.Start && a.Start-saved[0].Start == b.Start-kernels[0].Start
	})
	if sameShape && sameCode(image, own) && !needsOldData(r.ReturnPoints[r.Space], saved[code].Start, image) {
		r.sameVDSO = saved
		return r.moveVDSO(kernels, saved[0].Start, saved[code].Prot)
	}
	return r.standIn(saved, image, kernels, own)
}

// sameCode reports whether two images differ in their notes at most. Those name the kernel's build, so every patch changes them.
func sameCode(a, b []byte) bool {
	return bytes.Equal(a, b) || bytes.Equal(withoutNotes(a), withoutNotes(b))
}

func withoutNotes(image []byte) []byte {
	f, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return image
	}
	image = bytes.Clone(image)
	for _, p := range f.Progs {
		if size := uint64(len(image)); p.Type == elf.PT_NOTE && p.Off <= size && p.Filesz <= size-p.Off {
			clear(image[p.Off:][:p.Filesz])
		}
	}
	return image
}

// CallsOutliveVDSO reports whether any kernel can finish a call that a cut finds inside this one's vDSO.
func CallsOutliveVDSO() bool { return callsOutliveVDSO() }

var callsOutliveVDSO = sync.OnceValue(func() bool {
	image, err := tracee.VDSO()
	if err != nil {
		return false
	}
	_, covered, err := redirect(image, 0, image, 0)
	return err == nil && len(covered) == 0 && hostClockLayout().First != 0
})

// standInForFrames puts a stand-in in the place of this kernel's vDSO after all, if a frame in the pages that have been loaded needs one.
func (r *restorer) standInForFrames(image []byte) error {
	code := slices.IndexFunc(r.sameVDSO, isVDSOCode)
	if code < 0 || !needsOldData(append(r.seen.all(), r.ReturnPoints[r.Space]...), r.sameVDSO[code].Start, image) {
		return nil
	}
	return r.standIn(r.sameVDSO, image, r.sameVDSO, image)
}

// needsOldData reports whether one of the points lies inside the vDSO that is at from, and a stand-in would be in the way of none.
func needsOldData(points []uint64, from uint64, image []byte) bool {
	inside := slices.DeleteFunc(slices.Clone(points), func(rip uint64) bool { return !mayReadData(image, rip-from) })
	if len(inside) == 0 {
		return false
	}
	_, covered, err := redirect(image, from, image, from)
	return err == nil && !slices.ContainsFunc(inside, covered.Contains)
}

// mayReadData reports whether an offset lies in the image, and not at a system call, which needs no data.
func mayReadData(image []byte, at uint64) bool {
	return at < uint64(len(image)) && !bytes.Contains(image[max(at, 2)-2:min(at+2, uint64(len(image)))], []byte{0x0f, 0x05})
}

// dropVDSO is for a program that has unmapped the vDSO's code. The data that it has left comes back if this kernel has the same.
func (r *restorer) dropVDSO(saved, kernels []Mapping) error {
	var aside, back plan
	for _, m := range kernels {
		size, spare := m.End-m.Start, r.spare.Start+m.Start-kernels[0].Start
		if i := slices.IndexFunc(saved, func(o Mapping) bool { return o.Name == m.Name && o.End-o.Start == size }); i >= 0 {
			aside.move(m.Start, spare, size)
			back.move(spare, saved[i].Start, size)
		} else {
			aside.add("unmap "+m.Name, m.Start, unix.SYS_MUNMAP, m.Start, size)
		}
	}
	if err := aside.run(r.proc, nil); err != nil {
		return err
	}
	return back.run(r.proc, nil)
}

// moveVDSO moves the kernel's mappings by way of spare addresses, because the old
// and the new place may overlap. Their code gets the protection prot.
func (r *restorer) moveVDSO(kernels []Mapping, to uint64, prot uint8) error {
	var s plan
	from := kernels[0].Start
	for _, next := range [...]uint64{r.spare.Start, to} {
		for _, m := range kernels {
			offset := m.Start - kernels[0].Start
			s.move(from+offset, next+offset, m.End-m.Start)
		}
		from = next
	}
	for _, m := range kernels {
		if at := to + m.Start - kernels[0].Start; isVDSOCode(m) && m.Prot != prot {
			s.add("protect", at, unix.SYS_MPROTECT, at, m.End-m.Start, prot)
		}
	}
	return s.run(r.proc, nil)
}

// standIn maps the program's old vDSO as ordinary memory, with each entry point
// jumping to this kernel's. Its data is that of the cut, for the calls that were under way.
// Without that it reads as zeros, which sends most of those to the system call.
func (r *restorer) standIn(saved []Mapping, image []byte, kernels []Mapping, own []byte) error {
	oldCode, newCode := slices.IndexFunc(saved, isVDSOCode), slices.IndexFunc(kernels, isVDSOCode)
	if oldCode < 0 || newCode < 0 {
		return errors.New("none is mapped")
	}
	from := saved[oldCode].Start
	base, ok := gapNear(spans(r.Mappings, nil).Union(r.proc.Reserved()), r.Mappings, from, kernels[len(kernels)-1].End-kernels[0].Start)
	if !ok {
		return errors.New("this kernel's differs from the saved one, and there is no room for both")
	}
	patched, covered, err := redirect(image, from, own, base+kernels[newCode].Start-kernels[0].Start)
	if err != nil {
		return fmt.Errorf("this kernel's differs from the saved one: %w", err)
	}
	offsets, _ := functions(image) // It has just been read.
	entries := slices.Collect(maps.Values(offsets))
	for _, t := range r.proc.Threads {
		// A stop lets threads leave the vDSO first, so this is rare.
		if rip := t.Regs.Rip; covered.Contains(rip) || r.ClockData == nil && mayReadData(image, rip-from) && !slices.Contains(entries, rip-from) {
			return fmt.Errorf("this kernel's differs from the saved one, in which thread %d was running", t.NSTid)
		}
	}
	if err := r.moveVDSO(kernels, base, unix.PROT_READ|unix.PROT_EXEC); err != nil {
		return err
	}
	var s plan
	for _, m := range saved {
		s.add("map old "+m.Name, m.Start, unix.SYS_MMAP, m.Start, m.End-m.Start, m.Prot, unix.MAP_FIXED|unix.MAP_PRIVATE|unix.MAP_ANONYMOUS, -1, 0)
	}
	if err := s.run(r.proc, nil); err != nil {
		return err
	}
	if m := saved[0]; m.Name == vvarName && r.ClockData != nil {
		if _, err := r.proc.WriteAt(r.ClockData.pages(m.End-m.Start), int64(m.Start)); err != nil {
			return err
		}
	}
	_, err = r.proc.WriteAt(patched, int64(from))
	return err
}

// gapNear finds size free bytes within a jump of addr, away from the room that a stack may need.
func gapNear(used page.Ranges, ms []Mapping, addr, size uint64) (uint64, bool) {
	const stackRoom = 128 << 20
	for _, m := range ms {
		if m.Flags&GrowsDown != 0 {
			used = used.Union(page.Ranges{{Start: m.Start - min(m.Start, stackRoom), End: m.Start}})
		}
	}
	near := page.Ranges{{Start: max(addr, jumpReach+1<<20) - jumpReach, End: min(top, addr+jumpReach)}}
	for _, gap := range slices.Backward(near.Subtract(used)) {
		if gap.Len() >= size {
			return gap.End - size, true
		}
	}
	return 0, false
}

// redirect returns the vDSO image that lies at from with each function jumping to the one of that name in the image that
// lies at to. No code may go on at the addresses that are covered: there a jump takes several instructions, for want of a [detour].
func redirect(image []byte, from uint64, target []byte, to uint64) (patched []byte, covered page.Ranges, err error) {
	old, err := functions(image)
	if err != nil {
		return nil, nil, err
	}
	current, err := functions(target)
	if err != nil {
		return nil, nil, err
	}
	patched = bytes.Clone(image)
	done := map[uint64]bool{} // A function may have several names.
	stub := uint64(max(len(bytes.TrimRight(image, "\x00"))+1, len(image)-stubRoom))
	for _, name := range slices.Sorted(maps.Keys(old)) {
		var leave func(at uint64) []byte
		if there, ok := current[name]; ok {
			leave = func(at uint64) []byte { return detour.Branch(detour.Jump, from+at, to+there) }
		} else if nr, ok := systemCalls[strings.TrimPrefix(name, "__vdso_")]; ok {
			leave = func(uint64) []byte {
				return append(binary.LittleEndian.AppendUint32([]byte{0xb8}, nr), 0x0f, 0x05, 0xc3) // MOV EAX; SYSCALL; RET
			}
		} else if selfContained(name) {
			continue
		} else {
			return nil, nil, fmt.Errorf("it lacks %s", name)
		}
		offset := old[name]
		if done[offset] {
			continue
		} else if done[offset] = true; offset > uint64(len(image)-len(leave(offset))) {
			return nil, nil, fmt.Errorf("%s lies outside the image", name)
		}
		at, undo, known := detour.Find(image[offset:])
		if code := append(undo, leave(stub+uint64(len(undo)))...); known && stub+uint64(len(code)) <= uint64(len(image)) {
			copy(patched[offset+uint64(at):], detour.Branch(detour.Jump, offset+uint64(at), stub))
			stub += uint64(copy(patched[stub:], code))
		} else if !selfContained(name) {
			size := uint64(copy(patched[offset:], leave(offset)))
			covered = covered.Union(page.Ranges{{Start: from + offset + 1, End: from + offset + size}})
		}
	}
	return patched, covered, nil
}

// systemCalls has the call that can take the place of each function, by its name less "__vdso_".
var systemCalls = map[string]uint32{
	"getrandom": unix.SYS_GETRANDOM, "clock_gettime": unix.SYS_CLOCK_GETTIME, "clock_getres": unix.SYS_CLOCK_GETRES,
	"gettimeofday": unix.SYS_GETTIMEOFDAY, "time": unix.SYS_TIME, "getcpu": unix.SYS_GETCPU,
}

// selfContained reports whether a function's old code works on any kernel, because it reads none of its data.
func selfContained(name string) bool {
	return name == "__vdso_sgx_enter_enclave" || strings.HasPrefix(name, "__vdso_futex_robust_list")
}

// DescribeVDSO returns the functions of this kernel's vDSO that a restore can take only from a
// kernel that has them too, and a name for its build. Both are empty if it cannot be read.
func DescribeVDSO() (irreplaceable []string, build string) {
	image, err := tracee.VDSO()
	if err != nil {
		return nil, ""
	}
	offsets, _ := functions(image)
	for _, name := range slices.Sorted(maps.Keys(offsets)) {
		if _, ok := systemCalls[strings.TrimPrefix(name, "__vdso_")]; !ok && !selfContained(name) {
			irreplaceable = append(irreplaceable, name)
		}
	}
	return irreplaceable, fmt.Sprintf("%08x", crc32.ChecksumIEEE(image))
}

// functions returns the offset of each function that a vDSO exports.
func functions(image []byte) (map[string]uint64, error) {
	f, err := elf.NewFile(bytes.NewReader(image))
	if err != nil {
		return nil, err
	}
	symbols, err := f.DynamicSymbols()
	offsets := map[string]uint64{}
	for _, s := range symbols {
		if elf.ST_TYPE(s.Info) == elf.STT_FUNC {
			offsets[s.Name] = s.Value
		}
	}
	return offsets, err
}
