package relay

import (
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
)

// An instance is the one that has last called for a connection.
type instance struct {
	actor string
	epoch uint64
}

// watchOrphans resets the connections that have been told to wait for an instance which will never come.
// It asks about those that were waiting at its last look too, by when the others have given up.
func (e *egress) watchOrphans(controllers *rpc.Controllers) {
	var before map[*conn]instance
	for timers.Sleep(e.ctx, patience) == nil {
		now, overdue := e.waiting(), map[instance][]*conn{}
		for c, o := range now {
			if before[c] == o {
				overdue[o] = append(overdue[o], c)
			}
		}
		var asking errgroup.Group
		asking.SetLimit(16)
		for o, conns := range overdue {
			asking.Go(func() error {
				if controllers.Ended(e.ctx, o.actor, o.epoch) {
					for _, c := range conns {
						c.stop(errOrphaned)
					}
				}
				return nil
			})
		}
		_, before = asking.Wait(), now // None fails.
	}
}

func (e *egress) waiting() map[*conn]instance {
	e.mu.Lock()
	defer e.mu.Unlock()
	all := map[*conn]instance{}
	for id, a := range e.actors {
		for _, c := range a.conns {
			if c.waiting.Load() && c.awaitsHeirs() {
				all[c.conn] = instance{id, anyEpoch}
			} else if c.waiting.Load() {
				all[c.conn] = instance{id, c.caller}
			}
		}
	}
	return all
}
