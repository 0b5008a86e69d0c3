//go:build known

package fds_test

import (
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

const knownFiles = "testdata/known.c"

func TestKnownChangeTimeAtADeletedName(t *testing.T) { enginetest.RunC(t, knownFiles, "change_time") }

func TestKnownNumberOfALinkToAHostFile(t *testing.T) {
	enginetest.RunC(t, knownFiles, "link_number")
}

func TestKnownAHalfReadFileOfProcGoesOnInAnotherText(t *testing.T) {
	enginetest.RunC(t, knownFiles, "half_read")
}

func TestKnownARestoreChangesThreeSmallStates(t *testing.T) {
	for _, name := range []string{"early_close"} {
		t.Run(name, func(t *testing.T) { enginetest.RunC(t, knownFiles, name) })
	}
}
