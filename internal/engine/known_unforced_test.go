//go:build known

package engine_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestKnownAnUndumpableTracedProcessIsRefusedWhereOnlyTracersForceAnAccess(t *testing.T) {
	enginetest.Unforced(t)
	needKernel(t)
	enginetest.RunC(t, "testdata/traced.c", "user")
}
