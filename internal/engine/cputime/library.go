package cputime

import (
	"bytes"
	"debug/elf"
	"errors"
	"maps"
	"math"
	"os"
	"regexp"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/detour"
	"github.com/stet-run/stet/internal/engine/elffile"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// LibraryName matches the paths of the C libraries that are known to be replaceable: glibc and musl.
var LibraryName = regexp.MustCompile(`/(libc\.so\.6|libc-2\.\d+\.so|ld-musl-x86_64\.so\.1)$`)

// A Library is where a C library has its functions: as offsets in its file, or as addresses.
type Library struct {
	functions [3]uint64 // In the order of machineCode's. A static program has only those that it uses.
	syscall   uint64    // It sets errno, which the replacements cannot.
	errno     uint64    // Without that function, its offset from the thread pointer.
	wait4     uint64    // It may be 0.
	wait4Size uint64
	anyCall   uint64 // In a stripped program, the middle of the syscall function.
	spare     uint64 // Unused bytes after its code, for a jump for each function. Those for wait4 and syscall lie before. It may be 0.
	golang    uint64 // Where a Go program makes its own calls.
}

// An Object is what a file of code has to do with the clocks.
type Object struct {
	// Reads says that it may call the library to read them.
	Reads bool
	// Stripped says that only [ReadStripped] can tell more.
	Stripped bool
	library  Library
}

// ReadObject looks at the C library, or at any other file of code. One that cannot be read has nothing to do with the clocks.
func ReadObject(path string, isLibrary bool) (o Object) {
	const large = 2 << 20 // Such a program surely reads the time, and has many symbols.
	file, err := os.Open(path)
	if err != nil {
		return o
	}
	defer file.Close()
	if isLibrary {
		var l Library
		if f, err := elffile.New(file); err == nil {
			if l.locate(f, f.Symbols(elf.SHT_DYNSYM, l.names()...)); l.syscall != 0 && l.functions != [3]uint64{} {
				o.library = l.withSpare(f)
			}
		}
		return o
	}
	if info, err := file.Stat(); err == nil && info.Size() > large {
		return Object{Reads: true}
	}
	if f, err := elffile.New(file); err == nil {
		o.Reads = len(f.Symbols(elf.SHT_DYNSYM, "clock", "clock_gettime", "getrusage", "times", "wait3", "wait4", "dlsym")) > 0
	}
	return o
}

// ReadStatic looks at a program that has no C library beside it. It finds its own only by the symbol table.
func ReadStatic(path string) (o Object) {
	f, err := elffile.Open(path)
	if err != nil {
		return o
	}
	defer f.Close()
	hasTLS := slices.ContainsFunc(f.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_TLS })
	if f.Section(".gopclntab") != nil && !hasTLS { // Go alone makes its calls itself, and has many symbols.
		return o
	}
	var l Library
	symbols := f.Symbols(elf.SHT_SYMTAB, append(l.names(), "errno", "__errno_location")...)
	l.locate(f, symbols)
	if len(symbols) == 0 {
		return Object{Stripped: true}
	}
	errno := slices.IndexFunc(symbols, func(s elffile.Symbol) bool { return s.Name == "errno" && elf.ST_TYPE(s.Info) == elf.STT_TLS })
	for _, p := range f.Progs {
		if p.Type == elf.PT_TLS && p.Align > 0 && errno >= 0 { // That block ends at the thread pointer.
			l.errno = symbols[errno].Value - p.Memsz - (p.Align-(p.Vaddr+p.Memsz)%p.Align)%p.Align
		}
	}
	if i := slices.IndexFunc(symbols, func(s elffile.Symbol) bool { return s.Name == "__errno_location" }); i >= 0 && l.errno == 0 {
		l.errno = muslErrno(f, symbols[i])
	}
	if l.functions == [3]uint64{} && l.wait4 == 0 || l.syscall == 0 && l.errno == 0 {
		return o
	}
	return Object{Reads: true, library: l.withSpare(f)}
}

// ReadStripped searches the code of a static program for its waits. A restore may have to fetch that code.
func ReadStripped(path string) (o Object) {
	const largest = 4 << 20
	f, err := elffile.Open(path)
	if err != nil {
		return o
	}
	defer f.Close()
	text := f.Section(".text")
	if text == nil || text.ReaderAt == nil {
		return o
	}
	from := text.Size - min(text.Size, largest) // The C library is linked last.
	code := make([]byte, text.Size-from)
	n, _ := text.ReadAt(code, int64(from)) // What cannot be read has no wait.
	if o.library.findWaits(code[:n], text.Offset+from); o.library == (Library{}) {
		return o
	}
	return Object{Reads: true, library: o.library.withSpare(f)}
}

// muslErrno returns what musl's __errno_location adds to the thread pointer, or 0 for other code.
func muslErrno(f *elffile.File, s elffile.Symbol) uint64 {
	const adds = "\x64\x48\x8b\x04\x25\x00\x00\x00\x00\x48\x83\xc0" // MOV RAX, FS:[0]; ADD RAX, a byte
	if offsetOf(f, s) == 0 || f.Sections[s.Section].ReaderAt == nil {
		return 0
	}
	section, code := f.Sections[s.Section], make([]byte, min(s.Size, 32))
	_, _ = section.ReadAt(code, int64(s.Value-section.Addr)) // What cannot be read does not match.
	if _, rest, _ := bytes.Cut(code, []byte(adds)); len(rest) == 2 && rest[1] == ret {
		return uint64(int8(rest[0]))
	}
	return 0
}

// withSpare returns l with the end of the last page of its code as its spare bytes, if that is unused. Package reseed may use what comes before.
func (l Library) withSpare(f *elffile.File) Library {
	const size, leastUnused = uint64(len(l.functions) * jumpSize), 64
	for _, p := range f.Progs {
		end := p.Off + p.Filesz
		if p.Type == elf.PT_LOAD && p.Flags&elf.PF_X != 0 && p.Filesz == p.Memsz && p.Filesz < math.MaxInt32 &&
			max(slices.Max(l.functions[:]), l.wait4)-p.Off < p.Filesz && page.Ceil(end)-end >= leastUnused {
			l.spare = page.Ceil(end) - size
		}
	}
	return l
}

func (l *Library) byName() map[string]*uint64 {
	return map[string]*uint64{"clock_gettime": &l.functions[0], "getrusage": &l.functions[1], "times": &l.functions[2], "syscall": &l.syscall, "wait4": &l.wait4}
}

func (l *Library) names() []string { return slices.Collect(maps.Keys(l.byName())) }

// locate sets the offsets of those of its functions that are among symbols.
func (l *Library) locate(f *elffile.File, symbols []elffile.Symbol) {
	wanted := l.byName()
	for _, s := range symbols {
		if to, offset := wanted[s.Name], offsetOf(f, s); to != nil && offset != 0 {
			if *to = offset; to == &l.wait4 {
				l.wait4Size = s.Size
			}
		}
	}
}

// offsetOf returns where the file has a function, or 0 if the symbol is none that has room for a jump.
func offsetOf(f *elffile.File, s elffile.Symbol) uint64 {
	if elf.ST_TYPE(s.Info) != elf.STT_FUNC || int(s.Section) >= len(f.Sections) || s.Section == elf.SHN_UNDEF || s.Size < detour.JumpSize {
		return 0
	}
	section := f.Sections[s.Section]
	return s.Value - section.Addr + section.Offset
}

// At returns the addresses of the library's functions in a mapping of its file, if that holds them all.
func (o Object) At(start, end, offset uint64) (l Library, ok bool) {
	if l = o.library; l == (Library{}) {
		return l, false
	}
	if l.spare != 0 && l.spare-offset < end-start {
		l.spare += start - offset
	} else {
		l.spare = 0
	}
	for _, at := range append(slices.Collect(maps.Values(l.byName())), &l.anyCall) {
		if *at == 0 {
			continue
		}
		if *at += start - offset; *at < start || *at+2*jumpSize > end {
			return l, false
		}
	}
	return l, true
}

var vdsoOffset = sync.OnceValues(func() (offset uint64, err error) {
	image, err := tracee.VDSO()
	if err != nil {
		return 0, err
	}
	f, err := elffile.New(bytes.NewReader(image))
	if err != nil {
		return 0, err
	}
	for _, s := range f.Symbols(elf.SHT_DYNSYM, "__vdso_clock_gettime") {
		if offset = offsetOf(f, s); offset != 0 {
			return offset, nil
		}
	}
	return 0, errors.New("the vDSO has no clock_gettime")
})

// vdsoClock returns the address of this kernel's clock_gettime in a process.
func vdsoClock(p *tracee.Process) (uint64, error) {
	offset, err := vdsoOffset()
	if err != nil {
		return 0, err
	}
	start, err := p.VDSOStart()
	return start + offset, err
}
