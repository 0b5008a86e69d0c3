// Package trampoline gives glibc's loader room for the registers of a richer processor.
//
// The loader saves the vector registers on the stack while it binds a function or finds a thread's variable. It works out
// how much room that takes once, at the program's start. On a processor with more registers it would overwrite its caller's frame
// as soon as any library used them. So the instruction that takes the room is replaced with one that takes enough.
// See journal/processor-kinds.md.
package trampoline

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
)

var (
	// align is AND RSP, -64.
	align = []byte{0x48, 0x83, 0xe4, 0xc0}
	// subStored and subConstant begin SUB RSP, [RIP+offset] and SUB RSP, constant, which are equally long.
	subStored, subConstant = []byte{0x48, 0x2b, 0x25}, []byte{0x48, 0x81, 0xec}
	// XSAVE's mask is loaded by MOV EAX, mask; XOR EDX, EDX.
	loadMask, clearHigh = []byte{0xb8}, []byte{0x31, 0xd2}
	// reload is XRSTOR [RSP+64].
	reload = []byte{0x0f, 0xae, 0x6c, 0x24, 0x40}
)

const (
	// reach is how far behind a trampoline's start it reloads the registers, at most.
	reach = 256
	// ownRoom is more than a trampoline takes for the general registers, its caller's red zone and alignment.
	ownRoom = 256
	// longest is how much of a mapping is searched, a piece at a time.
	longest, piece = 1 << 30, 1 << 20
)

// A Site is an instruction that takes room for XSAVE.
type Site struct {
	// Offset is in the file.
	Offset uint64
	// Mask has a bit for each component that is saved.
	Mask uint32
	// Reload is how far behind it the registers are loaded again, or 0 if that was not found.
	Reload uint64
}

// Find returns the sites in length bytes of a file of code, from offset on.
func Find(path string, offset, length uint64) (sites []Site, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	length = min(length, longest)
	buffer, start := make([]byte, min(length, piece+reach)), bytes.Join([][]byte{align, subStored}, nil)
	for done := uint64(0); done < length; done += piece {
		n, err := file.ReadAt(buffer[:min(length-done, piece+reach)], int64(offset+done))
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		for at := 0; ; at += len(start) {
			i := bytes.Index(buffer[at:n], start)
			if at += i; i < 0 || at >= piece {
				break
			}
			code := buffer[at+len(align) : min(at+reach, n)]
			if mask, ok := maskIn(code); ok {
				sites = append(sites, Site{offset + done + uint64(at+len(align)), mask, uint64(max(bytes.Index(code, reload), 0))})
			}
		}
	}
	return sites, nil
}

func maskIn(code []byte) (uint32, bool) {
	for ; len(code) > 5; code = code[1:] {
		if bytes.HasPrefix(code, loadMask) && bytes.HasPrefix(code[5:], clearHigh) {
			return binary.LittleEndian.Uint32(code[1:]), true
		}
	}
	return 0, false
}

// Memory is that of a stopped process.
type Memory interface {
	io.ReaderAt
	io.WriterAt
}

// Widen has the site at address take room for an XSAVE area of size bytes. It leaves alone code that the program has changed.
func Widen(m Memory, address uint64, size int) error {
	now := make([]byte, len(subStored))
	if _, err := m.ReadAt(now, int64(address)); err != nil || !bytes.Equal(now, subStored) && !bytes.Equal(now, subConstant) {
		return err
	}
	_, err := m.WriteAt(binary.LittleEndian.AppendUint32(bytes.Clone(subConstant), uint32(size+ownRoom+63)&^63), int64(address))
	return err
}
