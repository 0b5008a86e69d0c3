//go:build known

package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// The shell has looked at its processor only at its start, and then runs nothing but its own commands.
func TestKnownAnActorThatHasRunOnARicherProcessorCannotGoBack(t *testing.T) {
	a := enginetest.New(t)
	out := a.Start("sh", "-c", `echo ready; while read -r word; do echo "$word"; done`)
	out.Expect("ready")
	a.Hold()
	comeFromPoorerCPU(a)
	out.Send("visited\n")
	out.Expect("visited")
	if missing := a.Cut().Needs.Missing(poorerCPU()); len(missing) > 0 {
		t.Errorf("its first processor lacks %q", missing)
	}
}

// The program has asked a processor without AVX-512 for the size of its registers. This one must have that.
func TestKnownAProgramsOwnRoomForRegistersOverflowsOnARicherProcessor(t *testing.T) {
	a := enginetest.New(t)
	out := a.StartC("testdata/known.c", "own_xsave")
	out.Expect("ready\n")
	a.Hold()
	comeFromPoorerCPU(a)
	out.Send("\n")
	out.Succeed()
}
