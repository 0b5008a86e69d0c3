package cli

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
)

func TestARecoveryWaitsForSlowControllersButNotForSilentOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waits := []time.Duration{20 * time.Second, 20 * time.Second, 20 * time.Second, time.Hour}
		known, err := instancesOf(t.Context(), func(ctx context.Context) iter.Seq2[*v1.Actor, error] {
			return func(yield func(*v1.Actor, error) bool) {
				for i, wait := range waits {
					if !yield(&v1.Actor{Id: fmt.Sprint(i)}, timers.Sleep(ctx, wait)) {
						return
					}
				}
			}
		})
		if len(known) != 3 || err == nil {
			t.Errorf("it knows %v, and ends with %v", known, err)
		}
	})
}

func TestARestartedWorkersInstanceThatHasNeverCommittedCountsAsRunning(t *testing.T) {
	known, err := instancesOf(t.Context(), func(context.Context) iter.Seq2[*v1.Actor, error] {
		return func(yield func(*v1.Actor, error) bool) {
			_ = yield(&v1.Actor{Id: "heard", State: "running", Node: "w", Epoch: 1, GenerationUnknown: true, Usage: &v1.Usage{}}, nil) &&
				yield(&v1.Actor{Id: "unheard", State: "running", Node: "w", Epoch: 1, GenerationUnknown: true}, nil)
		}
	})
	if err != nil || known["heard"].Node != "w" || known["unheard"].Node != "" {
		t.Errorf("it knows %+v: %v", known, err)
	}
}
