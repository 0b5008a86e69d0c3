package tracee

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

// The freezer makes a fork return so. It is no verdict on the call.
func TestACallThatTheKernelWouldRestartIsWorthAnotherTry(t *testing.T) {
	err := resultOf(restartAlways).Err
	if _, verdict := errors.AsType[unix.Errno](err); verdict || !errors.Is(err, ErrBusy) {
		t.Errorf("got %v", err)
	}
}
