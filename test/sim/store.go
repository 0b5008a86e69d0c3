package sim

import (
	"errors"
	"strconv"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

const storeTimeout = 5 * time.Second

var errTimeout = errors.New("timeout")

// A storeClient is one process's way to the store.
type storeClient struct {
	sim      *Sim
	from     *process
	cutUntil func() time.Duration
	// headsCutUntil, if not nil, counts for heads only.
	headsCutUntil *time.Duration
}

// storeCall is about the head of id, or else about a lease.
func storeCall[T any](c storeClient, id string, serve func() T, done func(T, bool)) {
	cut := func() time.Duration {
		until := max(c.sim.StoreDownUntil, c.sim.HeadDownUntil[id], c.cutUntil())
		if id != "" && c.headsCutUntil != nil {
			return max(until, *c.headsCutUntil)
		}
		return until
	}
	call(c.sim, c.from, nil, cut, storeTimeout, func(reply func(T)) { reply(serve()) }, done)
}

// update is lease.Update.
func (c storeClient) update(node string, apply func(lease.Record) (lease.Record, bool), done func(lease.Record, bool, error)) {
	records := c.sim.records
	storeCall(c, "", func() lease.Record { return records[node] }, func(old lease.Record, ok bool) {
		next, write := apply(old)
		switch {
		case !ok:
			done(old, false, errTimeout)
		case !write:
			done(old, false, nil)
		default:
			storeCall(c, "", func() bool {
				swap := records[node] == old
				if swap {
					records[node] = next
				}
				return swap
			}, func(swapped, ok bool) {
				switch {
				case !ok:
					done(old, false, errTimeout)
				case swapped:
					done(next, true, nil)
				default:
					c.update(node, apply, done)
				}
			})
		}
	})
}

func (c storeClient) read(id string, done func(head, bool)) {
	storeCall(c, id, func() head {
		if h := c.sim.heads[id]; h != nil {
			return *h
		}
		return head{}
	}, done)
}

// swap reads a head, and swaps in what change makes of it unless change refuses.
func (c storeClient) swap(id string, change func(*head) bool, done func(head, placement.Outcome)) {
	c.read(id, func(h head, ok bool) {
		switch {
		case !ok:
			done(h, placement.Failed)
		case !change(&h):
			done(h, placement.Stale)
		default:
			storeCall(c, id, func() bool { return c.sim.put(id, h) }, func(swapped, ok bool) {
				switch {
				case !ok:
					done(h, placement.Failed)
				case swapped:
					done(h.next(), placement.Done)
				default:
					c.swap(id, change, done)
				}
			})
		}
	})
}

// put replaces the head of h's version.
func (s *Sim) put(id string, h head) bool {
	old := s.heads[id]
	if old == nil {
		old = &head{}
	}
	if old.version != h.version {
		return false
	}
	deposes := h.deposed && h.Owner == old.Owner && h.unrun
	if deposes && h.Epoch != old.Epoch {
		s.Deposals++
	}
	if h.Epoch != old.Epoch && !deposes || h.Owner.Node != old.Owner.Node && h.Phase != placement.Removed {
		for _, in := range s.instances[id] {
			if in.live() {
				s.violate("%s was taken from %s, where it may still run", id, in.worker.Name)
			}
		}
		if old.Owner.Node != "" && h.Owner.Lease != old.Owner.Lease && !s.records[old.Owner.Node].Holds(old.Owner.Lease) {
			s.Failovers, s.LastFailover = s.Failovers+1, s.now
		}
	}
	if c := s.lastCuts[h.manifest]; c != nil && h.manifest != old.manifest {
		if delete(s.lastCuts, h.manifest); c.outrun {
			s.violate("%s is handed over, and has run since its last cut", id)
		}
	}
	s.checkAdoption(id, old, &h)
	s.checkCommit(id, old, &h)
	s.heads[id] = new(h.next())
	return true
}

// next returns the head with the version and token that storing it gives it.
func (h head) next() head {
	h.version++
	h.Token = strconv.Itoa(h.version)
	h.LastHeard = h.stored("").LastHeard().Node
	return h
}

var states = map[placement.Phase]heads.State{
	placement.Running: heads.Active, placement.Suspended: heads.Suspended, placement.Exited: heads.Exited, placement.Removed: heads.Removed,
}

// stored returns the head as a worker reads it.
func (h head) stored(id string) heads.Head {
	stored := heads.Head{ID: id, Token: h.Token, Epoch: h.Epoch, Generation: h.generation, Owner: heads.Owner(h.Owner), State: states[h.Phase], Unrun: h.unrun, StopNote: h.stopNote}
	stored.Footprint.Memory, stored.Used = h.Memory, h.used
	if h.generation > 0 {
		stored.Kept = []heads.Kept{{Generation: h.generation, Manifest: h.manifest, Cut: h.cut}}
	}
	if h.losses > 0 {
		stored.Losses, stored.Abandoned = []heads.Loss{h.loss}, true
	}
	return stored
}

// takeover is the change that snapshot's Takeover makes.
func takeover(from, to lease.Owner) func(*head) bool {
	return func(h *head) bool {
		if h.Owner != from || h.Phase != placement.Running && h.Phase != placement.Suspended {
			return false
		}
		hand(h, to)
		return true
	}
}

func hand(h *head, to lease.Owner) {
	if h.Owner, h.Phase, h.unrun, h.deposed = to, placement.Running, false, false; to != (lease.Owner{}) {
		h.Epoch++
	}
}

// handOver is the change that an instance's last commit makes.
func handOver(h *head, to lease.Owner) {
	if hand(h, to); to == (lease.Owner{}) {
		h.Phase, h.Due = placement.Suspended, true
	}
}
