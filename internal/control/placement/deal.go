package placement

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"
)

// The followers of busy actors are dealt out, so that a worker's death does not send several of them to one successor, so that each
// fits there, and so that no worker is sent much more than the others. A follower that cannot keep up is replaced. See journal/followers-on-s3.md.

const (
	// An actor may share its follower with a sibling until it has been busy for burstTime. A burst is over before another would have caught up.
	burstTime = 30 * time.Second
	// Once it has been dealt a follower, it leaves that for a better one only after steadyTime with a reason to. A change costs a whole copy,
	// and a death before that is there loses tens of seconds. Each death and return gives many actors a reason for a moment.
	steadyTime = 5 * time.Minute
	// A hot sibling, or a worker's own saturation, slows a takeover as much as hotRivals other busy siblings.
	hotRivals = 3
	// One round makes so many searches by hash for actors that are not hot. One for a better follower counts as betterSearch, as it may cost a copy.
	mostSearches, betterSearch = 1 << 17, 32
	// After each replacement of a slow follower the next waits twice as long, from slowRest on, since the owner may be the slow one.
	// The actor forgets them once it has had none for slowMemory.
	slowRest, slowMemory = 15 * time.Second, 10 * time.Minute
)

// noteBusy returns its argument.
func (f *failover) noteBusy(now time.Duration, busy bool) bool {
	if !busy {
		f.settlesAt, f.leavesAt = 0, 0
	} else if f.settlesAt == 0 {
		f.settlesAt = now + burstTime
	}
	return busy
}

// A share counts the actors that one worker is named to follow, and adds up their sizes.
type share struct {
	hot, busy    int
	memory, disk int64
}

type shares map[*node]share

func (s shares) add(n *node, a *actor, by int) {
	count := s[n]
	count.memory, count.disk = count.memory+int64(by)*a.memory, count.disk+int64(by)*(a.disk+a.cold)
	if count.busy += by; a.hot {
		count.hot += by
	}
	s[n] = count
}

// A dealer holds one round's account.
type dealer struct {
	fo      *failovers
	workers []candidate
	near    bool
	// fleet counts all busy actors, and siblings those of the owner whose turn it is.
	fleet, siblings shares
	// hotShare is how many hot actors each worker would follow if they were spread evenly.
	hotShare int
	searches int
	work     *pacer
	changes  []FollowerChange
}

// deal names the followers of the busy actors, and adds to changed the hot ones that have a new one.
func (fo *failovers) deal(busy []*actor, workers []candidate, near bool, changed map[*actor]bool, work *pacer) []FollowerChange {
	d := dealer{fo: fo, workers: workers, near: near, fleet: shares{}, siblings: shares{}, work: work}
	byOwner := map[*node][]*actor{}
	hot := 0
	for a := range work.running(busy) {
		byOwner[a.at.node] = append(byOwner[a.at.node], a)
		if d.fleet.add(fo.s.nodes[a.Follower], a, 1); a.hot {
			hot++
		}
	}
	d.hotShare = (hot-1)/max(len(workers), 1) + 1
	for _, owner := range slices.Clone(fo.s.nodeList) {
		work.pauseIfDue()
		actors := slices.DeleteFunc(byOwner[owner], func(a *actor) bool { return a.at == nil || a.at.node != owner })
		work.done += 2 * len(actors)
		// Of two that have the same follower, the one that has been busy for longer keeps it.
		slices.SortFunc(actors, func(a, b *actor) int {
			return cmp.Or(cmp.Compare(b.failover.settlesAt, a.failover.settlesAt), cmp.Compare(a.ID, b.ID))
		})
		clear(d.siblings)
		for _, a := range actors {
			d.siblings.add(fo.s.nodes[a.Follower], a, 1)
		}
		for _, a := range actors {
			if !a.at.silent && d.name(a) && a.hot { // Its follower may be rebuilding it already.
				changed[a] = true
			}
		}
	}
	return d.changes
}

// name reports whether it has named another follower for an actor.
func (d *dealer) name(a *actor) bool {
	f := d.fo.followed(a, a.at.node)
	f.near = d.near
	was := f.named
	d.count(was, a, -1)
	if w := d.fo.candidate(was); was == nil || !was.mayFollow() || f.rank(&w) != idealRank {
		d.search(a, &f, nil) // That finds the one which has its copy, if any has.
	}
	if f.named != nil {
		d.improve(a, &f, a.failover.dealt && f.named == was)
	}
	d.count(f.named, a, 1)
	a.failover.dealt = a.failover.dealt || d.fo.s.now >= a.failover.settlesAt || was != nil && f.named != was
	if f.named == was {
		return false
	}
	if a.hot && was != nil {
		d.changes = append(d.changes, FollowerChange{a.Spec.Name, was.Name, f.named.Name, d.objection(a, &f, was)})
	}
	a.Follower = f.named.Name
	d.fo.s.save(a)
	return true
}

// improve names a better worker than the named one, if that has any fault. An actor that is attached to it first waits for steadyTime.
func (d *dealer) improve(a *actor, f *followed, attached bool) {
	present, now, leavesAt := f.named, d.fo.s.now, a.failover.leavesAt
	switch excess := d.excess(a, present); {
	case excess(present) == 0:
		leavesAt = 0
	case !attached, leavesAt != 0 && now >= leavesAt:
		d.search(a, f, excess)
		leavesAt = 0
	case leavesAt == 0:
		if d.search(a, f, excess); f.named != present {
			f.named, leavesAt = present, now+steadyTime
		}
	}
	a.failover.leavesAt = leavesAt
}

// objection returns the weightiest reason for which a worker is no longer a hot actor's follower.
func (d *dealer) objection(a *actor, f *followed, was *node) string {
	switch w := d.fo.candidate(was); {
	case !was.mayFollow():
		return "it is gone, draining or sick"
	case was == a.at.node:
		return "it runs the actor"
	case f.rank(&w)&keepsUp == 0:
		return "it is slow"
	case f.rank(&w) != idealRank:
		return "its zone, processor or version suits less"
	case was.clashes(a.slots()) > 0 || !d.fits(a, was, true):
		return "the actor does not fit there"
	case d.siblings[was].hot > 0 || d.fleet[was].hot > d.hotShare:
		return "it follows too many hot actors"
	}
	return "its processors are busy"
}

// search makes the best worker the named one, if there is any and the round has time.
func (d *dealer) search(a *actor, f *followed, excess func(*node) int) {
	if excess != nil {
		d.searches += betterSearch - 1
	}
	if d.searches++; a.hot || d.searches <= mostSearches {
		f.named = cmp.Or(f.choose(d.workers, excess).node, f.named)
		d.work.done += len(d.workers) / 8
	}
}

func (d *dealer) count(n *node, a *actor, by int) {
	d.fleet.add(n, a, by)
	d.siblings.add(n, a, by)
}

// excess returns how badly a worker would suit an actor, which is not counted meanwhile. Each cause outweighs all that follow it.
func (d *dealer) excess(a *actor, present *node) func(*node) int {
	const weight, grades = 1 << 10, 8
	slots, settled := a.slots(), d.fo.s.now >= a.failover.settlesAt
	return func(n *node) int {
		unfit := 0
		if (a.hot || settled || n != present) && (n.clashes(slots) > 0 || !d.fits(a, n, n == present)) { // A failover would pass it over.
			unfit = weight * weight * weight
		}
		var siblings share
		rivals, load := 0, 0
		if settled || n != present {
			if siblings = d.siblings[n]; n.saturated(n == present) {
				rivals = hotRivals
			}
		}
		if n != present { // The load only chooses among new followers, since a change costs a whole copy.
			load = min(int(grades*d.load(n)), grades-1)
		}
		if !a.hot {
			return unfit + (rivals+siblings.busy+(hotRivals-1)*siblings.hot)*grades + load
		}
		beyond := d.fleet[n].hot - d.hotShare
		if n != present { // One that has the actor already keeps one more than its share.
			beyond++
		}
		return unfit + (siblings.hot*weight+max(beyond, 0))*weight + rivals*grades + load
	}
}

// saturated reports whether a worker's own actors have of late left few processors for a takeover. The present follower has more slack.
func (n *node) saturated(present bool) bool {
	limit := 0.7
	if present {
		limit = 0.85
	}
	return n.usualCPU > limit*float64(max(n.CPUs, 1))
}

// load returns the larger of the shares of a worker's processors and disk that are taken, with its busy copies.
func (d *dealer) load(n *node) float64 {
	copies := d.fleet[n]
	return max(n.usualCPU/float64(max(n.CPUs, 1)), float64(n.Disk-n.DiskFree+copies.memory+copies.disk)/float64(cmp.Or(n.Disk, math.MaxInt64)))
}

// fits reports whether a worker has the memory to run an actor with those of its siblings that it follows, and the disk for that
// beside all its busy copies. One that is not its present follower needs a quarter more, so that the actor does not go back and forth.
func (d *dealer) fits(a *actor, n *node, present bool) bool {
	copies := d.fleet[n]
	memory, disk := d.siblings[n].memory+a.memory+a.cold-n.swapFor(a.cold), copies.memory+copies.disk+a.memory+a.cold+2*a.disk
	if !present {
		memory, disk = memory+memory/4, disk+disk/4
	}
	return n.room() >= memory && !n.lacksDisk(disk)
}

// slowFollowers is one actor's account of those that have failed to keep up with it.
type slowFollowers struct {
	// reported is the address of the one that its owner complains of, if any.
	reported string
	// replaced is never changed in place, as [Followers] share it. The last was added at replacedAt.
	replaced   []*node
	replacedAt time.Duration
}

// noteSlow takes the address that an actor's owner reports.
func (fo *failovers) noteSlow(a *actor, address string) {
	if a.hot && address != "" && address != a.failover.slow.reported {
		fo.hotIsSlow = true
	}
	a.failover.slow.reported = address
}

// replaceSlow ranks down the followers that their owners complain of, and returns those owners' actors.
func (fo *failovers) replaceSlow(all iter.Seq[*actor]) map[*actor]bool {
	changed := map[*actor]bool{}
	for a := range all {
		slow := &a.failover.slow
		since := fo.s.now - slow.replacedAt
		if slow.reported == "" && since > slowMemory {
			slow.replaced = nil
		}
		if slow.reported == "" || len(slow.replaced) > 0 && since < min(slowRest<<len(slow.replaced), slowMemory) {
			continue
		}
		n := fo.follower(a, a.at.node)
		if n == nil || n.Address != slow.reported {
			continue
		}
		if slices.Contains(slow.replaced, n) || since >= slowMemory { // Each has had its turn, and the earlier ones may have recovered.
			slow.replaced = nil
		}
		slow.replaced, slow.replacedAt, changed[a] = append(slices.Clip(slow.replaced), n), fo.s.now, true
	}
	return changed
}
