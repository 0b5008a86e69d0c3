//go:build known

package engine_test

import (
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestKnownDevShmLosesBytesPastTheEnd(t *testing.T) {
	enginetest.RunC(t, "testdata/shm_tail.c")
}

func TestKnownANewMappingIsNotJoinedToItsNeighbour(t *testing.T) {
	enginetest.RunC(t, "testdata/neighbour.c")
}

func TestKnownOneMremapCannotMoveSeveralMappings(t *testing.T) {
	enginetest.RunC(t, "testdata/several_mappings.c")
}

// Node draws many of them from OpenSSL at once, and keeps them.
func TestKnownNodeRepeatsUUIDsAfterAFailover(t *testing.T) {
	a := enginetest.New(t)
	out := a.Start("node", "-e", `process.stdin.on("data", () => console.log(require("crypto").randomUUID()))`)
	draw := func(n int) string {
		out.Send("\n")
		out.ExpectCount("\n", n)
		return strings.Fields(out.String())[n-1]
	}
	draw(1)
	a.Cut()
	lost := draw(2)
	if a.Failover(); draw(2) == lost {
		t.Errorf("%s was drawn twice", lost)
	}
}
