package actor

import (
	"errors"
	"time"

	"github.com/stet-run/stet/internal/base/page"
)

// An actor that only ticks uses under one part in tickShare of a processor, and writes to under tickRate bytes of further memory a second.
const tickShare, tickRate = 50, 2 << 20

// A pulse is what an actor had used when its cut was last due.
type pulse struct {
	at     time.Time
	cpu    time.Duration
	faults int64
}

// onlyTicks reports whether the actor has done nothing since its last cut that is worth a cut before its interval ends:
// no byte has passed in or out, no file was written, and it has hardly run since the last call.
// Precondition: it runs on the instance's goroutine.
func (in *saver) onlyTicks() bool {
	group, last := in.sandbox.Cgroup(), in.pulse
	cpu, err := group.CPUTime()
	in.pulse.at, in.pulse.cpu = time.Now(), cpu
	since := in.pulse.at.Sub(last.at)
	if cpu-last.cpu > since/tickShare {
		return false
	}
	has, hasErr := group.Resident()
	in.pulse.faults = has.Faults
	return errors.Join(err, hasErr) == nil && float64((has.Faults-last.faults)*page.Size) < tickRate*since.Seconds() &&
		in.keptCut.Load() != 0 && !in.logs.Unsaved() && !in.commands.Changed() && in.tree.Silent() && in.volume.Unchanged(in.ctx)
}
