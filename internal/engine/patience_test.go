package engine_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestASlowFirstCutDoesNotUseUpACheckpoint(t *testing.T) {
	now, longAgo := time.Now(), time.Now().Add(-time.Minute)
	if !engine.WorthAnotherCut(tracee.ErrBusy, longAgo, 1) || !engine.WorthAnotherCut(tracee.ErrBusy, now.Add(time.Hour), 50) {
		t.Error("gave up on a passing obstacle")
	}
	if !engine.WorthAnotherCut(memory.ErrTooMuch, longAgo, 3) {
		t.Error("gave up on an actor that writes fast")
	}
	if !engine.WorthAnotherCut(fileref.ErrSearched, longAgo, 3) || engine.WorthAnotherCut(fileref.ErrSearched, longAgo, 50) {
		t.Error("wrong about an actor that adds watches during a slow search")
	}
	if !engine.WorthAnotherCut(tracee.ErrWoken, longAgo, 4) {
		t.Error("gave up before an attempt that stops every sleeper")
	}
	if engine.WorthAnotherCut(tracee.ErrBusy, longAgo, 2) || engine.WorthAnotherCut(errors.ErrUnsupported, now, 1) || engine.WorthAnotherCut(nil, now, 1) {
		t.Error("went on for no gain")
	}
}
