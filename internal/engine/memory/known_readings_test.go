//go:build known

package memory_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
)

func TestKnownAClockReadingOfAnUnknownFormOnAnotherStackMixesTwoHosts(t *testing.T) {
	memory.WithUnknownVDSO(t)
	enginetest.RunC(t, "../testdata/interrupted_vdso.c")
}
