package actor

import (
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/restore"
)

// Rehearsal reports that the instance was rebuilt under other device numbers than its files had, because an
// older copy of the actor on this machine has those. It shows that the actor can be rebuilt here, and must not run.
func (in *parts) Rehearsal() bool { return in.volume.Rehearsal() }

// checkDevices refuses a new sandbox whose device numbers could make the actor lose data, or would be its own on another worker.
func (in builder) checkDevices(needs engine.Needs, plan life.Plan, how restore.Strategy) error {
	if in.Rehearsal() || needs.Devices.Root == 0 {
		return nil
	}
	// The numbers of an older copy will come free, and are worth a wait.
	if err := needs.CheckDevices(in.sandbox, volume.HasOlderCopy(in.ID(), plan.Epoch, needs.Devices.Root)); err != nil {
		if plan.Final { // The next try then gets them.
			err = errors.Join(err, volume.EndOlderCopy(in.ID(), plan.Epoch, needs.Devices.Root))
		}
		return err
	}
	now, lost := in.sandbox.Devices(), !devnum.Free(needs.LockedTmpfs)
	for dir, dev := range needs.Devices.Overlays {
		lost = lost || now.Overlays[dir] != 0 && now.Overlays[dir] != dev
	}
	// Another actor would have the volume's number too, and then placement has found no better worker.
	if lost && now.Root == needs.Devices.Root && how.MayGoElsewhere && in.firstRefusal() {
		return errors.New("another mount on this machine has one of the actor's device numbers")
	}
	if in.renumbered = lost || now.Root != needs.Devices.Root; in.renumbered {
		slog.Warn("files have new device numbers, as theirs are in use on this machine", "actor", in.record.Spec.Name)
	}
	return nil
}

// refused has the actors that a host has lately turned away for their device numbers.
var refused sync.Map

// firstRefusal reports whether the actor should be turned away. Placement then tries
// every other worker before this one, so an actor that comes back has no better place.
func (in *parts) firstRefusal() bool {
	const remembered = 5 * time.Minute
	key := [2]string{in.host.config.Dir, in.ID()}
	_, again := refused.LoadOrStore(key, true)
	if !again {
		time.AfterFunc(remembered, func() { refused.Delete(key) })
	}
	return !again
}
