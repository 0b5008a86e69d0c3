package memory

import (
	"errors"
	"testing"
)

// Inspected returns why this host's mappings are listed from smaps, if they are.
func Inspected() error {
	_, err := hostInspector()
	return err
}

// WithoutInspector has a test that is not parallel run as on a kernel without BTF.
func WithoutInspector(t *testing.T) {
	old := hostInspector
	hostInspector = func() (*inspector, error) { return nil, errors.ErrUnsupported }
	t.Cleanup(func() { hostInspector = old })
}
