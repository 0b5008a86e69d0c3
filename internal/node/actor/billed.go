package actor

import (
	"time"

	"github.com/stet-run/stet/internal/node/sched"
)

// billedRates bound what a worker and its follower lose if they die together, on a store that bills each request. See journal/followers-on-s3.md.
var billedRates = sched.Rates{Commit: 30 * time.Second, HotCommit: 2 * time.Minute}

// SetBilledStore says whether the store is another maker's, which bills each request. Until it is called, the store is taken for Stet's own.
func (h *Host) SetBilledStore(billed bool) {
	var rates sched.Rates
	if billed {
		rates = billedRates
	}
	h.scheduler.SetRates(rates)
	h.scheduler.FitLinks(billed)
	h.replicas.SetBilledStore(billed)
}
