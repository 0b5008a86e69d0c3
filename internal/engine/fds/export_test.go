package fds

import (
	"errors"
	"testing"
)

// HideKernel makes the host seem to have no BTF, as far as locks go, until the test ends.
func HideKernel(t *testing.T) {
	old := lockOffsets
	lockOffsets = func() (lockFields, error) { return lockFields{}, errors.ErrUnsupported }
	t.Cleanup(func() { lockOffsets = old })
}
