package share

import (
	"cmp"
	"slices"
)

const (
	// leastUse is what even an idle actor counts for, in processors, so that idle ones are spread too.
	leastUse = 0.01
	// leastGain is how much less of others' use, in processors, makes a change of processors worth it.
	leastGain = 0.25
)

// A claim is the processors that one actor runs on, and how much of them it uses.
type claim struct {
	count int
	cpus  []int // in order; nil until it is placed
	use   float64
}

// balance places the new claims on the least used of the host's processors, and moves busy ones apart.
func balance(host []int, claims []*claim) {
	load := map[int]float64{}
	add := func(c *claim, sign float64) {
		for _, cpu := range c.cpus {
			load[cpu] += sign * max(c.use, leastUse) / float64(c.count)
		}
	}
	sum := func(cpus []int) (total float64) {
		for _, cpu := range cpus {
			total += load[cpu]
		}
		return total
	}
	for _, c := range claims {
		add(c, 1)
	}
	for _, c := range claims {
		if c.cpus != nil && c.use < leastGain {
			continue
		}
		add(c, -1)
		best := slices.SortedStableFunc(slices.Values(host), func(a, b int) int { return cmp.Compare(load[a], load[b]) })[:c.count]
		if slices.Sort(best); c.cpus == nil || sum(c.cpus)-sum(best) >= leastGain {
			c.cpus = best
		}
		add(c, 1)
	}
}
