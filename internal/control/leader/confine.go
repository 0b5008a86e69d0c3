package leader

import (
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// confineWorkers has the store hold each worker to its own actors, as soon as all nodes know grants.
func (ms *Members) confineWorkers() {
	for ok := true; ok; ok = timers.Sleep(ms.t.ctx, time.Second) == nil {
		var known bool
		ms.t.look(func(time.Duration) { known = ms.t.sched.Version() >= 5 })
		if known && ms.writeJSON(ms.t.ctx, heads.ConfinedKey, true) == nil {
			return
		}
	}
}
