package task

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/stet-run/stet/internal/engine/tracee"
)

const (
	legacySize  = 416 // The x87 and SSE registers, without the reserved bytes after them.
	inUseOffset = 512 // The bitmap of the components that are not in their initial state.
	legacyBits  = 0b11
	tileData    = 18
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

func (l layout) split(area []byte) Extended {
	e := Extended{Legacy: bytes.Clone(area[:legacySize]), Components: map[int][]byte{}}
	for n, c := range l {
		if le.Uint64(area[inUseOffset:])>>n&1 != 0 {
			e.Components[n] = bytes.Clone(area[c.offset:][:c.size])
		}
	}
	return e
}

// join writes e over area, which holds a new thread's registers.
func (l layout) join(area []byte, e Extended) error {
	const maskOffset = 28 // Which bits of MXCSR exist is the processor's business.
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
		if e = localLayout().split(area); e.Components[tileData] != nil {
			// The kernel has no room for them in a thread that has never used them.
			return tracee.Unsupported("the AMX registers that pid %d is using", t.NSTid)
		}
		return nil
	})
	return e, err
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
