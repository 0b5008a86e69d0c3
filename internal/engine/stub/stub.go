// Package stub builds an actor's init: a static program of a few hundred bytes
// with one thread, no heap and no descriptors of its own.
//
// Init reaps for ever. Its only state is a table of slots in its memory, which
// the engine fills with the processes whose end it wants to hear of. Init stores
// a wait status in the slot before it reaps the process, so a cut or a worker's
// death at any instant finds the status either in the table or in a zombie.
package stub

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"sync"
)

// The table in init's memory.
const (
	// Table is the address of the first slot.
	Table = 0x20000
	// Slots is the number of slots.
	Slots = 256
	// SlotSize is the size of a slot. Init uses three 32-bit fields of it.
	SlotSize = 128

	// SlotPid is the offset of the pid to watch, or of 0.
	SlotPid = 0
	// SlotCode is the offset of the si_code of the process's end, or of 0 while it runs.
	SlotCode = 4
	// SlotStatus is the offset of the si_status of the process's end.
	SlotStatus = 8
)

const textAddress = 0x10000

// ELF returns init's executable. The caller must not change it.
func ELF() []byte { return image() }

var image = sync.OnceValue(func() []byte {
	const headerSize, segmentSize, segments = 64, 56, 3
	const entry = headerSize + segments*segmentSize
	code := machineCode()
	size := uint64(entry + len(code))
	header := elf.Header64{
		Ident:   [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:    uint16(elf.ET_EXEC),
		Machine: uint16(elf.EM_X86_64),
		Version: uint32(elf.EV_CURRENT),
		Entry:   textAddress + entry,
		Phoff:   headerSize, Ehsize: headerSize, Phentsize: segmentSize, Phnum: segments,
	}
	program := [segments]elf.Prog64{
		{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_X), Vaddr: textAddress, Filesz: size, Memsz: size, Align: 4096},
		{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_W), Vaddr: Table, Memsz: Slots * SlotSize, Align: 4096},
		{Type: uint32(elf.PT_GNU_STACK), Flags: uint32(elf.PF_R | elf.PF_W)},
	}
	var b bytes.Buffer
	for _, part := range []any{header, program, code} {
		if err := binary.Write(&b, binary.LittleEndian, part); err != nil {
			panic(err)
		}
	}
	return b.Bytes()
})
