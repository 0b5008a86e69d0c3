package leader

import (
	"context"
	"log/slog"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// knowsGrants is the first version whose leaders give grants, and whose workers show them.
const knowsGrants version.Version = 5

// confineWorkers has the store hold each worker to its own actors, as soon as all nodes know grants.
// It goes on looking for the mark, which a store loses if it is put back to an earlier state.
func (ms *Members) confineWorkers() {
	for rest := time.Duration(0); timers.Sleep(ms.t.ctx, rest) == nil; {
		var known, marked bool
		ms.t.look(func(time.Duration) { known = ms.t.sched.Version() >= knowsGrants })
		if rest = time.Second; known && ms.readJSON(ms.t.ctx, heads.ConfinedKey, &marked) == nil && (marked || ms.writeJSON(ms.t.ctx, heads.ConfinedKey, true) == nil) {
			rest = recoveryPoll
		}
	}
}

// A Succession keeps the lead from a controller that has been downgraded, or added from an old release, after workers were confined.
// Under that one no actor could start or fail over. From [version.SealedIndex] on, the index also shuts such a controller out.
type Succession struct {
	Store  blob.Store
	Depose func(ctx context.Context, address string) error
}

// Heard takes a leader's answer. What fails is tried again at the next.
func (s Succession) Heard(ctx context.Context, address string, v version.Version) {
	if v >= knowsGrants {
		return
	}
	if _, _, err := s.Store.Get(ctx, heads.ConfinedKey); err == nil {
		slog.Warn("deposing a leader whose release is too old for the cluster: upgrade it", "leader", address, "error", s.Depose(ctx, address))
	}
}
