package leader

import (
	"math"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/placement"
)

func TestTheLongestLifetimeIsNotDueAtOnce(t *testing.T) {
	l := lifetimes{start: time.Now().Add(-time.Hour)}
	l.note(placement.Record{ID: "a", Phase: placement.Running, Spec: spec.Actor{Expires: time.Now().Add(math.MaxInt64)}})
	if due := l.due.Next(); due < 2*time.Hour {
		t.Errorf("it is due at %v", due)
	}
}
