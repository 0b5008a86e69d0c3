package tracee

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/obstacle"
)

// The freezer makes a fork return so. It is no verdict on the call.
func TestACallThatTheKernelWouldRestartIsWorthAnotherTry(t *testing.T) {
	err := resultOf(restartAlways).Err
	if _, verdict := errors.AsType[unix.Errno](err); verdict || !obstacle.In(err) {
		t.Errorf("got %v", err)
	}
}
