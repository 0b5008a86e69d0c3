//go:build known

package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// The function's first instruction has no room for a jump, and no thread is on the stack that leads back into it.
func TestKnownAHandlerOnAnotherStackReturnsIntoAJump(t *testing.T) {
	a := enginetest.New(t)
	a.Install("/app/program", enginetest.CompileC(t, "testdata/interrupted_clock.c", "-static", "testdata/short_start.c"))
	a.Start("/app/program", "switched").Serve()
}

func TestKnownAFiredTimerOnProcessorTimeGetsANewPhase(t *testing.T) {
	enginetest.RunC(t, "testdata/timer_phase.c")
}
