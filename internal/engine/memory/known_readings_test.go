//go:build known

package memory_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
)

// The frames are in memory that is loaded on demand.
func TestKnownAClockReadingOfAnUnknownFormOnAnotherStackMixesTwoHosts(t *testing.T) {
	memory.WithUnknownVDSO(t)
	a := enginetest.New(t)
	a.Source = &enginetest.Slow{Store: a.Store}
	a.StartC("../testdata/interrupted_vdso.c").Serve()
}
