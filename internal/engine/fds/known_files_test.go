//go:build known

package fds_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

const knownFiles = "testdata/known.c"

func TestKnownAHalfReadFileOfProcGoesOnInAnotherText(t *testing.T) {
	enginetest.RunC(t, knownFiles, "half_read")
}
