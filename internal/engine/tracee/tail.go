package tracee

import (
	"debug/elf"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/elffile"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// mayNotRun reports whether the mapping at addr is known not to be executable. Code that faulted
// there would do so with its signals blocked, for which the kernel takes away the program's handler.
func (p *Process) mayNotRun(addr uint64) bool {
	maps, err := unix.Open(p.Path("maps"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(maps)
	m, err := kernel.MappingAt(maps, addr, nil)
	return err == nil && !m.Executable
}

// tailOfCode returns a niche for a process without a vDSO that may run: the end of a page of code that its file's segment does not fill.
// What is written there is saved with the process, and never run again.
func (p *Process) tailOfCode() (uint64, error) {
	proc, err := procfs.NewProc(int(p.Pid))
	if err != nil {
		return 0, hostproc.Gone(err)
	}
	maps, err := proc.ProcMaps()
	if err != nil {
		return 0, hostproc.Gone(err)
	}
	for _, m := range maps {
		if m.Perms.Execute && m.Perms.Private && !m.Perms.Write && m.Inode != 0 &&
			endsUnused(p.Path(fmt.Sprintf("map_files/%x-%x", m.StartAddr, m.EndAddr)), uint64(m.Offset)+uint64(m.EndAddr-m.StartAddr)) {
			return uint64(m.EndAddr) - nicheSize, nil
		}
	}
	return 0, Unsupported("a process that has unmapped its vDSO or forbidden it to run, and whose code leaves no room")
}

// endsUnused reports whether a segment of the file's code ends in the page before the offset end, well short of a niche there.
func endsUnused(path string, end uint64) bool {
	const margin = 64 // A fork's new getpid goes right behind the segment.
	f, err := elffile.Open(path)
	if err != nil {
		return false
	}
	defer f.Close()
	for _, s := range f.Progs {
		used := s.Off + s.Filesz
		if s.Type == elf.PT_LOAD && s.Flags&elf.PF_X != 0 && s.Filesz == s.Memsz && page.Ceil(used) == end && end-used >= nicheSize+margin {
			return true
		}
	}
	return false
}
