package fds

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
)

// An Eventfd is the state of an eventfd.
type Eventfd struct {
	Count     uint64 `cbor:",omitempty"`
	Semaphore bool   `cbor:",omitempty"`
}

func parseEventfd(info *fields) *Eventfd {
	return &Eventfd{Count: info.number("eventfd-count:", 16), Semaphore: info.number("eventfd-semaphore:", 10) != 0}
}

func (e *Eventfd) create(s *script.Script) {
	flags := 0
	if e.Semaphore {
		flags = unix.EFD_SEMAPHORE
	}
	s.Add("eventfd", unix.SYS_EVENTFD2, 0, flags)
}

func (e *Eventfd) fill(fd int) error {
	_, err := unix.Write(fd, binary.NativeEndian.AppendUint64(nil, e.Count))
	return err
}
