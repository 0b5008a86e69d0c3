package worker

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// A label waits for a leader for leaderWait, and for its answer for quotaWait.
	leaderWait, quotaWait = 3 * time.Second, 20 * time.Second
	// refusalRest keeps an actor that asks again and again from loading the leader.
	refusalRest = time.Second
)

// A controlLink takes the host's questions to the controllers. The host is opened before the worker that reaches those.
type controlLink struct{ worker atomic.Pointer[worker] }

func (g *controlLink) sweep(ctx context.Context, id string) error {
	w := g.worker.Load()
	if w == nil {
		return errors.New("the worker is starting")
	}
	return w.controllers.Sweep(ctx, id)
}

// admitLabel holds a label that an actor asks for by itself to its tenant's quota. It returns the leader's refusal, if it gives one. Without controllers an actor still gets its labels.
func (g *controlLink) admitLabel(ctx context.Context, name string) (refusal error) {
	ctx, cancel := context.WithTimeout(ctx, quotaWait)
	defer cancel()
	w, began := g.worker.Load(), time.Now()
	if w == nil {
		return nil
	}
	_ = retry.Do(ctx, 100*time.Millisecond, time.Second, func() error {
		_, err := w.control.AdmitLabel(ctx, connect.NewRequest(&v1.AdmitLabelRequest{Name: name}))
		switch code := connect.CodeOf(err); {
		case code == connect.CodeResourceExhausted:
			refusal = err
			_ = timers.Sleep(ctx, refusalRest)
		case code == connect.CodeUnavailable && time.Since(began) < leaderWait:
			return err
		}
		return nil
	})
	return refusal
}
