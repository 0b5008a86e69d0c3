package placement

import (
	"cmp"
	"math"
	"slices"
)

// Followers are dealt out so that a worker's death scatters its actors over workers that can run them. An actor leaves a working follower
// only for one with fewer faults. A change costs its owner all that the store lacks, and the new follower has nothing warm at first.
// So of two siblings the quieter one leaves, and an owner changes one busy actor's follower at a time. See journal/scattering.md.

// Saturation is the share of its processors' time from which a worker is slow at all that it does.
const Saturation = 0.7

const (
	// A worker that takes over a busy actor, or a hot one, then needs about so many further processors.
	busyCores, hotCores = 0.5, 1.5
	// Shares of the processors, and of memory, that differ by less than these count as the same.
	loadStep, fillStep = 0.125, 0.0625
	// One round visits so many workers for the actors that need a follower, and a sixteenth of that for those that could have a better one.
	mostVisits = 1 << 28
)

// A share counts the actors that one worker is named to follow. Busy includes the hot ones, and memory and disk are those of the busy ones.
type share struct {
	actors, busy, hot int
	memory, disk      int64
}

func (s *share) add(a *actor, by int) {
	s.actors += by
	if a.works() {
		s.busy += by
		s.memory += int64(by) * a.memory
		s.disk += int64(by) * (a.disk + a.cold)
	}
	if a.hot {
		s.hot += by
	}
}

// rivalsOf returns the share without the actors that are quieter than a, since those give way to it.
func (s share) rivalsOf(a *actor) share {
	if a.hot {
		s.busy = s.hot
	}
	if a.works() {
		s.actors = s.busy
	}
	return s
}

func (s share) cores() float64 { return busyCores*float64(s.busy-s.hot) + hotCores*float64(s.hot) }

// works reports whether an actor is busy or hot.
func (a *actor) works() bool { return a.hot || a.busy }

// A hand is what one worker has been dealt: of all actors, and of those of the owner whose turn it is.
type hand struct {
	candidate
	fleet, siblings share
}

// A dealer holds one round's account.
type dealer struct {
	fo      *failovers
	workers []candidate
	near    bool
	hands   []*hand
	handOf  map[string]*hand
	// even is each worker's share if all were alike, rounded up. Wanting has the workers that began with under half of that, until they have all of it.
	even    share
	wanting []*hand
	// loadLimit is the share of its processors' time beyond which a worker is to get no more work: Saturation, unless most are near that.
	loadLimit float64
	// bound is how many actors of the present owner one worker may follow, and changing says that a busy one of them has a follower that is new.
	bound    int
	changing bool
	// topRank is the highest that a worker with room has as that owner's follower.
	topRank int
	visits  int
	work    *pacer
	changes []FollowerChange
}

// deal names the followers of the actors, and adds to changed the hot ones that have a new one.
func (fo *failovers) deal(all []*actor, workers []candidate, near bool, changed map[*actor]bool, work *pacer) []FollowerChange {
	if len(workers) == 0 {
		return nil
	}
	d := dealer{fo: fo, workers: workers, near: near, handOf: make(map[string]*hand, len(workers)), work: work}
	hands, load := make([]hand, len(workers)), 0.0
	for i, w := range workers {
		hands[i].candidate, d.handOf[w.node.Name] = w, &hands[i]
		d.hands = append(d.hands, &hands[i])
		load += w.node.load()
	}
	d.loadLimit = max(Saturation, load/float64(len(workers))+loadStep)
	byOwner := map[*node][]*actor{}
	var total share
	for a := range work.running(all) {
		byOwner[a.at.node] = append(byOwner[a.at.node], a)
		total.add(a, 1)
		if h := d.handOf[a.Follower]; h != nil {
			h.fleet.add(a, 1)
		}
	}
	d.even = share{actors: divideUp(total.actors, len(workers)), hot: divideUp(total.hot, len(workers))}
	d.wanting = slices.DeleteFunc(slices.Clone(d.hands), func(h *hand) bool { return h.fleet.actors >= d.even.actors/2 })
	for _, owner := range slices.Clone(fo.s.nodeList) {
		work.pauseIfDue()
		// The follower of a silent lease's actor may be rebuilding it already.
		actors := slices.DeleteFunc(byOwner[owner], func(a *actor) bool { return a.at == nil || a.at.node != owner || a.at.silent })
		if len(actors) == 0 {
			continue
		}
		d.beginTurn(owner, actors)
		for _, a := range actors {
			if d.name(a) && a.hot {
				changed[a] = true
			}
		}
	}
	return d.changes
}

func divideUp(a, b int) int { return (a + b - 1) / b }

// beginTurn sorts an owner's actors, the busiest first, and counts their followers.
func (d *dealer) beginTurn(owner *node, actors []*actor) {
	slices.SortFunc(actors, func(a, b *actor) int {
		return cmp.Or(flag(b.hot)-flag(a.hot), flag(b.works())-flag(a.works()), cmp.Compare(a.ID, b.ID))
	})
	f := followed{on: d.fo.candidate(owner), near: d.near}
	var ranked [idealRank + 1]int
	d.topRank, d.changing = 0, false
	for _, h := range d.hands {
		if h.siblings = (share{}); h.node.room() >= leastMemory {
			rank := f.rank(&h.candidate)
			d.topRank = max(d.topRank, rank)
			ranked[rank|safeZone]++ // A worker fits in any zone.
		}
	}
	d.bound = divideUp(2*len(actors), max(ranked[d.topRank|safeZone], 1))
	for _, a := range actors {
		if h := d.handOf[a.Follower]; h != nil {
			h.siblings.add(a, 1)
		}
		d.changing = d.changing || a.works() && a.CutHolder != "" && a.failover.cut == cutHeld && a.CutHolder != a.Follower
	}
	d.wanting = slices.DeleteFunc(d.wanting, func(h *hand) bool { return h.fleet.actors >= d.even.actors })
	d.work.done += 2*len(actors) + len(d.hands)/8
}

func flag(set bool) int {
	if set {
		return 1
	}
	return 0
}

// name reports whether it has named another follower for an actor.
func (d *dealer) name(a *actor) bool {
	was := d.handOf[a.Follower]
	was.count(a, -1)
	s := search{dealer: d, followed: d.fo.followed(a, a.at.node), actor: a, slots: a.slots()}
	s.followed.near = d.near
	next := s.follower(was)
	next.count(a, 1)
	quiet := (a.Follower == "" || a.Quiet) && !a.works()
	if next == nil || next == was && quiet == a.Quiet {
		return false
	}
	if next != was && a.hot && a.Follower != "" {
		d.changes = append(d.changes, FollowerChange{a.Spec.Name, a.Follower, next.node.Name, s.objection(was, next)})
	}
	d.changing = d.changing || next != was && a.works()
	a.Follower, a.Quiet = next.node.Name, quiet
	d.fo.s.save(a)
	return next != was
}

// count does nothing if h is nil.
func (h *hand) count(a *actor, by int) {
	if h != nil {
		h.fleet.add(a, by)
		h.siblings.add(a, by)
	}
}

// A search is for one actor's follower. The actor is in no hand meanwhile.
type search struct {
	*dealer
	followed followed
	actor    *actor
	slots    []int
	// present, unless it is nil, has the actor's copy.
	present *hand
}

// These are the faults that a worker can have as an actor's follower. Each outweighs all after it.
const (
	lowRank = iota
	passedOver
	unfit
	beyondBound
	hotSiblings
	overload
	crowding
	farZone
	manyHot
	rivalry
	faultKinds
)

var objections = [faultKinds]string{
	lowRank:     "its zone, processor or version suits less",
	passedOver:  "it has been slow to restore or save actors",
	unfit:       "the actor does not fit there",
	beyondBound: "it follows too many of that worker's actors",
	hotSiblings: "it follows another hot actor of that worker",
	overload:    "its processors are busy",
	crowding:    "it runs many more actors than the others",
	farZone:     "it is in another zone",
	manyHot:     "it follows too many hot actors",
}

type faults [faultKinds]int

func (f *faults) compare(other *faults) int { return slices.Compare(f[:], other[:]) }

// follower returns the hand that the actor should be in, or nil. The record names was, which may be nil.
func (s *search) follower(was *hand) *hand {
	a, budget := s.actor, mostVisits/16
	s.present = was
	if was == nil || was.node == a.at.node {
		if s.visits >= mostVisits && !a.hot {
			return was
		}
		if s.present = s.unnamedFollower(); s.present == nil {
			return s.best(s.hands)
		}
		budget = mostVisits
	}
	has := s.faults(s.present)
	if has[lowRank] > 0 {
		budget = mostVisits
	}
	mayLeave := s.present != was || !a.works() || !s.changing && !a.fragile && a.command == nil
	if has != (faults{}) && (mayLeave || has[lowRank] > 0) && (s.visits < budget || a.hot) {
		best := s.best(s.hands)
		if offers := s.faults(best); offers.compare(&has) < 0 {
			return best
		}
	}
	return s.donate(&has)
}

// unnamedFollower returns the worker to which the actor's cuts have gone while its record has named no usable follower, or nil.
func (s *search) unnamedFollower() *hand {
	a := s.actor
	if h := s.handOf[a.CutHolder]; h != nil && a.failover.cut == cutHeld && h.node != a.at.node {
		return h
	}
	if a.Follower != "" {
		return nil
	}
	s.visit(len(s.workers))
	if n := s.followed.choose(s.workers).node; n != nil {
		return s.handOf[n.Name]
	}
	return nil
}

// donate gives an idle actor to a worker that follows few, such as one that has returned, unless that has more faults than the present one has.
func (s *search) donate(has *faults) *hand {
	if s.actor.works() || s.present.fleet.actors < s.even.actors || len(s.wanting) == 0 || s.visits >= mostVisits/16 {
		return s.present
	}
	has[rivalry] = s.present.siblings.actors
	if best := s.best(s.wanting); best != nil && best.fleet.actors < s.even.actors {
		if offers := s.faults(best); offers.compare(has) <= 0 {
			return best
		}
	}
	return s.present
}

func (d *dealer) visit(workers int) {
	d.visits += workers
	d.work.done += workers / 8
}

// best returns the worker with the fewest faults, and of those the least burdened, or nil. Once it has one without any,
// it looks only at a sample of the rest.
func (s *search) best(hands []*hand) (best *hand) {
	s.visit(len(hands))
	var fewest faults
	var least float64
	var highest, sampled uint64
	hash := s.followed.hash()
	for _, h := range hands {
		score := h.score(hash)
		if score < sampled || h.node == s.followed.on.node {
			continue
		}
		has, order := s.faults(h), -1
		if best != nil {
			order = has.compare(&fewest)
		}
		if order > 0 {
			continue
		}
		if burden := s.burden(h); cmp.Or(order, cmp.Compare(burden, least), cmp.Compare(highest, score)) < 0 {
			best, fewest, least, highest = h, has, burden, score
		}
		if fewest == (faults{}) && len(hands) > 2*candidates {
			sampled = math.MaxUint64 - math.MaxUint64/uint64(len(hands))*2*candidates
		}
	}
	return best
}

// faults judges a worker. The present follower has some slack, so that no actor goes back and forth.
func (s *search) faults(h *hand) (f faults) {
	a, n, present := s.actor, h.node, h == s.present
	rivals := h.siblings.rivalsOf(a)
	f[lowRank] = max(0, s.topRank-s.followed.rank(&h.candidate))
	f[passedOver] = flag(h.slow)
	f[unfit] = flag(n.clashes(s.slots) > 0 || a.works() && !h.fits(a, present) || !present && n.silentAt != 0)
	f[beyondBound] = max(0, rivals.actors+1-s.bound)
	f[farZone] = flag(s.followed.far(&h.candidate))
	if a.hot {
		f[hotSiblings], f[manyHot] = rivals.hot, max(0, h.fleet.hot+flag(!present)-s.even.hot)
	}
	if !present { // That is not worth a copy.
		f[rivalry] = rivals.actors
		if a.works() {
			f[rivalry] = int(h.siblings.cores() / busyCores)
		}
	}
	switch {
	case !present:
		f[crowding] = s.fo.s.crowding(n, int64(rivals.actors)*a.memory)
	case a.works(): // The idle ones leave long before.
		f[crowding] = max(0, s.fo.s.crowding(n, 0)-3)
	default:
		f[crowding] = max(0, s.fo.s.crowding(n, 0)-1)
	}
	if a.works() {
		f[overload] = max(0, s.steps(n.load()+n.part(rivals.cores()))-flag(present))
	} else if !present {
		f[overload] = max(0, s.steps(n.load()))
	}
	return f
}

// steps returns by how many a load is over the limit.
func (d *dealer) steps(load float64) int { return int(math.Ceil((load - d.loadLimit) / loadStep)) }

// burden ranks the workers whose faults are the same. It adds up the load that the worker would have after the owner's death, or
// the share of its disk that is taken, and its copies. Without those, all would choose the emptiest at once.
func (s *search) burden(h *hand) float64 {
	n := h.node
	disk := float64(n.Disk-n.DiskFree+h.fleet.memory+h.fleet.disk) / float64(cmp.Or(n.Disk, math.MaxInt64))
	load := n.load() + n.part(h.siblings.cores()+hotCores*float64(n.hot*flag(s.actor.hot)))
	return max(load, disk) + float64(h.fleet.actors)/float64(2*s.even.actors) + float64(h.siblings.actors)/float64(2*s.bound)
}

// objection returns the weightiest reason for which next takes the place of was, which may be nil.
func (s *search) objection(was, next *hand) string {
	switch {
	case was == nil:
		return "it is gone, draining or sick"
	case was.node == s.actor.at.node:
		return "it runs the actor"
	case s.followed.rank(&was.candidate)&keepsUp == 0:
		return "it is slow"
	}
	has, offers := s.faults(was), s.faults(next)
	for kind, text := range objections {
		if has[kind] > offers[kind] {
			return text
		}
	}
	return ""
}

// load returns the share of a worker's processor time that has of late been used or withheld.
func (n *node) load() float64 { return cmp.Or(n.Load, n.part(n.cpu)) }

// fill returns the share of a worker's memory that its actors would take with so many bytes more.
func (n *node) fill(more int64) float64 { return float64(n.memory+more) / float64(max(n.Memory, 1)) }

// crowding returns by how many whole steps a worker would then be fuller than those of its zone are on average.
func (s *Scheduler) crowding(n *node, more int64) int {
	return max(0, int((n.fill(more)-s.survey().fill[n.Zone])/fillStep))
}

// part returns the share of a worker's processors that so many are.
func (n *node) part(cores float64) float64 { return cores / float64(max(n.CPUs, 1)) }

// fits reports whether a worker has the memory to run an actor with those of its busy siblings that it follows, and the disk for that
// beside all its busy copies. One that is not its present follower needs a quarter more, so that the actor does not go back and forth.
func (h *hand) fits(a *actor, present bool) bool {
	n := h.node
	memory, disk := h.siblings.memory+a.memory+a.cold-n.swapFor(a.cold), h.fleet.memory+h.fleet.disk+a.memory+a.cold+2*a.disk
	if !present {
		memory, disk = memory+memory/4, disk+disk/4
	}
	return n.room() >= memory && !n.lacksDisk(disk)
}
