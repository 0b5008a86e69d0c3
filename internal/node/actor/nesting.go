package actor

import "github.com/stet-run/stet/internal/engine"

// Features returns what this host offers to its actors.
func (h *Host) Features() engine.Features {
	if h.config.DenySandboxes {
		return engine.WithoutNesting(engine.LocalCPU())
	}
	return engine.LocalCPU()
}
