package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/stet-run/stet/internal/engine/stub"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// maxSessionID is the longest name of a session, in bytes.
const maxSessionID = 96

// noFD stands for a stream that a session does not have.
const noFD = -1

// A slot is the record of a session. It lives in init's memory, so it lasts exactly as
// long as the sandbox. The engine writes it only while init is stopped.
type slot struct {
	// Init reads Pid, and writes the si_code and si_status of that process's end.
	Pid, Code, Status int32
	// Stdin, Stdout and Stderr are init's descriptors for the far ends. With a terminal,
	// Stdout is its master and the others are noFD.
	Stdin, Stdout, Stderr int32
	TTY                   bool
	// Forgotten says that the session is over, and that its streams have yet to be closed.
	Forgotten bool `cbor:",omitempty"`
	// Draining says that its outputs are first read until nobody holds them.
	Draining bool `cbor:",omitempty"`
	_        [5]byte
	ID       [maxSessionID]byte
}

func (s *slot) id() string { return string(bytes.TrimRight(s.ID[:], "\x00")) }

// exitCode returns the code that a shell would report.
func (s *slot) exitCode() int {
	const exited = 1
	if s.Code == exited {
		return int(s.Status)
	}
	return 128 + int(s.Status)
}

// readSlots returns the used slots among count of them from first, by their index.
func (t *Tree) readSlots(first, count int) (map[int]slot, error) {
	raw := make([]byte, count*stub.SlotSize)
	if _, err := t.initMem.ReadAt(raw, int64(stub.Table+first*stub.SlotSize)); errors.Is(err, io.EOF) {
		return nil, sandbox.ErrGone
	} else if err != nil {
		return nil, fmt.Errorf("read the sessions: %w", err)
	}
	used := map[int]slot{}
	for i := range count {
		if b := raw[i*stub.SlotSize:]; binary.LittleEndian.Uint32(b[stub.SlotPid:]) != 0 {
			var s slot
			if _, err := binary.Decode(b, binary.LittleEndian, &s); err != nil {
				return nil, err
			}
			used[first+i] = s
		}
	}
	return used, nil
}

func (t *Tree) writeSlot(index int, s slot) error {
	return binary.Write(io.NewOffsetWriter(t.initMem, int64(stub.Table+index*stub.SlotSize)), binary.LittleEndian, s)
}
