package leader

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/placement"
)

func TestASilentStoreHoldsTheVersionUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		term := &Term{ctx: t.Context(), start: time.Now(), sched: placement.New(0, placement.Config{})}
		term.config.LowestInStore = func(context.Context) (version.Version, bool) {
			return version.Current, time.Since(term.start) > 90*time.Minute
		}
		ms := newMembers(term, []index.Member{{Name: "c1"}})
		go ms.awaitStoreNodes()
		for _, want := range []version.Version{version.Oldest, version.Current} {
			time.Sleep(time.Hour)
			term.look(func(now time.Duration) {
				if ms.lowestInStore != want {
					t.Errorf("after %v the store counts as of version %d, want %d", now, ms.lowestInStore, want)
				}
			})
		}
	})
}
