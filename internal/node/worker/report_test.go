package worker

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/node/actor"
)

func TestHeat(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		before     usage
		now        actor.Status
		hot, known bool
	}{
		"a full first checkpoint": {usage{}, actor.Status{Checkpoints: 1, ChangedBytes: 1000 * mib}, false, false},
		"no new checkpoint":       {usage{checkpoints: 2, changed: 900 * mib}, actor.Status{Checkpoints: 2, ChangedBytes: 900 * mib}, false, false},
		"typical":                 {usage{checkpoints: 1, changed: 1000 * mib}, actor.Status{Checkpoints: 2, ChangedBytes: 1025 * mib}, false, true},
		"hot":                     {usage{checkpoints: 1, changed: 1000 * mib}, actor.Status{Checkpoints: 2, ChangedBytes: 1200 * mib}, true, true},
	} {
		if hot, known := c.before.heat(c.now, 5*time.Second); hot != c.hot || known != c.known {
			t.Errorf("%s: hot %v, known %v", name, hot, known)
		}
	}
}
