package elffile_test

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stet-run/stet/internal/engine/cputime"
	"github.com/stet-run/stet/internal/engine/reseed"
)

// A layout is a sparse file with a large text, tables of symbols and of relocations, and one long name at which all point.
type layout struct {
	header                      elf.Header64
	names, text, symbols, moves elf.Section64
}

const longName = 128 << 10

func (l layout) write(t *testing.T) string {
	static := l.symbols
	static.Type = uint32(elf.SHT_SYMTAB)
	var b bytes.Buffer
	for _, part := range []any{
		l.header, elf.Prog64{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_X), Filesz: 1<<20 + 1, Memsz: 1<<20 + 1},
		[]elf.Section64{{}, l.names, l.text, l.symbols, static, l.moves}, make([]byte, 4096-64-56-6*64),
		bytes.Repeat([]byte("x"), longName), []byte("\x00getpid\x00"), make([]byte, elf.Sym64Size), elf.Sym64{Name: longName + 1},
	} {
		_ = binary.Write(&b, binary.LittleEndian, part) // Their sizes are fixed.
	}
	path := filepath.Join(t.TempDir(), "code")
	if err := errors.Join(os.WriteFile(path, b.Bytes(), 0o600), os.Truncate(path, 1<<30)); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestNoFileOfCodeTakesMuchMemoryInARestore(t *testing.T) {
	const large = 384 << 20
	for name, change := range map[string]func(*layout){
		"section names": func(l *layout) { l.names.Size = large },
		"symbol names":  func(l *layout) { l.text.Size = large },
		"symbols":       func(l *layout) { l.symbols.Size, l.text.Size = large, 0 },
		"one name":      func(l *layout) { l.symbols.Size = large / longName * elf.Sym64Size },
		"relocations":   func(l *layout) { l.moves.Size = large },
		"programs":      func(l *layout) { l.header.Phnum, l.header.Phentsize = 12<<10, 32<<10 },
	} {
		t.Run(name, func(t *testing.T) {
			l := layout{
				header:  elf.Header64{Version: 1, Phoff: 64, Phentsize: 56, Phnum: 1, Shoff: 64 + 56, Shentsize: 64, Shnum: 6, Shstrndx: 1},
				names:   elf.Section64{Type: uint32(elf.SHT_STRTAB), Off: 2048, Size: 1},
				text:    elf.Section64{Type: uint32(elf.SHT_STRTAB), Off: 4096, Size: longName + 8},
				symbols: elf.Section64{Type: uint32(elf.SHT_DYNSYM), Off: 4096 + longName + 8, Size: 2 * elf.Sym64Size, Link: 2},
				moves:   elf.Section64{Type: uint32(elf.SHT_RELA), Off: 1 << 20}, //nolint:misspell // ELF's name
			}
			copy(l.header.Ident[:], elf.ELFMAG+"\x02\x01\x01")
			change(&l)
			path := l.write(t)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			reseed.Find(path, "/lib/libcrypto.so.3")
			cputime.ReadObject(path, true)
			cputime.ReadStatic(path)
			cputime.FindGo(path)
			if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 16<<20 {
				t.Errorf("it took %d MiB", (after.TotalAlloc-before.TotalAlloc)>>20)
			}
		})
	}
}
