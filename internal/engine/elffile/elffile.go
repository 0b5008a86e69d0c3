// Package elffile reads an actor's files of code within a bound on memory.
//
// Package debug/elf believes the sizes in a file, inflates what is compressed, and copies a name
// for each entry that points at it. So a small or sparse file could take all of a worker's memory.
package elffile

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
)

const (
	mostSections, mostSectionNames = 1024, 16 << 10
	// mostData is how many bytes of one file's sections are read in all.
	mostData = 128 << 20
	// mostMatches is how many symbols a search returns.
	mostMatches = 1024

	programSize, sectionSize = 56, 64
)

var errOdd = errors.New("not an ordinary ELF file for x86-64")

// A File has the headers of a file of code.
type File struct {
	Progs    []*elf.Prog
	Sections []*elf.Section

	closer io.Closer
	left   uint64
}

// Open reads the headers of the file at path.
func Open(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f, err := New(file)
	if err != nil {
		file.Close()
		return nil, err
	}
	f.closer = file
	return f, nil
}

// New is Open for a file that needs no Close.
func New(r io.ReaderAt) (*File, error) {
	var h elf.Header64
	var names elf.Section64
	read := func(at uint64, to any) error {
		return binary.Read(io.NewSectionReader(r, int64(at), sectionSize), binary.LittleEndian, to)
	}
	switch {
	case read(0, &h) != nil, elf.Class(h.Ident[elf.EI_CLASS]) != elf.ELFCLASS64, elf.Data(h.Ident[elf.EI_DATA]) != elf.ELFDATA2LSB, h.Phentsize != programSize:
		return nil, errOdd
	case h.Shoff == 0 && h.Shnum == 0:
	case h.Shnum > mostSections, h.Shstrndx >= h.Shnum, h.Shentsize != sectionSize, read(h.Shoff+uint64(h.Shstrndx)*sectionSize, &names) != nil,
		names.Size > mostSectionNames, elf.SectionFlag(names.Flags)&elf.SHF_COMPRESSED != 0:
		return nil, errOdd
	}
	f, err := elf.NewFile(r)
	if err != nil {
		return nil, err
	}
	return &File{Progs: f.Progs, Sections: f.Sections, left: mostData}, nil
}

// Close closes a file from Open.
func (f *File) Close() error { return f.closer.Close() }

// Section returns the first section of that name, or nil.
func (f *File) Section(name string) *elf.Section {
	if i := slices.IndexFunc(f.Sections, func(s *elf.Section) bool { return s.Name == name }); i >= 0 {
		return f.Sections[i]
	}
	return nil
}

// Data returns the content of a section, or nil if that is compressed, unreadable or too much.
func (f *File) Data(s *elf.Section) []byte {
	if s.ReaderAt == nil || s.Size > f.left {
		return nil
	}
	f.left -= s.Size
	data := make([]byte, s.Size)
	if _, err := s.ReadAt(data, 0); err != nil {
		return nil
	}
	return data
}

// A Symbol is an entry of a table, with its place there.
type Symbol struct {
	elf.Symbol
	Number int
}

// Symbols returns the entries with any of the names, from the table of a kind: [elf.SHT_DYNSYM] or [elf.SHT_SYMTAB].
func (f *File) Symbols(kind elf.SectionType, names ...string) (found []Symbol) {
	i := slices.IndexFunc(f.Sections, func(s *elf.Section) bool { return s.Type == kind })
	if i < 0 || int(f.Sections[i].Link) >= len(f.Sections) {
		return nil
	}
	table, text := f.Data(f.Sections[i]), f.Data(f.Sections[f.Sections[i].Link])
	for number := 1; (number+1)*elf.Sym64Size <= len(table) && len(found) < mostMatches; number++ {
		entry := table[number*elf.Sym64Size:]
		begins := text[min(int(binary.LittleEndian.Uint32(entry)), len(text)):]
		for _, name := range names {
			if rest, ok := bytes.CutPrefix(begins, []byte(name)); ok && len(rest) > 0 && rest[0] == 0 {
				var s elf.Sym64
				_, _ = binary.Decode(entry, binary.LittleEndian, &s) // It fits.
				found = append(found, Symbol{elf.Symbol{Name: name, Info: s.Info, Section: elf.SectionIndex(s.Shndx), Value: s.Value, Size: s.Size}, number})
			}
		}
	}
	return found
}
