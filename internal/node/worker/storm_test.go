package worker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/node/life"
)

type yieldingHost struct {
	Host
	until time.Time
}

func (h *yieldingHost) Yield(until time.Time) { h.until = until }

func TestOnlyAStormLimitsTheStepsOnHeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := &yieldingHost{}
		w := &worker{host: host, lives: &lives{storm: newStorm()}}
		atOnce := func(kind life.StepKind) (count int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			for ; count < 20; count++ {
				defer w.lives.storm.admit(ctx, &life.Step{Kind: kind})()
				if ctx.Err() != nil {
					break
				}
			}
			return count
		}
		w.hearStorm(true)
		if claims, commits := atOnce(life.Claim), atOnce(life.Commit); claims != stormSteps || commits != 20 || !host.until.After(time.Now()) {
			t.Errorf("%d claims and %d last commits go at once, and the host yields until %v", claims, commits, host.until)
		}
		time.Sleep(stormLasts)
		if w.hearStorm(false); atOnce(life.Claim) != 20 || host.until.After(time.Now()) {
			t.Error("the storm outlasts the leader's word")
		}
	})
}
