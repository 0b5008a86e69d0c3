package trampoline

import (
	"bytes"
	"sync"

	"github.com/stet-run/stet/internal/engine/detour"
)

// XSAVEC lists the bound registers in its area's header whether or not they are used, and XRSTOR faults on such a header
// where the processor has none. So a thread that has left MPX behind in the middle of a trampoline would die.
// Its area cannot be told from a dead one in memory, so it is mended as it is loaded.

// reloadWithoutMPX is called in place of [reload]. It takes the bound registers out of the area, and keeps all registers but the flags.
var reloadWithoutMPX = []byte{
	0x56, 0x57, 0x51, // PUSH RSI, RDI, RCX
	0x48, 0x8d, 0xbc, 0x24, 0xa0, 0x03, 0x00, 0x00, // LEA RDI, [RSP+96+832]: the bound registers, behind those of AVX
	0x80, 0xa7, 0xc0, 0xfe, 0xff, 0xff, 0xf7, // AND [RDI-320], ^8: the components in use
	0x0f, 0xba, 0xb7, 0xc8, 0xfe, 0xff, 0xff, 0x03, // BTR [RDI-312], 3: the components that have a place
	0x73, 0x14, // JNC done
	0xf6, 0x87, 0xc8, 0xfe, 0xff, 0xff, 0x20, // TEST [RDI-312], 32: whether those of AVX-512 follow
	0x74, 0x0b, // JZ done
	0x48, 0x8d, 0x77, 0x40, // LEA RSI, [RDI+64]
	0xb9, 0x40, 0x06, 0x00, 0x00, // MOV ECX, 1600
	0xf3, 0xa4, // REP MOVSB
	0x59, 0x5f, 0x5e, // done: POP RCX, RDI, RSI
	0x0f, 0xae, 0x6c, 0x24, 0x48, // XRSTOR [RSP+72]
	0xc3, // RET
}

// DropMPX has the reloads at these addresses accept an area that a processor with MPX has written. The code for that goes into the padding
// before end, where their mapping ends, or else into a page nearby from newPage. It leaves alone code that the program has changed.
func DropMPX(m Memory, reloads []uint64, end uint64, newPage func() (uint64, error)) error {
	place := sync.OnceValues(func() (uint64, error) {
		room := make([]byte, len(reloadWithoutMPX))
		at := end - uint64(len(room))
		_, err := m.ReadAt(room, int64(at))
		if err != nil || !bytes.Equal(room, reloadWithoutMPX) && len(bytes.Trim(room, "\x00")) > 0 {
			at, err = newPage()
		}
		if err == nil {
			_, err = m.WriteAt(reloadWithoutMPX, int64(at))
		}
		return at, err
	})
	for _, address := range reloads {
		now := make([]byte, len(reload))
		if _, err := m.ReadAt(now, int64(address)); err != nil {
			return err
		} else if !bytes.Equal(now, reload) {
			continue
		}
		at, err := place()
		if err == nil {
			_, err = m.WriteAt(detour.Branch(detour.Call, address, at), int64(address))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
