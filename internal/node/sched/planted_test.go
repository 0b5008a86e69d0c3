package sched

import (
	"testing"

	"github.com/stet-run/stet/test/check/plant"
)

// TestPlantedBugsAreCaught compiles the simulation again with each bug, and expects a test to fail.
func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range []struct{ name, file, old, new, caught string }{
		{"debts have no limit", "budget.go", "min(bytes-a.credit, b.lendable(a))", "bytes-a.credit", "NoPatternOfChanges"},
		{"a burst is held against an actor", "plan.go", "!now.Before(a.probe) &&", "false &&", "OneLargeChange"},
		{"large cuts queue after their pause", "plan.go", "r.clear(now, a.size)", "true", "LargeCutsWait"},
		{"a cut waits for far larger ones", "plan.go", "size > short", "true", "AMiddlingCut"},
		{"a filling actor saves up", "actor.go", "o.Grown > small+o.Stored/16", "false", "AnActorThatFills"},
		{"a first cut is taken for a small one", "plan.go", "grown > small && !a.asked", "false", "ABurstOfStarts"},
		{"moves are charged", "plan.go", "a.first || a.hurried", "a.first", "AMoveOvertakes"},
		{"compaction is free", "plan.go", "p.compaction.credit -= float64(stored)", "", "CompactionIsOneAtATime"},
		{"the window never shrinks", "window.go", "w.size+change*weight", "w.size+max(change, 0)*weight", "ANarrowLink"},
	} {
		plant.Expect(t, bug.name, plant.Edit{File: "internal/node/sched/" + bug.file, Old: bug.old, New: bug.new}, bug.caught, "--- FAIL: Test"+bug.caught)
	}
}
