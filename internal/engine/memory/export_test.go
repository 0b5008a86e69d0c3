package memory

import (
	"errors"
	"testing"
)

// WithoutInspector has a test that is not parallel run as on a kernel without BTF.
func WithoutInspector(t *testing.T) {
	old := hostInspector
	hostInspector = func() (*inspector, error) { return nil, errors.ErrUnsupported }
	t.Cleanup(func() { hostInspector = old })
}
