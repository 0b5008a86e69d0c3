package engine

import (
	"errors"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// BeginCloseInput is what CloseInput has done if its worker is killed after the first step.
func (s *Session) BeginCloseInput() error {
	return s.tree.inInit(s.ctx, func(init *tracee.Process) error {
		slots, err := s.tree.readSlots(s.index, 1)
		return errors.Join(err, endInput(init, slots[s.index]))
	})
}

// BeginForget is what Forget has done if its worker is killed before it closes the streams.
func (s *Session) BeginForget() error { return s.tree.writeSlot(s.index, slot{}) }
