package cputime

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// A signal handler may return to any instruction of a function, from a frame that can lie anywhere in memory. So
// where it can, a restore replaces only the first, by a short jump to a long one that lies behind the library's code.

// The sizes of MOV RAX, address; JMP RAX, and of a relative jump.
const jumpSize, shortJumpSize = 12, 5

const shortJump = 0xe9

var endbr64 = []byte{0xf3, 0x0f, 0x1e, 0xfa}

// roomy holds the beginnings of the usual first instructions that are no shorter than a short jump.
var roomy = [][]byte{
	{0xb8},             // MOV EAX, number
	{0x48, 0x8b, 0x05}, // MOV RAX, [RIP+offset]
	{shortJump},
}

// Users are those who may be in the middle of a function that is to be replaced.
type Users struct {
	// Threads are all that share the memory. They must have their saved registers, which may be moved back to the start of a function.
	Threads []*tracee.Thread
	// Stacks returns whole words from the tops of the stacks that they run on: of all, or only of signal stacks.
	Stacks func(all bool) ([]byte, error)
}

// mayReturnInto reports whether a signal's frame may lead to the middle of a long jump at an address.
func (u Users) mayReturnInto(jump uint64, allStacks bool) (bool, error) {
	stacks, err := u.Stacks(allStacks)
	for word := range slices.Chunk(stacks, 8) {
		if within(binary.LittleEndian.Uint64(word), jump) {
			return true, nil
		}
	}
	return false, err
}

func within(addr, jump uint64) bool { return addr > jump && addr < jump+jumpSize }

// divert makes a function jump to its replacement, by way of the spare address unless that is 0.
// If the jump would be in the way of a thread or a handler, that is left to the next restore.
func divert(p *tracee.Process, users Users, function, spare, to uint64) error {
	jump, have := slices.Concat([]byte{0x48, 0xb8}, tracee.Words(to), []byte{0xff, 0xe0}), make([]byte, 2*jumpSize)
	if _, err := p.ReadAt(have, int64(function)); err != nil || bytes.HasPrefix(have, jump) {
		return err
	}
	if bytes.HasPrefix(have, jump[:2]) && Places.Contains(binary.LittleEndian.Uint64(have[2:])) { // An earlier release has left it.
		_, err := p.WriteAt(jump, int64(function))
		return err
	}
	body := bytes.TrimPrefix(have, endbr64)
	inside := slices.DeleteFunc(slices.Clone(users.Threads), func(t *tracee.Thread) bool { return !within(t.Regs.Rip, function) })
	// One that begins with its system call has changed nothing yet that matters.
	repeatable := (body[0] == 0xb8 || body[0] == shortJump) && bytes.HasPrefix(body[5:], []byte{0x0f, 0x05})
	if spare != 0 && slices.ContainsFunc(roomy, func(start []byte) bool { return bytes.HasPrefix(body, start) }) {
		if _, err := p.WriteAt(jump, int64(spare)); err != nil {
			return err
		}
		end := function + uint64(len(have)-len(body)) + shortJumpSize
		jump = binary.LittleEndian.AppendUint32(append(have[:len(have)-len(body)], shortJump), uint32(spare-end))
	} else if blocked, err := users.mayReturnInto(function, true); err != nil || blocked || len(inside) > 0 && !repeatable {
		return err
	}
	for i := 0; i < len(inside) && repeatable; i++ {
		inside[i].Regs.Rip = function
	}
	_, err := p.WriteAt(jump, int64(function))
	return err
}
