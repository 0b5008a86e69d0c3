package actor

import "github.com/stet-run/stet/internal/engine"

// Features returns what this host offers to the actors that it restores.
func (h *Host) Features() engine.Features {
	if h.config.DenySandboxes {
		return engine.WithoutNesting(engine.LocalCPU())
	}
	return engine.LocalCPU()
}

// letsNest reports whether an actor that starts here may make sandboxes of its own. During an
// upgrade it may not, since the older workers could then not take it over.
func (h *Host) letsNest(needs engine.Needs) bool {
	upgraded := h.config.Version != nil && h.config.Version.Load() >= engine.NestingSince
	return engine.HasNesting(h.Features()) && (upgraded || engine.HasNesting(needs.CPU))
}
