//go:build known

package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestKnownOneMremapOverTwoMappingsFails(t *testing.T) {
	enginetest.RunC(t, "testdata/neighbour.c", "joined")
}

func TestKnownNodeRepeatsUUIDsAfterAFailover(t *testing.T) {
	if lost, again := drawAroundAFailover(t); again[0] == lost[0] {
		t.Errorf("%s was drawn twice", lost[0])
	}
}

// Pages in swap are read like these, which takes minutes where there are gigabytes.
func TestKnownARestartedWorkersFirstCutReadsAllMemory(t *testing.T) {
	a := enginetest.New(t)
	a.Start("python3", "-uc", `import os; held = os.urandom(32 << 20); print("ready"); input()`).Expect("ready\n")
	a.Cut()
	a.Detach()
	a.Attach()
	if a.Cut(); a.Written > 8<<20 {
		t.Errorf("it has read %d bytes of an actor that has changed nothing", a.Written)
	}
}
