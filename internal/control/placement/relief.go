package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A worker under strain has actors moved off it live, one at a time, to workers that will be under none with them.
// See journal/rebalancing.md.

type strain int

const (
	unstrained strain = iota
	shortOfMemory
	notSaving
	tooHot
	overloaded
)

const (
	// A worker is short of memory with less than scant percent free, until it has ample again.
	scant, ample = 4, 7
	// mostHot is how many hot actors a worker may keep, however few the others have. They share its bandwidth.
	mostHot = 4
	// reliefGap lets a worker's figures show the last move, and reliefRest spaces the searches that find nothing.
	reliefGap, reliefRest = 2 * time.Second, 10 * time.Second
	// settleTime is for how long an actor is then left alone.
	settleTime = 10 * time.Minute
)

var strains = [...]struct {
	// after is for how long it must have lasted. A build makes an actor hot for a while, a failover makes cuts late, and workers find a slow store one after another.
	after time.Duration
	text  string
}{
	shortOfMemory: {reliefGap, "it is short of memory"},
	notSaving:     {patience, "its actors go unsaved"},
	tooHot:        {time.Minute, ""},
	overloaded:    {reliefRest, "it has too much to do to keep its actors' cuts young"},
}

func (n *node) freeAfter(memory, percent int64) int64 {
	return n.MemoryFree - memory - n.Memory*percent/100
}

// judgeStrain returns the gravest. A few actors that go unsaved may have themselves to blame.
func (s *Scheduler) judgeStrain(n *node) strain {
	switch {
	case n.freeAfter(0, scant) < 0, n.strain == shortOfMemory && n.freeAfter(0, ample) < 0:
		return shortOfMemory
	case n.unsaved > 0 && (n.strain == notSaving || 4*n.unsaved >= len(n.current.running)):
		return notSaving
	case n.hot > mostHot:
		return tooHot
	case n.late > 0 && s.overfull(n):
		return overloaded
	}
	return unstrained
}

// overfull reports whether a worker is saturated, or runs far more than its neighbours. It then lacks memory for its actors' files and its copies.
func (s *Scheduler) overfull(n *node) bool { return n.load() > Saturation || s.crowding(n, 0) > 1 }

// gap is the time between two moves. The load is an average, and shows a move late.
func (st strain) gap() time.Duration {
	if st == overloaded {
		return reliefRest
	}
	return reliefGap
}

// relieve follows a renewal.
func (s *Scheduler) relieve(n *node) {
	if now := s.judgeStrain(n); now != n.strain {
		n.strain, n.reliefAt = now, s.now+strains[now].after
	}
	if n.strain == notSaving {
		if !s.storeWorks() {
			n.reliefAt = s.now + strains[notSaving].after
		} else if s.now >= n.reliefAt {
			n.slowUntil = s.now + doubt
		}
	}
	if n.outgoing > 0 {
		n.reliefAt = max(n.reliefAt, s.now+n.strain.gap())
	}
	if n.strain == unstrained || s.now < n.reliefAt || n.sheds() || n.StoreAway || !s.Warm() || !s.answers(n.current) {
		return
	}
	if s.survey().room < s.pending() || n.strain >= tooHot && s.Storm() { // Actors that run nowhere come first.
		return
	}
	n.reliefAt = s.now + n.strain.gap()
	if a, to := s.findRelief(n); a == nil {
		n.reliefAt = s.now + reliefRest
	} else if s.admit(&s.relieved, n, func(o *node) bool { return o.outgoing == 0 }) {
		a.settlesUntil = s.now + settleTime
		s.handOver(a, to)
		s.touch(a)
	}
}

// findRelief returns an actor that should leave a worker and where it should go, or nil.
func (s *Scheduler) findRelief(n *node) (*actor, *node) {
	largest := int64(math.MaxInt64)
	for _, a := range s.movable(n) {
		need := a.need()
		if need.memory > largest {
			continue
		}
		relieves := func(to *node) bool {
			// An actor cannot come back from a richer processor, so only its safety takes it to another kind.
			return to.freeAfter(to.incomingMemory+to.memoryFor(need), ample) >= 0 && to.unsaved == 0 && !to.busy() && !to.Next && !to.cleared && s.now >= to.slowUntil &&
				(n.strain != tooHot || to.hot+to.incomingHot+1 < n.hot) &&
				(n.strain != overloaded || to.hasTimeForAnother() && s.crowding(to, to.incomingMemory+need.memory) == 0) &&
				(n.strain < tooHot || to.Processor == n.Processor) && to.clashes(need.slots) == 0
		}
		if to := s.cheapest(need, relieves); to != nil {
			if to.Processor != n.Processor {
				to = cmp.Or(s.cheapest(need, func(to *node) bool { return to.Processor == n.Processor && relieves(to) }), to)
			}
			return a, to
		}
		largest = need.memory / 2
	}
	return nil, nil
}

// hasTimeForAnother reports whether a worker would keep its cuts young with one more busy actor.
// Its load may not yet show the last that it was given, so its actors are counted too.
func (n *node) hasTimeForAnother() bool {
	own := share{busy: n.working + n.incoming, hot: n.hot + n.incomingHot}
	return n.late == 0 && max(n.load(), n.part(own.cores()))+n.part(busyCores) <= Saturation-loadStep
}

// movable returns the actors whose leaving would help a worker, best first: the smallest that suffices, or else the largest.
// A hot actor's move is much work for a worker that has too much, so it leaves only from among too many.
func (s *Scheduler) movable(n *node) []*actor {
	all := slices.DeleteFunc(n.current.running.sorted(), func(a *actor) bool {
		return a.command != nil || a.request != nil || s.wantsRest(a) || s.now < a.settlesUntil || n.strain == notSaving && !a.unsaved ||
			n.strain == tooHot && !a.hot || n.strain == overloaded && (a.hot || !a.busy)
	})
	var lack int64
	if n.strain == shortOfMemory {
		lack = -n.freeAfter(0, ample)
	}
	slices.SortStableFunc(all, func(a, b *actor) int {
		return cmp.Or(cmp.Compare(min(b.memory, lack), min(a.memory, lack)), cmp.Compare(a.memory, b.memory))
	})
	return all
}
