package trampoline

import (
	"bytes"
	"encoding/binary"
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

// DropMPX has a site's reload, at address, accept an area that a processor with MPX has written. The code for that goes into the
// padding before end, where the mapping ends. It leaves alone code that the program has changed, or that has no such padding.
func DropMPX(m Memory, address, end uint64) error {
	const call = 0xe8
	now, room := make([]byte, len(reload)), make([]byte, len(reloadWithoutMPX))
	at := end - uint64(len(room))
	if _, err := m.ReadAt(now, int64(address)); err != nil || !bytes.Equal(now, reload) {
		return err
	}
	if _, err := m.ReadAt(room, int64(at)); err != nil || !bytes.Equal(room, reloadWithoutMPX) && len(bytes.Trim(room, "\x00")) > 0 {
		return err
	}
	if _, err := m.WriteAt(reloadWithoutMPX, int64(at)); err != nil {
		return err
	}
	_, err := m.WriteAt(binary.LittleEndian.AppendUint32([]byte{call}, uint32(at-address-uint64(len(reload)))), int64(address))
	return err
}
