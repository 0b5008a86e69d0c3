package actor

import (
	"log/slog"
	"maps"

	"github.com/stet-run/stet/internal/engine"
)

// Rehearsal reports that the instance was rebuilt under other device numbers than its files had, because an
// older copy of the actor on this machine has those. It shows that the actor can be rebuilt here, and must not run.
func (in *Instance) Rehearsal() bool { return in.volume.Rehearsal() }

// checkDevices refuses a new sandbox whose device numbers could make the actor lose data.
func (in *Instance) checkDevices(needs engine.Needs) error {
	if in.Rehearsal() || needs.Devices.Root == 0 {
		return nil
	}
	if err := needs.CheckDevices(in.sandbox); err != nil {
		return err
	}
	if now := in.sandbox.Devices(); now.Root != needs.Devices.Root || !maps.Equal(now.Overlays, needs.Devices.Overlays) {
		slog.Warn("files have new device numbers, as theirs are in use on this machine", "actor", in.record.Spec.Name)
	}
	return nil
}
