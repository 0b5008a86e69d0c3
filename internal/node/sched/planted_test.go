package sched

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stet-run/stet/test/check/plant"
)

// TestPlantedBugsAreCaught compiles the simulation again with each bug, and expects a test to fail.
func TestPlantedBugsAreCaught(t *testing.T) {
	for _, bug := range []struct{ name, file, old, new, caught string }{
		{"debts have no limit", "budget.go", "min(bytes-a.credit, b.rate*mostOwed.Seconds()-a.owed)", "bytes-a.credit", "NoPatternOfChanges"},
		{"a burst is held against an actor", "plan.go", "!now.Before(a.probe) &&", "false &&", "OneLargeChange"},
		{"large cuts queue after their pause", "plan.go", "r.backlog <= 2*uint64(r.link.Window)", "true", "LargeCutsWait"},
		{"moves are charged", "plan.go", "a.first || a.hurried", "a.first", "AMoveOvertakes"},
		{"compaction is free", "plan.go", "p.compaction.credit -= float64(stored)", "", "CompactionIsOneAtATime"},
		{"the window never shrinks", "window.go", "w.size+change*weight", "w.size+max(change, 0)*weight", "ANarrowLink"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			edit := plant.Edit{File: "internal/node/sched/" + bug.file, Old: bug.old, New: bug.new}
			overlay, err := plant.Overlay(t.Context(), t.TempDir(), plant.Bug{Name: bug.name, Edits: []plant.Edit{edit}})
			if err != nil {
				t.Fatal(err)
			}
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", bug.caught, ".").CombinedOutput()
			if !strings.Contains(string(out), "--- FAIL: Test"+bug.caught) {
				t.Fatalf("no test fails:\n%.2000s", out)
			}
		})
	}
}
