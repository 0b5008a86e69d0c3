package actor

import "github.com/stet-run/stet/internal/engine"

// Features returns what this host offers to its actors. During an upgrade that does not include sandboxes:
// older workers could not take over an actor that has one, and older controllers take an actor to need all that its host offers.
func (h *Host) Features() engine.Features {
	if v := h.config.Version; h.config.DenySandboxes || v == nil || v.Load() < engine.NestingSince {
		return engine.WithoutNesting(engine.LocalCPU())
	}
	return engine.LocalCPU()
}
