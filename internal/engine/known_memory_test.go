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
