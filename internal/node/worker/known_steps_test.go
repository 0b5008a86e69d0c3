//go:build known

package worker

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/life"
)

type smallInstance struct{ Instance }

func (smallInstance) Status() actor.Status { return actor.Status{} }

// A slowTarget is alive, and answers after two minutes.
type slowTarget struct{}

func (slowTarget) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := timers.Sleep(r.Context(), 2*time.Minute); err != nil {
		return nil, err
	}
	return nil, errors.New("answered")
}

// The source does not hear whether the target's rebuild advances.
func TestKnownAMoveGivesUpOnASlowRebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &lives{worker: &worker{}, peers: peers{&http.Client{Transport: slowTarget{}}}}
		send := &life.Step{Kind: life.Send, Address: "target.test", Order: &life.Order{Kind: life.Prepare}}
		began := time.Now()
		if err := l.step(t.Context(), send, &running{Instance: smallInstance{}}).Err; errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the move was given up after %v", time.Since(began))
		}
	})
}
