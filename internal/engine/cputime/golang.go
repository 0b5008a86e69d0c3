package cputime

import (
	"bytes"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/elffile"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// Go makes its calls without the C library. Since Go 1.19 those of its packages all go through one function,
// which moves four arguments into place and then calls the kernel. A jump to goWait takes the place of the moves.

// goSyscall is how that function begins.
var goSyscall = []byte{
	0x49, 0x89, 0xf2, // MOV R10, RSI
	0x48, 0x89, 0xfa, // MOV RDX, RDI
	0x48, 0x89, 0xce, // MOV RSI, RCX
	0x48, 0x89, 0xdf, // MOV RDI, RBX
	0x0f, 0x05, // SYSCALL
	0x48, 0x3d, 0x01, 0xf0, 0xff, 0xff, // CMP RAX, -4095
	0x76, 0x15, // JBE
	0x48, 0xf7, 0xd8, // NEG RAX
	0x48, 0x89, 0xc1, // MOV RCX, RAX
}

const goMoveSize = 3

// The page of code ends with the addresses that goCall uses: that of the function's SYSCALL, and those of the three replacements.
const goSyscallAt, goClockAt, goUsageAt, goTimesAt = headerAt - 32, headerAt - 24, headerAt - 16, headerAt - 8

// FindGo returns the offset of that function in the program at path, or 0 if it has none.
func FindGo(path string) uint64 {
	const searched, alignment = 256 * page.Size, 16 // The runtime comes first.
	f, err := elffile.Open(path)
	if err != nil {
		return 0
	}
	defer f.Close()
	text := f.Section(".text")
	if f.Section(".go.buildinfo") == nil || text == nil || text.ReaderAt == nil {
		return 0
	}
	code := make([]byte, min(text.Size, searched))
	n, _ := text.ReadAt(code, 0) // What cannot be read has no such function.
	if i := bytes.Index(code[:n], goSyscall); i >= 0 && (text.Addr+uint64(i))%alignment == 0 {
		return text.Offset + uint64(i)
	}
	return 0
}

// WithGo returns l with Go's function at an address.
func (l Library) WithGo(address uint64) Library {
	l.golang = address
	return l
}

// divertGo makes Go's function jump to goWait, unless the process has other code there,
// or a signal handler may return to the middle of the jump. That leaves it to the next restore.
func divertGo(p *tracee.Process, a annex, users Users, function, to uint64, replacements [3]uint64) error {
	jump, have := longJump(rdx, to), make([]byte, len(goSyscall))
	if _, err := p.ReadAt(have, int64(function)); err != nil || !bytes.Equal(have, goSyscall) && !leadsToAnnex(have) {
		return nil //nolint:nilerr // The file has been changed under the program.
	}
	if leadsToAnnex(have) { // An earlier restore has done it, perhaps with other addresses. No thread need move.
		users.Threads = nil
	} else if blocked, err := users.mayReturnInto(function); err != nil || blocked {
		return err
	}
	if _, err := p.WriteAt(amd64.Words(function+jumpSize, replacements[0], replacements[1], replacements[2]), int64(a.at(goSyscallAt))); err != nil {
		return err
	}
	for _, t := range users.Threads {
		r := &t.Regs
		switch at := r.Rip - function; {
		case at == jumpSize && (r.Rax == unix.SYS_CLOCK_GETTIME || r.Rax == unix.SYS_GETRUSAGE || r.Rax == unix.SYS_TIMES):
			r.Rip, r.Rbx, r.Rcx, r.Rdi, r.Rsi = function, r.Rdi, r.Rsi, r.Rdx, r.R10
		case at == 3*goMoveSize:
			r.Rip, r.Rsi = function, r.R10
		case at < jumpSize:
			r.Rip = function
		}
	}
	_, err := p.WriteAt(jump, int64(function))
	return err
}

// mayReturnInto reports whether a signal's frame may lead to the middle of a long jump at an address. Go's handlers stay on their signal stacks.
func (u Users) mayReturnInto(jump uint64) (bool, error) {
	stacks, err := u.SignalStacks()
	for word := range slices.Chunk(stacks, 8) {
		if to := binary.LittleEndian.Uint64(word); to > jump && to < jump+jumpSize {
			return true, nil
		}
	}
	return false, err
}
