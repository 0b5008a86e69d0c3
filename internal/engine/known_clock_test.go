//go:build known

package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestKnownAFiredTimerOnProcessorTimeGetsANewPhase(t *testing.T) {
	enginetest.RunC(t, "testdata/timer_phase.c")
}
