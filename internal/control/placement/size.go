package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// refusalMemory is for how long a new actor's refusal asks for a larger fleet.
	refusalMemory = time.Minute
	// busiest is the share of its processors that a fleet of the right size uses at most.
	busiest = 0.7
	// leastWorkers is the smallest fleet in which an actor can fail over.
	leastWorkers = 2
)

// A supply is what some workers would have for actors if they were empty, or what actors need.
type supply struct{ workers, memory, reserve, cpu float64 }

func (s *Scheduler) supplyOf(n *node) supply {
	return supply{1, float64(n.memory + n.incomingMemory + n.room()), float64(n.Memory * s.reserve / 100), float64(n.CPUs)}
}

func (a supply) plus(b supply, times float64) supply {
	return supply{a.workers + times*b.workers, a.memory + times*b.memory, a.reserve + times*b.reserve, a.cpu + times*b.cpu}
}

// workersFor returns how many workers like these the demand takes. They keep their reserve, and outlive the loss of one.
func (a supply) workersFor(demand supply) int {
	if a.memory <= a.reserve {
		return leastWorkers
	}
	return int(math.Ceil(max(leastWorkers,
		a.workers*demand.memory/(a.memory-a.reserve), a.workers*demand.memory/a.memory+1, a.workers*demand.cpu/max(busiest*a.cpu, 1))))
}

// market returns the workers that take actors and what they have, and what all actors need. That includes those on workers that are leaving.
func (s *Scheduler) market() (serving []*node, have, demand supply) {
	demand.memory = float64(s.pending())
	for _, n := range s.nodeList {
		if s.answers(n.current) {
			demand.memory, demand.cpu = demand.memory+float64(n.memory), demand.cpu+n.cpu
			if !n.draining() && n.Fault == "" {
				serving, have = append(serving, n), have.plus(s.supplyOf(n), 1)
			}
		}
	}
	return serving, have, demand
}

func (s *Scheduler) refusedOfLate() bool { return s.now < s.refusedUntil }

// Wanted returns how many workers the fleet should have. It visits every worker.
func (s *Scheduler) Wanted(now time.Duration) int {
	s.now = now
	serving, have, demand := s.market()
	if s.refusedOfLate() { // Nothing tells how many more would have started.
		return max(have.workersFor(demand), len(serving)+1+len(serving)/20)
	}
	return have.workersFor(demand)
}

// Spare returns the workers without which the others would still be as many as are wanted: the emptiest, from the largest zones first.
func (s *Scheduler) Spare(now time.Duration) (names []string) {
	s.now = now
	serving, have, demand := s.market()
	slices.SortFunc(serving, func(a, b *node) int { return cmp.Or(cmp.Compare(a.memory, b.memory), cmp.Compare(a.Name, b.Name)) })
	// A worker's turn is the number of fuller ones in its zone.
	turns, zones := map[*node]int{}, map[string]int{}
	for _, n := range slices.Backward(serving) {
		turns[n] = zones[n.Zone]
		zones[n.Zone]++
	}
	slices.SortStableFunc(serving, func(a, b *node) int { return turns[b] - turns[a] })
	for _, n := range serving {
		left := have.plus(s.supplyOf(n), -1)
		if !s.refusedOfLate() && left.memory > left.reserve && left.workersFor(demand) <= int(left.workers) {
			have, names = left, append(names, n.Name)
		}
	}
	return names
}
