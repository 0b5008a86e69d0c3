package memory

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/stet-run/stet/internal/base/pidns"
)

// In a time namespace the vDSO reads the host's clock in a loop, until a sequence count has stayed the same, and then
// adds the namespace's offset. A thread that a restore finds between the two must go round that loop once more.
// Only code of just this form is known to allow that:
//
//	CMP a, b          The two counts, of 32 bits.
//	JNE loop
//	JMP on            If the rest is elsewhere.
//	ADD c, [base+n]   Seconds and nanoseconds, in either order. The loop sets c and d anew.
//	ADD d, [base+n±8]

// unknownForm is set by tests, which then run as on a kernel whose code has another.
var unknownForm bool

// ClockRetries maps the offset of each such instruction in a vDSO's image to that of its loop.
func ClockRetries(image []byte) map[uint64]uint64 {
	if unknownForm {
		return nil
	}
	return findRetries(image)
}

func findRetries(image []byte) map[uint64]uint64 {
	retries := map[uint64]uint64{}
	for at := 1; at < len(image); at++ {
		steps, loop := matchReading(code(image), at)
		for _, step := range steps {
			retries[uint64(step)] = uint64(loop)
		}
	}
	return retries
}

// RepeatsAllReadings reports whether [ClockRetries] knows both the fine and the coarse reading of a vDSO.
func RepeatsAllReadings(image []byte) bool { return hasBothReadings(ClockRetries(image)) }

func hasBothReadings(retries map[uint64]uint64) bool {
	return len(slices.Compact(slices.Sorted(maps.Values(retries)))) >= 2
}

// matchReading returns the offsets of those instructions and of their loop, if the CMP has its opcode at that offset.
func matchReading(c code, at int) (steps []int, loop int) {
	if op := c.at(at); op != 0x39 && op != 0x3b || c.at(at+1)>>6 != 3 || c.at(at-1)&0xf8 == 0x48 {
		return nil, 0
	}
	steps = []int{at, at + 2}
	if c.at(at-1)&0xf8 == 0x40 { // A prefix, or else the end of an instruction, where no thread is.
		steps = append(steps, at-1)
	}
	loop, next, ok := c.jump(at+2, 0x75, 0x0f, 0x85)
	if !ok || loop < 0 || loop >= at {
		return nil, 0
	}
	if to, _, ok := c.jump(next, 0xeb, 0xe9); ok {
		steps, next = append(steps, next), to
	}
	first, ok1 := c.addition(next)
	second, ok2 := c.addition(first.end)
	if apart := first.offset - second.offset; !ok1 || !ok2 || first.base != second.base || apart != 8 && apart != -8 {
		return nil, 0
	}
	return append(steps, next, first.end), loop
}

// code is x86-64 machine code, which reads as zeros beyond its ends.
type code []byte

func (c code) at(i int) byte {
	if i < 0 || i >= len(c) {
		return 0
	}
	return c[i]
}

// signed reads a displacement of 0, 1 or 4 bytes.
func (c code) signed(i, size int) int {
	switch size {
	case 1:
		return int(int8(c.at(i)))
	case 4:
		return int(int32(binary.LittleEndian.Uint32([]byte{c.at(i), c.at(i + 1), c.at(i + 2), c.at(i + 3)})))
	}
	return 0
}

// jump decodes one with either of those opcodes, and returns its target and its end.
func (c code) jump(i int, short byte, near ...byte) (to, end int, ok bool) {
	if c.at(i) == short {
		return i + 2 + c.signed(i+1, 1), i + 2, true
	}
	for n, b := range near {
		if c.at(i+n) != b {
			return 0, 0, false
		}
	}
	end = i + len(near) + 4
	return end + c.signed(end-4, 4), end, true
}

// An addition adds the 64 bits at an offset from the register base to another register.
type addition struct{ base, offset, end int }

func (c code) addition(i int) (addition, bool) {
	prefix, mode, base := c.at(i), c.at(i+2)>>6, c.at(i+2)&7
	const withIndex, fromRip = 4, 5
	if prefix&0xf8 != 0x48 || c.at(i+1) != 0x03 || mode == 3 || base == withIndex || mode == 0 && base == fromRip {
		return addition{}, false
	}
	size := [...]int{0, 1, 4}[mode]
	return addition{int(prefix&1<<3 | base), c.signed(i+3, size), i + 3 + size}, true
}

// VDSOStarts returns where each process, by its id in the actor, has the vDSO's code.
func (s *State) VDSOStarts() map[pidns.ActorPID]uint64 {
	starts := map[pidns.ActorPID]uint64{}
	for _, space := range s.Spaces {
		if i := slices.IndexFunc(space.Mappings, isVDSOCode); i >= 0 {
			for _, pid := range space.Pids {
				starts[pid] = space.Mappings[i].Start
			}
		}
	}
	return starts
}
