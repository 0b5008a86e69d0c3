package engine

import (
	"errors"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// BeginCloseInput is what CloseInput has done if its worker is killed after the first step.
func (s *Session) BeginCloseInput() error {
	return s.tree.inInit(s.ctx, func(init *tracee.Process) error {
		slots, err := s.tree.readSlots(s.index, 1)
		return errors.Join(err, endStreams(init, slots[s.index].Stdin))
	})
}

// BeginForget is what Forget has done if its worker is killed before it has ended any stream, or after the first few.
func (s *Session) BeginForget(ended int) error {
	return s.edit(func(init *tracee.Process, record slot) error {
		record.Forgotten = true
		return errors.Join(s.tree.writeSlot(s.index, record), endStreams(init, []int32{record.Stdout, record.Stderr, record.Stdin}[:ended]...))
	})
}

// EndWatch does to a session what the closing of its tree does first.
func (s *Session) EndWatch() {
	s.cancel(ErrClosed)
	<-s.done
}
