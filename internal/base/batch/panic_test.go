package batch

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/base/panics"
)

func TestAPanicFailsOnlyItsBatch(t *testing.T) {
	var s Shared[int]
	if _, err := s.Join(func() (int, error) { panic("fault") }).Wait(t.Context()); !errors.Is(err, panics.ErrCaught) {
		t.Errorf("the panic gave %v", err)
	}
	if got, err := s.Join(func() (int, error) { return 1, nil }).Wait(t.Context()); got != 1 || err != nil {
		t.Errorf("the next batch gave %d, %v", got, err)
	}
}
