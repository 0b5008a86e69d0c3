package sim

import (
	"errors"
	"slices"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
)

// missingProgram is a command that no worker can run.
var missingProgram = []string{"missing"}

var errMissingProgram = errors.New("no such program")

// restart is the change that the heads' Restart makes, after it has committed the generation again.
func (h *head) restart(before head, c placement.Command) {
	if !before.Trial {
		before.Due = !c.Restart.Rests
		h.before = &before
	}
	h.Spec.Args, h.Afresh, h.Trial, h.Memory = c.Restart.Args, true, true, 0
	h.restarts = append(slices.Clone(h.restarts), c.RollbackID)
}

// undoRestart is the change that the heads' UndoRestart makes.
func (h *head) undoRestart(c placement.Command) bool {
	if !h.Trial || h.Owner != (lease.Owner{}) || h.Token != c.HeadToken || h.Phase == placement.Removed {
		return false
	}
	was := h.before
	h.push(h.manifest)
	h.Spec.Args, h.Afresh, h.Memory, h.Phase, h.Due = was.Spec.Args, was.Afresh, was.Memory, placement.Suspended, was.Due
	if was.Phase == placement.Exited {
		h.Phase = placement.Exited
	}
	return true
}
