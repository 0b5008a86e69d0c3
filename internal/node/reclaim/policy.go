// Package reclaim sends the cold pages of waiting actors to the host's swap, and keeps a host that is short of memory from killing.
//
// A [Policy] decides for one actor, without I/O. A [Reclaimer] samples the host and its actors, and carries that out.
// The kernel chooses the pages. See journal/reclaim.md.
package reclaim

import (
	"time"

	"github.com/stet-run/stet/internal/host/cgroup"
)

const (
	// An actor waits once it has used under one part in busyShare of a processor for calm, and has been cut since.
	busyShare, calm = 8, 6 * time.Second
	// It may take faultRate faults a second on average, about a hundredth of its time, and save up mostCredit of them.
	faultRate, mostCredit = 150, 3000
	// It keeps usualShare of its size at first. That is multiplied by growth when it runs out of credit, at most once in each burst.
	usualShare, growth, burst = 1.0 / 4, 1.5, 10 * time.Second
	// The share shrinks whenever its patience has passed without that. It goes below usualShare, to leastShare, only under fewFaults a second.
	shrinkage, leastShare, fewFaults = 0.75, 1.0 / 16, 20
	// Each growth doubles the patience, to at least shortPatience, and each shrinkage halves it.
	leastPatience, shortPatience, mostPatience = 15 * time.Second, 2 * time.Minute, 16 * time.Minute
	// Each step takes one part in stepShare of what it has beyond that, and at least leastStep. It keeps leastKept in any case.
	stepShare, leastStep, leastKept = 3, 4 << 20, 16 << 20
	// Each pause reads an actor's shared memory, so one with more than mostShared is left alone.
	mostShared = 32 << 20
	// growthRate is the bytes a second from which an actor adds to a shortage.
	growthRate = 16 << 20
)

// A Pressure says how short of memory a host is.
type Pressure int

const (
	// Ample spares the pages that an actor comes back for.
	Ample Pressure = iota
	// Short takes those too, from the actors that wait.
	Short
	// Critical also slows the actors that grow, and takes theirs.
	Critical
)

// A Host is what all actors' policies know of their machine.
type Host struct {
	Pressure Pressure
	// Swaps says that actors may use its swap, and SwapRoom how many more bytes they may be made to.
	Swaps    bool
	SwapRoom int64
}

// A Sample is one look at an actor.
type Sample struct {
	cgroup.Resident
	At  time.Time
	CPU time.Duration
	// CutAt is the instant of its last cut.
	CutAt time.Time
}

// inMemory returns the bytes that only swap can take from it.
func (s Sample) inMemory() int64 { return s.Private + s.Shared - s.Swapped }

// An Order is what to do to an actor until its next sample.
type Order struct {
	// Reclaim is the bytes to take from it.
	Reclaim int64
	// Brake slows it, and Spare has the kernel weigh its commands by their size if it must kill.
	Brake, Spare bool
}

// A Policy follows one actor. The zero value has seen no sample.
type Policy struct {
	last   Sample
	busyAt time.Time
	// credit is in faults, and faults counts those since its share last changed, at changedAt.
	credit, faults, share float64
	changedAt, grownAt    time.Time
	patience              time.Duration
	braked                bool
}

// Step takes the next sample.
func (p *Policy) Step(host Host, s Sample) (o Order) {
	if p.last.At.IsZero() {
		*p = Policy{last: s, busyAt: s.At, credit: mostCredit, share: usualShare, changedAt: s.At, patience: leastPatience}
	}
	elapsed := s.At.Sub(p.last.At)
	if s.CPU-p.last.CPU > elapsed/busyShare {
		p.busyAt = s.At
	}
	p.learn(s, elapsed)
	grows := float64(s.inMemory()-p.last.inMemory()) > growthRate*elapsed.Seconds()
	p.last, p.braked = s, host.Swaps && host.Pressure == Critical && (p.braked || grows)

	size := s.Private + s.Shared
	// An actor near its own limit is likelier to meet that, where its commands should go first.
	o.Brake, o.Spare = p.braked, host.Pressure > Ample && (s.Limit == 0 || size < s.Limit-s.Limit/8)
	if !host.Swaps {
		return o
	}
	waits := s.At.Sub(p.busyAt) >= calm && s.CutAt.After(p.busyAt) && s.Shared <= mostShared
	share := 1.0
	if p.braked || host.Pressure > Ample && p.busyAt.Before(s.At) && !grows {
		share = leastShare
	} else if waits && s.At.Sub(p.grownAt) >= burst {
		share = p.share
	}
	if surplus := min(s.inMemory()-max(int64(share*float64(size)), leastKept), host.SwapRoom); surplus >= leastStep {
		o.Reclaim = max(surplus/stepShare, leastStep)
	}
	if share < 1 && s.Lingering >= leastStep {
		o.Reclaim += s.Lingering
	}
	return o
}

// learn books the faults since the last sample, and adapts the share. Those of an actor with nothing in swap were for files.
func (p *Policy) learn(s Sample, elapsed time.Duration) {
	var faults float64
	if p.last.Swapped > 0 {
		faults = float64(s.MajorFaults - p.last.MajorFaults)
	}
	credit, since := p.credit+faultRate*elapsed.Seconds()-faults, s.At.Sub(p.changedAt)
	p.credit, p.faults = min(max(credit, 0), mostCredit), p.faults+faults
	switch {
	case s.At.Sub(p.grownAt) < burst:
		p.credit = mostCredit
		return
	case credit < 0:
		p.share, p.patience = min(max(p.share*growth, usualShare), 1), min(max(2*p.patience, shortPatience), mostPatience)
		p.grownAt = s.At
	case since >= p.patience:
		least := min(p.share, usualShare)
		if p.faults < fewFaults*since.Seconds() && p.last.Swapped > 0 {
			least = leastShare
		}
		p.share, p.patience = max(p.share*shrinkage, least), max(p.patience/2, leastPatience)
	default:
		return
	}
	p.changedAt, p.faults = s.At, 0
}
