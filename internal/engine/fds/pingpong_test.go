package fds_test

import (
	"flag"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

var pingPongRestores = flag.Int("pingpong", 3, "restores of the terminals' ping-pong, with ten cuts before each")

func TestBusyTerminalsLoseNoByteAndNoWakeUp(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/pingpong.c")
	advance := func() { out.ExpectCount("lap\n", strings.Count(out.String(), "lap\n")+2) }
	advance()
	for range *pingPongRestores {
		for range 5 {
			a.Cut()
			a.Cut()
			advance() // A further cut could make up for a lost wake-up.
		}
		a.Failover()
		advance()
	}
}
