package worker

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/relay"
)

type hurriedInstance struct {
	recoveredInstance
	hurried atomic.Bool
}

func (in *hurriedInstance) Hurry(on bool) { in.hurried.Store(on) }

// The cuts of a hurried instance pass without their trial restores.
func TestAnInstanceIsHurriedOnlyWhileAForcedStopWaits(t *testing.T) {
	for _, end := range []string{"withdrawn", "stale"} {
		synctest.Test(t, func(t *testing.T) {
			in := &hurriedInstance{}
			all := map[string]*running{"a": newRunning(t.Context(), in)}
			w := &worker{ctx: t.Context(), running: all, relay: &relay.Node{}}
			l := &lives{worker: w, node: life.New("w", 1), built: all, callers: map[*life.Order]chan<- life.Reply{}, alarm: time.NewTimer(timers.Never)}
			w.lives = l
			l.node.Recovered(0, "a", 1, 0)
			l.node.SetLease(0, "next", 0)
			reclaim := l.node.Ready(0).Steps[0] // The order waits behind it.

			call, withdraw := context.WithCancel(t.Context())
			defer withdraw()
			go func() {
				_, _ = orders{l}.Stop(call, connect.NewRequest(&v1.StopRequest{Id: "a", Epoch: 1, Mode: v1.StopRequest_MODE_FORCE}))
			}()
			if synctest.Wait(); !in.hurried.Load() {
				t.Error("a forced stop does not hurry it")
			}
			if end == "withdrawn" {
				withdraw()
			} else {
				l.tell(func(now time.Duration) { l.node.Done(now, reclaim, life.Result{Err: context.DeadlineExceeded}) })
			}
			if synctest.Wait(); in.hurried.Load() {
				t.Errorf("it stays hurried after a forced stop that was %s", end)
			}
		})
	}
}
