package cputime

import (
	"bytes"
	"debug/elf"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// LibraryName matches the paths of the C libraries that are known to be replaceable: glibc and musl.
var LibraryName = regexp.MustCompile(`/(libc\.so\.6|libc-2\.\d+\.so|ld-musl-x86_64\.so\.1)$`)

// A Library is where a C library has its functions: as offsets in its file, or as addresses.
type Library struct {
	functions [3]uint64 // In the order of machineCode's.
	syscall   uint64    // It sets errno, which the replacements cannot.
}

// An Object is what a file of code has to do with the clocks.
type Object struct {
	// Reads says that it may call the library to read them.
	Reads   bool
	library Library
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
		if findFunctions(file, jumpSize, map[string]*uint64{"clock_gettime": &l.functions[0], "getrusage": &l.functions[1], "times": &l.functions[2], "syscall": &l.syscall}) == nil {
			o.library = l
		}
		return o
	}
	if info, err := file.Stat(); err == nil && info.Size() > large {
		return Object{Reads: true}
	}
	if f, err := elf.NewFile(file); err == nil {
		symbols, _ := f.DynamicSymbols() // It may have none.
		o.Reads = slices.ContainsFunc(symbols, func(s elf.Symbol) bool {
			return slices.Contains([]string{"clock", "clock_gettime", "getrusage", "times", "dlsym"}, s.Name)
		})
	}
	return o
}

// At returns the addresses of the library's functions in a mapping of its file, if that holds them all.
func (o Object) At(start, end, offset uint64) (l Library, ok bool) {
	if l = o.library; l == (Library{}) {
		return l, false
	}
	for _, at := range []*uint64{&l.functions[0], &l.functions[1], &l.functions[2], &l.syscall} {
		if *at += start - offset; *at < start || *at+2*jumpSize > end {
			return l, false
		}
	}
	return l, true
}

// findFunctions sets each variable to the offset of its function, which must have room for so many bytes.
func findFunctions(file io.ReaderAt, room uint64, wanted map[string]*uint64) error {
	f, err := elf.NewFile(file)
	if err != nil {
		return err
	}
	symbols, err := f.DynamicSymbols()
	for _, s := range symbols {
		if to := wanted[s.Name]; to != nil && elf.ST_TYPE(s.Info) == elf.STT_FUNC && int(s.Section) < len(f.Sections) && s.Section != elf.SHN_UNDEF && s.Size >= room {
			section := f.Sections[s.Section]
			*to = s.Value - section.Addr + section.Offset
		}
	}
	for name, to := range wanted {
		if *to == 0 && err == nil {
			err = fmt.Errorf("no function %s", name)
		}
	}
	return err
}

var vdsoOffset = sync.OnceValues(func() (offset uint64, err error) {
	image, err := tracee.VDSO()
	if err == nil {
		err = findFunctions(bytes.NewReader(image), 0, map[string]*uint64{"__vdso_clock_gettime": &offset})
	}
	return offset, err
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
