package obstacle

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/base/pidns"
)

func TestJoinedObstaclesKeepTheirOwnThreads(t *testing.T) {
	err := errors.Join(errors.ErrUnsupported, fmt.Errorf("socket: %w", Backlog.By(7)), fmt.Errorf("stop: %w", SlowStop.By(8, 9)))
	for kind, want := range map[Kind][]pidns.HostPID{Backlog: {7}, SlowStop: {8, 9}, InVDSO: nil} {
		if got := Threads(err, kind); !slices.Equal(got, want) || In(err, kind) != (want != nil) {
			t.Errorf("kind %d has %v, and is there: %v", int(kind), got, In(err, kind))
		}
	}
	if !In(err) || !In(err, Woken, Backlog) || In(err, Busy) || In(errors.ErrUnsupported) || In(nil) {
		t.Error("wrong about which errors have obstacles")
	}
}
