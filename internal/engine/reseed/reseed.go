// Package reseed makes the generators of OpenSSL, BoringSSL and AWS-LC in a restored actor take new seeds. For the last two, see flags.go.
//
// OpenSSL asks for its process's id before it draws, and reseeds from the kernel if that has changed. A copy of an
// actor keeps its ids. So OpenSSL, and nothing else in the process, is pointed at a getpid that adds a random number.
// See journal/random-numbers-in-forks.md.
package reseed

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/elffile"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// libraryName matches OpenSSL's own library, also as Python's wheels rename it. It uses its id only for random numbers.
var libraryName = regexp.MustCompile(`/libcrypto(-[0-9a-f]+)?\.so[.0-9a-z]*$`)

// leastSize is less than that of any file with OpenSSL in it.
const leastSize = 1 << 20

// operandSize is that of a relative jump.
const operandSize = 4

// endBranch is ENDBR64, with which a function may begin.
const endBranch = "\xf3\x0f\x1e\xfa"

// The new getpid is MOV EAX, 39; SYSCALL; ADD EAX, salt; RET.
const codeSize = 13

func code(salt uint32) []byte {
	return append(binary.LittleEndian.AppendUint32([]byte{0xb8, 39, 0, 0, 0, 0x0f, 0x05, 0x05}, salt), 0xc3)
}

// A Hook is where a file of code asks for the id on OpenSSL's behalf. Its addresses are the file's own.
type Hook struct {
	loads []elf.ProgHeader
	// spare is the rest of the last page of text, where the new getpid goes.
	spare uint64
	// slot holds the address of getpid, or else operand is that of a jump to it.
	slot, operand uint64
	// unrelocated is what the file has in the slot.
	unrelocated []byte
}

// Find returns the hook in the file at path, which the actor knows by name, or nil if it has none.
func Find(path, name string) *Hook {
	f, err := elffile.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	h := new(Hook)
	for _, p := range f.Progs {
		if p.Type != elf.PT_LOAD {
			continue
		}
		h.loads = append(h.loads, p.ProgHeader)
		if p.Flags&elf.PF_X != 0 && p.Filesz >= leastSize && p.Filesz == p.Memsz {
			h.spare = p.Vaddr + p.Filesz
		}
	}
	if page.Ceil(h.spare)-h.spare < codeSize {
		return nil
	}
	if libraryName.MatchString(name) {
		h.slot = importSlot(f, "getpid")
		h.unrelocated = wordAt(f, h.slot)
	} else {
		h.operand = onlyJump(f, "openssl_get_fork_id")
	}
	if h.slot == 0 && h.operand == 0 {
		return nil
	}
	return h
}

// importSlot returns where the loader puts the address of an imported function, or 0.
func importSlot(f *elffile.File, name string) uint64 {
	symbols := f.Symbols(elf.SHT_DYNSYM, name)
	for _, section := range f.Sections {
		if section.Type != elf.SHT_RELA || len(symbols) == 0 { //nolint:misspell // ELF's name
			continue
		}
		data := f.Data(section)
		relocations := make([]elf.Rela64, len(data)/binary.Size(elf.Rela64{}))
		_, _ = binary.Decode(data, binary.LittleEndian, relocations) // They fit.
		for _, r := range relocations {
			kind := elf.R_X86_64(elf.R_TYPE64(r.Info))
			if int(elf.R_SYM64(r.Info)) == symbols[0].Number && (kind == elf.R_X86_64_JMP_SLOT || kind == elf.R_X86_64_GLOB_DAT) {
				return r.Off
			}
		}
	}
	return 0
}

// wordAt returns what the file has at one of its addresses, or nil.
func wordAt(f *elffile.File, address uint64) []byte {
	word := make([]byte, 8)
	for _, p := range f.Progs {
		if p.Type == elf.PT_LOAD && address-p.Vaddr < p.Filesz && p.ReaderAt != nil {
			if _, err := p.ReadAt(word, int64(address-p.Vaddr)); err == nil {
				return word
			}
		}
	}
	return nil
}

// awaitsLoader reports whether the slot at that address is still as in the file. The loader would add its
// base to whatever is written there, and the library has drawn nothing yet.
func (h *Hook) awaitsLoader(p *tracee.Process, where uint64) bool {
	word := make([]byte, 8)
	_, err := p.ReadAt(word, int64(where))
	return err == nil && bytes.Equal(word, h.unrelocated)
}

// onlyJump returns the address of the operand in a function that does nothing but jump to another, or 0.
func onlyJump(f *elffile.File, name string) uint64 {
	const longest, jump = 16, 0xe9
	symbols := f.Symbols(elf.SHT_DYNSYM, name)
	if len(symbols) == 0 || symbols[0].Size > longest || symbols[0].Section == elf.SHN_UNDEF || int(symbols[0].Section) >= len(f.Sections) {
		return 0
	}
	s, section := symbols[0], f.Sections[symbols[0].Section]
	body := make([]byte, s.Size)
	if section.ReaderAt == nil {
		return 0
	}
	if _, err := section.ReadAt(body, int64(s.Value-section.Addr)); err != nil {
		return 0
	}
	body = bytes.TrimPrefix(body, []byte(endBranch))
	body = bytes.TrimPrefix(body, []byte{0x55, 0x48, 0x89, 0xe5, 0x5d}) // a frame that is left at once
	if len(body) != 1+operandSize || body[0] != jump {
		return 0
	}
	return s.Value + s.Size - operandSize
}

// Salt changes the id that OpenSSL sees in a stopped process, which has these private mappings of the hook's file.
func (h *Hook) Salt(p *tracee.Process, mappings []memory.Mapping) error {
	offsetOf := func(address uint64) uint64 {
		for _, l := range h.loads {
			if address >= l.Vaddr && address < page.Ceil(l.Vaddr+l.Filesz) {
				return address - l.Vaddr + l.Off
			}
		}
		return math.MaxUint64
	}
	for _, m := range mappings {
		at := m.Start + offsetOf(h.spare) - m.Offset
		if m.Prot&unix.PROT_EXEC == 0 || at < m.Start || at >= m.End {
			continue
		}
		own := cmp.Or(h.slot, h.operand)
		where, value := at-h.spare+own, amd64.Words(at)
		if h.slot == 0 {
			value = binary.LittleEndian.AppendUint32(nil, uint32(at-where-operandSize))
		}
		// A program may map a part of its code a second time.
		if !slices.ContainsFunc(mappings, func(o memory.Mapping) bool {
			return where >= o.Start && where+uint64(len(value)) <= o.End && where-o.Start+o.Offset == offsetOf(own)
		}) || h.awaitsLoader(p, where) {
			continue
		}
		// A thread may be inside the code of an earlier restore, which differs only in the salt.
		if _, err := p.WriteAt(code(1+rand.Uint32N(1<<30)), int64(at)); err != nil {
			return err
		}
		if _, err := p.WriteAt(value, int64(where)); err != nil {
			return err
		}
	}
	return nil
}
