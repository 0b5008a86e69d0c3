package fds

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/engine/kernel"
)

// HideKernel makes the host seem to lack structures that the reading of locks and tables needs, until the test ends.
func HideKernel(t *testing.T) {
	old, oldView := lockOffsets, directView
	view, err := loadView(func(name string, m members) (*kernel.Kind, error) {
		if name != "file" {
			return nil, errors.ErrUnsupported
		}
		return kernel.NewKind(name, m)
	})
	directView = func() (*kernelView, error) { return view, err }
	lockOffsets = func() (lockFields, error) { return lockFields{}, errors.ErrUnsupported }
	t.Cleanup(func() { lockOffsets, directView = old, oldView })
}

// ReadsDirectly returns why cuts on this host read /proc, if they do.
func ReadsDirectly() error {
	_, err := directView()
	return err
}
