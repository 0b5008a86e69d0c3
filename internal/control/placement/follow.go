package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// An actor's follower is the worker that keeps a copy of its packs, and is the first choice if its own worker dies.
// It is found by rendezvous hashing, so a new leader finds the same one, and a worker that joins or leaves changes only
// its own share. A hot actor sends its follower too much to leave that to chance, so its record names one.
// Nothing depends on it but speed. See journal/followers.md and journal/lost-zone.md.

// Followers is what decides each actor's follower, at one moment. It shares nothing with the scheduler.
type Followers struct {
	workers []candidate
	actors  []followed
}

// A candidate has copies of what it needs of node, which only the scheduler may read.
type candidate struct {
	hash                     uint64
	node                     *node
	address, processor, zone string
}

type followed struct {
	id string
	on candidate
	// named is the worker that its record names, if any.
	named *node
	// renamed says that it has only just been named.
	renamed bool
	// mirrored says that it is hot or has many files.
	mirrored bool
}

// manyFiles is the bytes from which an actor's files take seconds to load.
const manyFiles = 1 << 30

func (n *node) candidate() candidate {
	if n == nil {
		return candidate{}
	}
	return candidate{xxhash.Sum64String(n.Name), n, n.Address, n.Processor, n.Zone}
}

// wantsFollower leaves out an actor whose cadence says that requests cost money, or that seconds do not count.
func (a *actor) wantsFollower() bool { return a.Spec.Sooner }

// mayFollow includes workers that are silent, next in line or of an older release. To leave those out would move many copies for a short while.
func (n *node) mayFollow() bool {
	return len(n.tenures) > 0 && n.Address != "" && !n.draining() && !n.sick
}

func (fo *failovers) candidates() (all []candidate) {
	for _, n := range fo.s.nodeList {
		if n.mayFollow() {
			all = append(all, n.candidate())
		}
	}
	return all
}

// The ranks of a follower add up. One that may be unable to run the actor is worth less than one that may fail with it.
const otherWorker, otherZone, sameProcessor = 1, 2, 4

// rank is 0 for the actor's own worker.
func (f *followed) rank(w *candidate) int {
	if w.node == f.on.node {
		return 0
	}
	rank := otherWorker
	if w.zone == "" || w.zone != f.on.zone {
		rank += otherZone
	}
	if w.processor == f.on.processor {
		rank += sameProcessor
	}
	return rank
}

// choose returns the follower among workers, or the zero value if there is none. Of those with the highest rank it takes
// the ones with the least excess, if that is not nil, and of them the named one, or else the one with the highest hash.
func (f *followed) choose(workers []candidate, excess func(*node) int) (best candidate) {
	const ideal = (otherWorker + otherZone + sameProcessor) << 32
	var highest uint64
	hash, most := xxhash.Sum64String(f.id), 1
	for i := range workers {
		w := &workers[i]
		score := (hash ^ w.hash) * 0x9e3779b97f4a7c15
		if score = (score ^ score>>32) * 0xd6e8feb86659fd93 >> 1; w.node == f.named {
			score = math.MaxUint64
		}
		if most == ideal && score < highest {
			continue
		}
		worth := f.rank(w) << 32
		if excess != nil {
			worth -= excess(w.node)
		}
		if worth > most || worth == most && score >= highest {
			best, most, highest = *w, worth, score
		}
	}
	return best
}

func (fo *failovers) followed(a *actor, on *node) followed {
	return followed{id: a.ID, on: on.candidate(), named: fo.s.nodes[a.Follower]}
}

// follower returns that of an actor which runs, or last ran, on a worker. It may be nil.
func (fo *failovers) follower(a *actor, on *node) *node {
	if !a.wantsFollower() {
		return nil
	}
	f, fleet := fo.followed(a, on), fo.s.survey()
	if n := f.choose(fleet.followers, nil).node; n != nil && n.mayFollow() {
		return n
	}
	fleet.followers = fo.candidates()
	return f.choose(fleet.followers, nil).node
}

// prefer has an actor that has lost the worker from go to its follower. That of a hot one has what would take longest to fetch.
func (fo *failovers) prefer(need *need, a *actor, from *node) {
	if need.warm, need.warmth = fo.follower(a, from), failoverWarmth; a.hot {
		need.warmth = hotWarmth
	}
	if n := fo.cutHolder(a); n != nil && n.mayFollow() && fo.canCommit(n) {
		need.warm, need.warmth = n, hotWarmth
	}
}

// needToMove has a hot actor go to its follower, which need not fetch it first.
func (fo *failovers) needToMove(a *actor) need {
	need := a.need()
	if a.hot {
		need.warm, need.warmth = fo.follower(a, a.at.node), failoverWarmth
	}
	return need
}

// nameFollowers gives each worker about as many hot actors to follow. One that has an actor already keeps one more than its share.
// It returns the actors that have a new one.
func (fo *failovers) nameFollowers(hot []*actor, workers []candidate) map[*actor]bool {
	renamed := map[*actor]bool{}
	fo.named = map[*node]int{}
	slices.SortFunc(hot, func(a, b *actor) int { return cmp.Or(cmp.Compare(b.Follower, a.Follower), cmp.Compare(a.ID, b.ID)) })
	share, load := (len(hot)-1)/max(len(workers), 1)+1, fo.named
	for _, a := range hot {
		f, slots := fo.followed(a, a.at.node), a.slots()
		n := f.choose(workers, func(n *node) int {
			switch {
			case n.clashes(slots) > 0: // A failover would pass it over.
				return len(hot)
			case n == f.named:
				return max(0, load[n]-share)
			}
			return max(0, load[n]+1-share)
		}).node
		if load[n]++; n != nil && n != f.named {
			a.Follower, renamed[a] = n.Name, true
			fo.s.save(a)
		}
	}
	return renamed
}

func (fo *failovers) followerLost() bool {
	for n := range fo.named {
		if n != nil && !n.mayFollow() {
			return true
		}
	}
	return false
}

func (fo *failovers) followers() Followers {
	var all, hot []*actor
	for _, a := range fo.s.actors {
		if a.at != nil && a.wantsFollower() {
			if all = append(all, a); a.hot {
				hot = append(hot, a)
			}
		}
	}
	f := Followers{fo.candidates(), make([]followed, len(all))}
	renamed := fo.nameFollowers(hot, f.workers)
	for i, a := range all {
		f.actors[i] = fo.followed(a, a.at.node)
		f.actors[i].renamed, f.actors[i].mirrored = renamed[a], a.hot || a.disk > manyFiles
	}
	return f
}

// A FollowList is what one worker is told.
type FollowList struct {
	// IDs are the actors that it follows. It may keep the files of those in Mirrored decoded, and so needs their keys.
	IDs, Mirrored []string
	// Followers has the address of the follower of each of its own actors.
	Followers map[string]string
	// Urgent says that a hot one may be sending its cuts to a worker which would no longer take it over.
	Urgent bool
}

// Lists returns each worker's, by its address.
func (f Followers) Lists() map[string]*FollowList {
	lists := map[string]*FollowList{}
	listOf := func(w candidate) *FollowList {
		if lists[w.address] == nil {
			lists[w.address] = &FollowList{Followers: map[string]string{}}
		}
		return lists[w.address]
	}
	for _, w := range f.workers {
		listOf(w)
	}
	for _, a := range f.actors {
		owner := listOf(a.on)
		owner.Urgent = owner.Urgent || a.renamed
		if w := a.choose(f.workers, nil); w.node != nil {
			listOf(w).IDs, owner.Followers[a.id] = append(listOf(w).IDs, a.id), w.address
			if a.mirrored {
				listOf(w).Mirrored = append(listOf(w).Mirrored, a.id)
			}
		}
	}
	return lists
}
