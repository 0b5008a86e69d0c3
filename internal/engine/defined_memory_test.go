package engine_test

import (
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// These hold memory to what the manual says that a program can notice.

func TestDevShmKeepsOnlyTheBytesWithinAFile(t *testing.T) {
	t.Parallel()
	enginetest.RunC(t, "testdata/shm_tail.c")
}

func TestOneMremapOverTwoMappingsFailsAndLosesNothing(t *testing.T) {
	t.Parallel()
	enginetest.RunC(t, "testdata/neighbour.c")
	enginetest.RunC(t, "testdata/several_mappings.c")
}

// Node draws many UUIDs from OpenSSL at once and keeps them, unless it is told not to.
func TestOnlyNumbersThatWereDrawnAheadRepeatAfterAFailover(t *testing.T) {
	t.Parallel()
	if lost, again := drawAroundAFailover(t); again[0] != lost[0] || again[1] == lost[1] {
		t.Errorf("it drew %s, and then %s", lost, again)
	}
}

// drawAroundAFailover returns two pairs of UUIDs. The first of each is from Node's cache.
func drawAroundAFailover(t *testing.T) (lost, again []string) {
	a := enginetest.New(t)
	out := a.Start("node", "-e", `const {randomUUID} = require("crypto")
		process.stdin.on("data", () => console.log(randomUUID(), randomUUID({disableEntropyCache: true})))`)
	draw := func(n int) []string {
		out.Send("\n")
		out.ExpectCount("\n", n)
		return strings.Fields(out.String())[2*(n-1):]
	}
	draw(1)
	a.Cut()
	lost = draw(2)
	a.Failover()
	return lost, draw(2)
}
