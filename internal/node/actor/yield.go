package actor

import (
	"math/rand/v2"
	"time"

	"github.com/stet-run/stet/internal/base/lull"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
)

// Following and collection come back after a storm once the routine commits have. The latter does on each worker at another time.
const collectionWake = 10 * time.Second

// Yield leaves the store to failovers until a time.
func (h *Host) Yield(until time.Time) {
	Yield(h.scheduler, h.repo, until)
	h.replicas.HoldBack(until.Add(collectionWake))
}

// Yield is [Host.Yield] for a host with that scheduler and repo.
func Yield(scheduler *sched.Scheduler, repo *snapshot.Repo, until time.Time) {
	scheduler.Storm(until)
	repo.GC.Hold(until.Add(collectionWake + rand.N(2*collectionWake)))
}

// Departures returns what holds large uploads back for the actors that stand still in their moves.
func (h *Host) Departures() *lull.Gate { return h.scheduler.Uploads.Departures }
