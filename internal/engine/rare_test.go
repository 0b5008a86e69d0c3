package engine_test

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestRareStatesAreSaved(t *testing.T) {
	needKernel(t)
	runStories(t, "testdata/rare.c", "self_connected", "self_connected_full", "long_path")
}

func TestNoRareStateIsSavedWhileANodeCouldNotRestoreIt(t *testing.T) {
	t.Parallel()
	needKernel(t)
	for _, story := range []string{"self_connected", "long_path"} {
		a := enginetest.New(t)
		a.Version = version.RareStates - 1
		a.Move()
		a.StartC("testdata/rare.c", story).Expect("<<checkpoint>>")
		_, err := a.TryCut(engine.CutOptions{}, false)
		if _, refused := errors.AsType[*tracee.UnsupportedError](err); !refused {
			t.Errorf("%s: the cut gave %v", story, err)
		}
	}
}
