package worker

import (
	"context"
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

// A labelGate holds the labels that actors ask for by themselves to their tenants' quotas.
type labelGate struct{ worker atomic.Pointer[worker] }

// admit returns the leader's refusal, if it gives one. Without controllers an actor still gets its labels.
func (g *labelGate) admit(ctx context.Context, name string) (refusal error) {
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
