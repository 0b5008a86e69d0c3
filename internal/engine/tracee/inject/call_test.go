package inject

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// The freezer makes a fork return so. It is no verdict on the call.
func TestACallThatTheKernelWouldRestartIsWorthAnotherTry(t *testing.T) {
	err := ResultIn(amd64.RestartAlways).Err
	if _, verdict := errors.AsType[unix.Errno](err); verdict || !obstacle.In(err) {
		t.Errorf("got %v", err)
	}
}
