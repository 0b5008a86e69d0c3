package placement

import "github.com/cespare/xxhash/v2"

// An actor's follower is the worker that keeps a copy of its packs, and is the first choice if its own worker dies.
// It is found by rendezvous hashing, so a new leader finds the same one, and a worker that joins or leaves
// changes only its own share. Nothing depends on it but speed. See journal/followers.md.

// Followers is what decides each actor's follower, at one moment. It shares nothing with the scheduler.
type Followers struct {
	workers []candidate
	actors  []followed
}

type candidate struct {
	hash    uint64
	node    *node
	address string
	// processor is that of node, which only the scheduler may read.
	processor string
}

type followed struct {
	id        string
	on        *node
	processor string
}

func followedOn(id string, on *node) followed {
	if on == nil {
		return followed{id: id}
	}
	return followed{id, on, on.processor}
}

// wantsFollower leaves out an actor whose cadence says that requests cost money, or that seconds do not count.
func (a *actor) wantsFollower() bool { return a.Spec.Sooner }

// candidates includes workers that are silent, next in line or of an older release. To leave those out would move many copies for a short while.
func (s *Scheduler) candidates() (all []candidate) {
	for _, n := range s.nodeList {
		if len(n.tenures) > 0 && n.Address != "" && !n.Cordoned && !n.Leaving {
			all = append(all, candidate{xxhash.Sum64String(n.Name), n, n.Address, n.processor})
		}
	}
	return all
}

// choose returns the follower among workers, or the zero value if there is none. Those with the same processor go first.
func (f followed) choose(workers []candidate) (best candidate) {
	var highest uint64
	hash := xxhash.Sum64String(f.id)
	for _, w := range workers {
		score := (hash ^ w.hash) * 0x9e3779b97f4a7c15
		if score = (score ^ score>>32) * 0xd6e8feb86659fd93 >> 1; w.processor == f.processor {
			score |= 1 << 63
		}
		if score >= highest && w.node != f.on {
			best, highest = w, score
		}
	}
	return best
}

// follower returns that of an actor which runs, or last ran, on a worker. It may be nil.
func (s *Scheduler) follower(a *actor, on *node) *node {
	if !a.wantsFollower() {
		return nil
	}
	return followedOn(a.ID, on).choose(s.candidates()).node
}

// Followers visits every actor, and leaves the rest of the work to [Followers.Lists].
func (s *Scheduler) Followers() Followers {
	f := Followers{workers: s.candidates()}
	for _, a := range s.actors {
		if a.at != nil && a.wantsFollower() {
			f.actors = append(f.actors, followedOn(a.ID, a.at.node))
		}
	}
	return f
}

// Lists returns the IDs of the actors that each worker follows, by its address.
func (f Followers) Lists() map[string][]string {
	lists := map[string][]string{}
	for _, w := range f.workers {
		lists[w.address] = nil
	}
	for _, a := range f.actors {
		if w := a.choose(f.workers); w.node != nil {
			lists[w.address] = append(lists[w.address], a.id)
		}
	}
	return lists
}
