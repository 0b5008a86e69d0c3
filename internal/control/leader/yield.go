package leader

import (
	"log/slog"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/peer"
)

// A leader that keeps its place in etcd may still be cut off from the store or from a
// worker, and could then fail nothing over. It yields to a controller that is not.

// reachRounds is how often the other must succeed, each time between two failures of the leader.
const reachRounds = 2

// A reachWatch ends the term if another controller reaches more.
type reachWatch struct {
	t     *Term
	probe peer.Prober
}

// watchReach looks into the store now and then, and into each worker that could not be dialled.
func (w reachWatch) watchReach() {
	var inquiries singleflight.Group
	ticker := time.NewTicker(peer.ReachTimeout)
	defer ticker.Stop()
	for {
		target := peer.TheStore
		select {
		case <-ticker.C:
		case target = <-w.t.config.Clients.Undialled():
		case <-w.t.ctx.Done():
			return
		}
		inquiries.DoChan(target, func() (any, error) {
			if other, found := w.betterPlaced(target); found {
				slog.Warn("yielding to a controller that reaches more", "to", other.Name, "worker", target, "error", w.t.config.Index.Yield(w.t.ctx, other.Name))
			}
			return nil, nil
		})
	}
}

// betterPlaced finds a controller that keeps reaching a target while this one does not.
func (w reachWatch) betterPlaced(target string) (index.Member, bool) {
	if w.probe.Reaches(w.t.ctx, target) {
		return index.Member{}, false
	}
	var others []index.Member
	w.t.look(func(time.Duration) {
		for _, m := range w.t.Members.known {
			tooOld := version.Of(m.Version) < w.t.sched.Version() // It would be deposed again.
			if m.Role == pki.Controller && m.Name != w.t.config.Name && time.Since(m.heard) < Present && !tooOld {
				others = append(others, m.Member)
			}
		}
	})
	for _, other := range others {
		for round := 1; w.probe.OtherReaches(w.t.ctx, other.Address, target); round++ {
			if timers.Sleep(w.t.ctx, peer.ReachTimeout/2) != nil || w.probe.Reaches(w.t.ctx, target) {
				return index.Member{}, false
			}
			if round == reachRounds {
				return other, w.t.ctx.Err() == nil
			}
		}
	}
	return index.Member{}, false
}
