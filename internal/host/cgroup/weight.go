package cgroup

import (
	"path/filepath"
	"strconv"
)

// Processor weights, in percent of an ordinary session's. The caller's own Leaf gets what
// package priority gives its session.
const ordinaryWeight, leafWeight, boostedWeight = 100, 2800, 10000

// Boost gives the group the first call on processors until release. A stopped actor's threads
// need them for moments, to take their stop and to answer. Calls must not overlap.
// It does nothing to a group that has no processor controller.
func (g *Group) Boost() (release func()) {
	g.paths.weigh(boostedWeight)
	g.shift(&g.quota.boosted, true)
	return func() {
		g.shift(&g.quota.boosted, false)
		g.paths.weigh(ordinaryWeight)
	}
}

// Throttle lets the group run for a hundredth of one processor until release. Unlike freezing,
// that leaves alone the switch that fences it. Calls must not overlap.
// It does nothing to a group that has no processor controller.
func (g *Group) Throttle() (release func()) {
	g.shift(&g.quota.throttled, true)
	return func() { g.shift(&g.quota.throttled, false) }
}

// Brake is like Throttle, but lasts until it is turned off, and gives way to each Boost.
func (g *Group) Brake(on bool) { g.shift(&g.quota.braked, on) }

// weigh only changes who waits, so a refusal is no error.
func (p Paths) weigh(percent int) {
	switch p.CPU {
	case "":
	case p.Unified:
		_ = write(p.CPU, "cpu.weight", strconv.Itoa(percent))
	default:
		_ = write(p.CPU, "cpu.shares", strconv.Itoa(percent*1024/100))
	}
}

// delegateCPU enables the processor controller if it is in the unified hierarchy.
// It follows delegate, which has vacated the parent.
func (p Paths) delegateCPU() {
	parent := filepath.Dir(p.Unified)
	if p.CPU == p.Unified && write(parent, "cgroup.subtree_control", "+cpu") == nil {
		leaf := filepath.Join(parent, Leaf)
		Paths{Unified: leaf, CPU: leaf}.weigh(leafWeight)
	}
}
