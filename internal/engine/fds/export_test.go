package fds

import (
	"errors"
	"testing"
)

// HideKernel makes the host seem to have no BTF, as far as locks and tables go, until the test ends.
func HideKernel(t *testing.T) {
	old, oldView := lockOffsets, directView
	directView = func() (*kernelView, error) { return nil, errors.ErrUnsupported }
	lockOffsets = func() (lockFields, error) { return lockFields{}, errors.ErrUnsupported }
	t.Cleanup(func() { lockOffsets, directView = old, oldView })
}

// ReadsDirectly returns why cuts on this host read /proc, if they do.
func ReadsDirectly() error {
	_, err := directView()
	return err
}
