package cputime

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/detour"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A restore replaces one instruction of a function, as package detour says, by a short jump. That leads to a long one behind the
// library's code, and that to the annex.

// jumpSize is that of a long jump: MOV register, address; JMP register.
const jumpSize = 12

// The registers that one may go through.
const rax, rcx, rdx = 0, 1, 2

func longJump(register byte, to uint64) []byte {
	return slices.Concat([]byte{0x48, 0xb8 + register}, amd64.Words(to), []byte{0xff, 0xe0 + register})
}

// leadsToAnnex reports whether code begins with a long jump that a restore has left.
func leadsToAnnex(code []byte) bool {
	to := binary.LittleEndian.Uint64(code[2:])
	return Places.Contains(to) && bytes.HasPrefix(code, longJump(code[1]&7, to))
}

var syscallInstruction = []byte{0x0f, 0x05}

// Users are those who may be in the middle of a function that is to be replaced.
type Users struct {
	// Threads are all that share the memory. They must have their saved registers, which may be moved back to the start of a function.
	Threads []*tracee.Thread
	// SignalStacks returns whole words from the tops of the signal stacks that they run on.
	SignalStacks func() ([]byte, error)
}

// divert makes a function jump to its replacement, by way of the spare address unless that is 0. The code at
// undoAt is its to use. It leaves alone a function whose beginning it does not know.
func divert(p *tracee.Process, users Users, function, spare, undoAt, to uint64) error {
	have := make([]byte, detour.Longest+jumpSize)
	if n, err := p.ReadAt(have, int64(function)); n < jumpSize {
		return err
	}
	if leadsToAnnex(have) { // An earlier release has left it.
		_, err := p.WriteAt(longJump(rax, to), int64(function))
		return err
	}
	at, undo, known := detour.Find(have)
	if !known {
		return nil
	}
	if len(undo) > 0 {
		if _, err := p.WriteAt(append(undo, longJump(rax, to)...), int64(undoAt)); err != nil {
			return err
		}
		to = undoAt
	}
	site, replaced := function+uint64(at), have[at:]
	// A thread that is about to make the system call has changed nothing else since.
	repeatable := (replaced[0] == 0xb8 || replaced[0] == detour.Jump) && bytes.HasPrefix(replaced[detour.JumpSize:], syscallInstruction)
	if err := branch(p, detour.Jump, site, replaced, spare, longJump(rax, to)); err != nil {
		return err
	}
	for _, t := range users.Threads {
		if repeatable && t.Regs.Rip == site+detour.JumpSize {
			t.Regs.Rip = site
		}
	}
	return nil
}

// branch replaces the instruction at site by a call or jump to some long jump, and padding. Without a spare address that gets a page.
func branch(p *tracee.Process, opcode byte, site uint64, replaced []byte, spare uint64, jump []byte, padding ...byte) (err error) {
	if spare == 0 && replaced[0] == opcode {
		spare = jumpFrom(p, site, replaced)
	}
	if spare == 0 {
		if spare, err = mapNear(p, site); err != nil {
			return err
		}
	}
	if _, err := p.WriteAt(jump, int64(spare)); err != nil {
		return err
	}
	_, err = p.WriteAt(append(detour.Branch(opcode, site, spare), padding...), int64(site))
	return err
}

// jumpFrom returns the address of the long jump to which an earlier restore has pointed a short one, or 0.
func jumpFrom(p *tracee.Process, site uint64, short []byte) uint64 {
	target, code := detour.Target(short, site), make([]byte, jumpSize)
	if _, err := p.ReadAt(code, int64(target)); err != nil || !leadsToAnnex(code) {
		return 0
	}
	return target
}

// mapNear maps a page that a short jump at an address reaches. It lies below, where no heap grows.
func mapNear(p *tracee.Process, address uint64) (uint64, error) {
	const reach, lowest = 1 << 30, 1 << 20
	for distance := uint64(page.Size); distance <= reach && distance+lowest <= address; distance += page.Ceil(distance / 4) {
		at := page.Floor(address) - distance
		if err := mapAt(p, at, page.Size); !errors.Is(err, errForeign) {
			return at, err
		}
	}
	return 0, errForeign
}
