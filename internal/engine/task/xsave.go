package task

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

const (
	legacySize               = 416 // The x87 and SSE registers, without the reserved bytes after them.
	maskOffset               = 28  // Which bits of MXCSR exist is the processor's business.
	inUseOffset              = 512 // The bitmap of the components that are not in their initial state.
	legacyBits               = 0b11
	headerEnd                = 576
	protectionKeys, tileData = 9, 18
)

// Extended holds the floating-point and vector registers.
type Extended struct {
	Legacy []byte
	// Components holds, by their number in XSAVE, those that are not in their initial state.
	Components map[int][]byte `cbor:",omitempty"`
}

// A layout is a processor's standard form of the XSAVE area, by the components' numbers.
type layout map[int]component

type component struct{ offset, size int }

var localLayout = sync.OnceValue(func() layout {
	l := layout{}
	for n := 2; n < 32; n++ {
		if enabledComponents()>>n&1 != 0 {
			r := cpuid(0xd, uint32(n))
			l[n] = component{offset: int(r[ebx]), size: int(r[eax])}
		}
	}
	return l
})

// SaveAreaSize returns how many bytes XSAVE may write on this processor, given a mask of components.
func SaveAreaSize(mask uint32) int {
	size := headerEnd
	for n, c := range localLayout() {
		if mask>>n&1 != 0 {
			size = max(size, c.offset+c.size)
		}
	}
	return size
}

func (l layout) split(area []byte) Extended {
	e := Extended{Legacy: bytes.Clone(area[:legacySize]), Components: map[int][]byte{}}
	clear(e.Legacy[maskOffset:][:4])
	for n, c := range l {
		if le.Uint64(area[inUseOffset:])>>n&1 != 0 {
			e.add(n, area[c.offset:][:c.size])
		}
	}
	return e
}

// add leaves out a component of zeros. That is its initial state, though a processor may count it as in use.
func (e Extended) add(n int, data []byte) {
	if !isZero(data) {
		e.Components[n] = bytes.Clone(data)
	}
}

// join writes e over area, which holds a new thread's registers.
func (l layout) join(area []byte, e Extended) error {
	mask := le.Uint32(area[maskOffset:])
	copy(area[:legacySize], e.Legacy)
	le.PutUint32(area[maskOffset:], mask)
	inUse := uint64(legacyBits)
	for n, data := range e.Components {
		c := l[n]
		if c.size != len(data) {
			return fmt.Errorf("this processor has no register component %d of %d bytes", n, len(data))
		}
		copy(area[c.offset:], data)
		inUse |= 1 << n
	}
	le.PutUint64(area[inUseOffset:], inUse)
	return nil
}

func captureExtended(t *tracee.Thread) (e Extended, err error) {
	err = t.XState(func(area []byte) error {
		e = localLayout().split(area)
		return e.check(t)
	})
	return e, err
}

func (e Extended) check(t *tracee.Thread) error {
	if e.Components[tileData] != nil {
		// The kernel has no room for them in a thread that has never used them.
		return tracee.Unsupported("the AMX registers that pid %d is using", t.NSTid)
	}
	return nil
}

func restoreExtended(t *tracee.Thread, e Extended) error {
	err := t.XState(func(area []byte) error {
		if err := localLayout().join(area, e); err != nil {
			return err
		}
		return t.SetXState(area)
	})
	if err != nil {
		return fmt.Errorf("registers of pid %d: %w", t.NSTid, err)
	}
	return nil
}

// savedExtended is like captureExtended, from where the kernel has saved them.
func savedExtended(t *tracee.Thread) (Extended, error) {
	var r kernel.Reader
	v := sources()
	row := r.Row(v.vectors, t.Address(), nil)
	area := r.Block(row.Word(v.saved, 0)+v.savedAt, int(row.Word(v.saved, 1)))
	if r.Err != nil || len(area) < headerEnd {
		return Extended{}, errors.Join(r.Err, obstacle.Busy)
	}
	e := localLayout().splitSaved(area, row.Number(v.keys))
	return e, e.check(t)
}

// splitSaved is like split for the form that the kernel saves, which may be compacted. A component
// that is not in use has not been written there, and the protection keys are kept apart.
func (l layout) splitSaved(area []byte, keys uint64) Extended {
	const x87, sse, avx, compacted = 1, 2, 4, 1 << 63
	const controlAt, x87At, sseAt = 24, 32, 160
	inUse, present := le.Uint64(area[inUseOffset:]), le.Uint64(area[inUseOffset+8:])
	e := Extended{Legacy: make([]byte, legacySize), Components: map[int][]byte{}}
	copy(e.Legacy, initialLegacy())
	if inUse&x87 != 0 {
		copy(e.Legacy[:controlAt], area)
		copy(e.Legacy[x87At:sseAt], area[x87At:])
	}
	if inUse&(sse|avx) != 0 {
		copy(e.Legacy[controlAt:maskOffset], area[controlAt:])
	}
	if inUse&sse != 0 {
		copy(e.Legacy[sseAt:], area[sseAt:])
	}
	for n, next := 2, headerEnd; n < 32; n++ {
		at := l[n].offset
		if c := compactedLayout()[n]; present&compacted != 0 && present>>n&1 != 0 {
			at = (next + c.alignment - 1) / c.alignment * c.alignment
			next = at + c.size
		}
		if size := l[n].size; size > 0 && inUse>>n&1 != 0 && at+size <= len(area) {
			e.add(n, area[at:][:size])
		}
	}
	if l[protectionKeys].size > 0 {
		delete(e.Components, protectionKeys)
		e.add(protectionKeys, le.AppendUint64(nil, keys))
	}
	return e
}

// initialLegacy has the control words with which a program starts.
var initialLegacy = sync.OnceValue(func() []byte {
	b := make([]byte, 32)
	le.PutUint16(b, 0x37f)
	le.PutUint32(b[24:], 0x1f80)
	return b
})

// compactedLayout also has the kernel's own components, which take room among the others.
var compactedLayout = sync.OnceValue(func() (l [32]struct{ size, alignment int }) {
	for n := 2; n < len(l); n++ {
		r := cpuid(0xd, uint32(n))
		if l[n].size, l[n].alignment = int(r[eax]), 1; r[ecx]&2 != 0 {
			l[n].alignment = 64
		}
	}
	return l
})
