package actor

import (
	"errors"
	"log/slog"
	"maps"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/life"
)

// Rehearsal reports that the instance was rebuilt under other device numbers than its files had, because an
// older copy of the actor on this machine has those. It shows that the actor can be rebuilt here, and must not run.
func (in *parts) Rehearsal() bool { return in.volume.Rehearsal() }

// olderCopy says what a rebuild does about another worker on this machine that has the actor.
func olderCopy(plan life.Plan) volume.Older {
	switch {
	case !plan.Final:
		return volume.Rehearse
	case plan.Why == life.Recovery:
		return volume.Ignore
	}
	return volume.Await
}

// checkDevices refuses a new sandbox whose device numbers could make the actor lose data.
func (in builder) checkDevices(needs engine.Needs, plan life.Plan) error {
	if in.Rehearsal() || needs.Devices.Root == 0 {
		return nil
	}
	if err := needs.CheckDevices(in.sandbox); err != nil {
		if plan.Final { // The next try then gets them.
			err = errors.Join(err, volume.EndOlderCopy(in.ID(), plan.Epoch, needs.Devices.Root))
		}
		return err
	}
	if now := in.sandbox.Devices(); now.Root != needs.Devices.Root || !maps.Equal(now.Overlays, needs.Devices.Overlays) {
		slog.Warn("files have new device numbers, as theirs are in use on this machine", "actor", in.record.Spec.Name)
	}
	return nil
}
