package placement

import (
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/stet-run/stet/internal/base/version"
)

// An actor's follower is the worker that keeps a copy of its packs, and is the first choice if its own worker dies.
// Its record names one, which deal.go chooses, so a new leader finds the same. Until then it is found by rendezvous hashing.
// No acknowledged work depends on it. See journal/followers.md, journal/lost-zone.md and journal/followers-on-s3.md.

// Followers is what decides each actor's follower, at one moment. It shares nothing with the scheduler.
type Followers struct {
	workers []candidate
	actors  []followed
	// Changes has the hot actors whose followers have just been replaced.
	Changes []FollowerChange
}

// A FollowerChange names an actor and two workers, for the log.
type FollowerChange struct{ Actor, From, To, Reason string }

// A candidate has copies of what it needs of node, which only the scheduler may read.
type candidate struct {
	hash                     uint64
	node                     *node
	address, processor, zone string
	// version is 0 until this leader has heard the worker.
	version version.Version
	// slow says that placement passes it over for now, so it would not get the actors that it follows. It still keeps their cuts.
	slow bool
}

type followed struct {
	id string
	on candidate
	// named is the worker that its record names, if any, and slow has those that have failed to keep up with it.
	named *node
	slow  []*node
	// holder is the address of the worker that has a cut which the store lacks, if any.
	holder string
	// near says that a follower in its own zone is best.
	near bool
	// urgent says that its owner may be sending cuts to a worker which is no longer its follower.
	urgent bool
	// mirrored says that it is hot or has many files.
	mirrored bool
}

const (
	// manyFiles is the bytes from which an actor's files take seconds to load.
	manyFiles = 1 << 30
	// An interval over longestFollowed says that seconds do not count.
	longestFollowed = 2 * time.Minute
)

func (fo *failovers) candidate(n *node) candidate {
	if n == nil {
		return candidate{}
	}
	return candidate{xxhash.Sum64String(n.Name), n, n.Address, n.Processor, n.Zone, n.Version, fo.s.slow(n)}
}

// like reports whether two workers take each other's cuts.
func (w *candidate) like(other *candidate) bool {
	return w.version == other.version || w.version == 0 || other.version == 0
}

func (a *actor) wantsFollower() bool {
	return a.Spec.Sooner || a.Spec.Interval > 0 && a.Spec.Interval <= longestFollowed
}

// mayFollow includes workers that are silent or next in line. To leave those out would move many copies for a short while.
func (n *node) mayFollow() bool {
	return len(n.tenures) > 0 && n.Address != "" && !n.draining() && !n.sick && !n.lacksStore
}

func (fo *failovers) candidates() (all []candidate) {
	for _, n := range fo.s.nodeList {
		if n.mayFollow() {
			all = append(all, fo.candidate(n))
		}
	}
	return all
}

// The ranks of a follower add up, and each outweighs all before it. One of another version takes no cut at all, and a slow one takes
// them late. One with another processor may be unable to run the actor. One in the actor's own zone dies with that,
// which counts unless followers are to be near.
const (
	otherWorker = 1 << iota
	safeZone
	sameProcessor
	keepsUp
	likeVersion
	idealRank = 1<<iota - 1
)

// rank is 0 for the actor's own worker.
func (f *followed) rank(w *candidate) int {
	if w.node == f.on.node {
		return 0
	}
	rank := otherWorker
	if f.near || w.zone != f.on.zone || w.zone == "" {
		rank += safeZone
	}
	if w.processor == f.on.processor {
		rank += sameProcessor
	}
	if (!w.slow || w.node == f.named) && !slices.Contains(f.slow, w.node) {
		rank += keepsUp
	}
	if w.like(&f.on) {
		rank += likeVersion
	}
	return rank
}

// far reports whether the cuts that a follower is sent would cross zones, and should not.
func (f *followed) far(w *candidate) bool { return f.near && w.zone != f.on.zone }

func (f *followed) hash() uint64 { return xxhash.Sum64String(f.id) }

// score is a worker's in the rendezvous for the actor with that hash.
func (w *candidate) score(hash uint64) uint64 {
	score := (hash ^ w.hash) * 0x9e3779b97f4a7c15
	return (score ^ score>>32) * 0xd6e8feb86659fd93
}

// choose returns the follower among workers, or the zero value if there is none. Of those with the highest rank it takes
// the named one, or else the one with the highest score, by preference of those that are not far.
func (f *followed) choose(workers []candidate) (best candidate) {
	const ideal = 2*idealRank + 1
	var highest uint64
	hash, most := f.hash(), 2*otherWorker
	for i := range workers {
		w := &workers[i]
		score := w.score(hash)
		if w.node == f.named {
			score = math.MaxUint64
		}
		if most == ideal && score < highest {
			continue
		}
		worth := 2*f.rank(w) + flag(w.node == f.named || !f.far(w))
		if worth > most || worth == most && score >= highest {
			best, most, highest = *w, worth, score
		}
	}
	return best
}

func (fo *failovers) followed(a *actor, on *node) followed {
	return followed{id: a.ID, on: fo.candidate(on), named: fo.s.nodes[a.Follower], slow: a.failover.slow.replaced, near: fo.near}
}

// follower returns that of an actor which runs, or last ran, on a worker. It may be nil.
func (fo *failovers) follower(a *actor, on *node) *node {
	if !a.wantsFollower() {
		return nil
	}
	f, fleet := fo.followed(a, on), fo.s.survey()
	if w := fo.candidate(f.named); f.named != nil && f.named.mayFollow() && f.rank(&w) == idealRank {
		return f.named
	}
	if n := f.choose(fleet.followers).node; n != nil && n.mayFollow() {
		return n
	}
	fleet.followers = fo.candidates()
	return f.choose(fleet.followers).node
}

// firstFollower returns the address of the follower that an actor will have on a worker, or "" if that one would take no cut.
func (fo *failovers) firstFollower(a *actor, on *node) string {
	follower, owner := fo.candidate(fo.follower(a, on)), fo.candidate(on)
	if !follower.like(&owner) {
		return ""
	}
	return follower.address
}

// Follower returns the name of a running actor's follower, or "".
func (s *Scheduler) Follower(now time.Duration, id string) string {
	s.now = now
	if a := s.actors[id]; a != nil && a.at != nil {
		if n := s.failovers.follower(a, a.at.node); n != nil {
			return n.Name
		}
	}
	return ""
}

// prefer has an actor that has lost the worker from go to its follower. A busy one goes there at any load, since it cannot work before all its memory is in.
func (fo *failovers) prefer(need *need, a *actor, from *node) {
	need.scatters = true
	if n := fo.cutHolder(a); n != nil && n.mayFollow() && fo.canCommit(n) {
		need.warm, need.warmth = n, hotWarmth
	} else if need.warm, need.warmth = fo.follower(a, from), failoverWarmth; a.works() {
		need.warmth = hotWarmth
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

func (fo *failovers) followerLost() bool {
	for n := range fo.fed {
		if !n.mayFollow() {
			return true
		}
	}
	return fo.hotWaits
}

// A pacer interrupts a round of followers every few milliseconds. Anything may have changed after that.
type pacer struct {
	pause func()
	// done is the work since the last pause, in visits to an actor.
	done int
}

func (p *pacer) pauseIfDue() {
	if p.done >= 4096 {
		p.done = 0
		p.pause()
	}
}

// running yields those of the actors that run when their turn comes.
func (p *pacer) running(actors []*actor) iter.Seq[*actor] {
	return func(yield func(*actor) bool) {
		for _, a := range actors {
			p.done++
			if p.pauseIfDue(); a.at != nil && !yield(a) {
				return
			}
		}
	}
}

func (fo *failovers) followers(work *pacer) Followers {
	known := slices.AppendSeq(make([]*actor, 0, len(fo.s.actors)), maps.Values(fo.s.actors))
	all := known[:0]
	for a := range work.running(known) {
		if a.wantsFollower() {
			all = append(all, a)
		}
	}
	f := Followers{workers: fo.candidates(), actors: make([]followed, 0, len(all))}
	fo.fed, fo.hotWaits = map[*node]bool{}, false
	// Where all are in one zone, the ranks' order is the same either way, and searches end sooner if the ideal is found.
	near := fo.near || !slices.ContainsFunc(f.workers, func(w candidate) bool { return w.zone != f.workers[0].zone })
	able := make(map[*node]bool, len(f.workers)) // One that is lost during a pause calls for another round.
	for _, w := range f.workers {
		able[w.node] = true
	}
	changed := fo.replaceSlow(work.running(all))
	f.Changes = fo.deal(all, f.workers, near, changed, work)
	for a := range work.running(busiestFirst(all, work)) {
		entry := fo.followed(a, a.at.node)
		entry.near, entry.urgent, entry.mirrored = near, changed[a], a.hot || a.disk > manyFiles
		if n := entry.named; a.hot && able[n] {
			fo.fed[n] = true
		}
		if n := fo.s.nodes[a.CutHolder]; n != nil && a.failover.cut == cutHeld {
			entry.holder, entry.urgent = n.Address, entry.urgent || !n.mayFollow()
			if able[n] {
				fo.fed[n] = true
			}
		}
		f.actors = append(f.actors, entry)
	}
	return f
}

// busiestFirst returns the hot actors, then the other busy ones, and then the rest.
func busiestFirst(all []*actor, work *pacer) []*actor {
	var byPace [3][]*actor
	for a := range work.running(all) {
		pace := flag(a.works()) + flag(a.hot)
		byPace[pace] = append(byPace[pace], a)
	}
	return slices.Concat(byPace[2], byPace[1], byPace[0])
}

// A FollowList is what one worker is told.
type FollowList struct {
	// IDs are the actors that it follows, the busiest first. It may keep the files of those in Mirrored decoded, and so needs their keys.
	IDs, Mirrored []string
	// Followers has the address of the follower of each of its own actors, unless that is of another version.
	Followers map[string]string
	// Urgent says that one of them may be sending its cuts to a worker which would no longer take it over.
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
	byNode := make(map[*node]candidate, len(f.workers))
	for _, w := range f.workers {
		listOf(w)
		byNode[w.node] = w
	}
	for _, a := range f.actors {
		owner := listOf(a.on)
		owner.Urgent = owner.Urgent || a.urgent
		w, named := byNode[a.named]
		if !named || a.rank(&w) != idealRank {
			w = a.choose(f.workers)
		}
		if holder := lists[a.holder]; holder != nil && a.holder != w.address && a.holder != a.on.address {
			holder.IDs = append(holder.IDs, a.id) // It keeps its cut until the next follower has one.
		}
		if w.node == nil {
			continue
		}
		follower := listOf(w)
		follower.IDs = append(follower.IDs, a.id)
		if a.mirrored {
			follower.Mirrored = append(follower.Mirrored, a.id)
		}
		if w.like(&a.on) {
			owner.Followers[a.id] = w.address
		}
	}
	return lists
}
