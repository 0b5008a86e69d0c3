package leader

import (
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// confineWorkers has the store hold each worker to its own actors.
// It goes on looking for the mark, which a store loses if it is put back to an earlier state.
func (ms *Members) confineWorkers() {
	for rest := time.Duration(0); timers.Sleep(ms.t.ctx, rest) == nil; {
		var marked bool
		if rest = time.Second; ms.readJSON(ms.t.ctx, heads.ConfinedKey, &marked) == nil && (marked || ms.writeJSON(ms.t.ctx, heads.ConfinedKey, true) == nil) {
			rest = recoveryPoll
		}
	}
}
