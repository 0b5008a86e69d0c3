package proxy

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// A doubtedWorker is a worker, and the leader that knows where its actor is.
type doubtedWorker struct {
	Leader
	silent, left bool
	asked        atomic.Int32
}

func (w *doubtedWorker) RoundTrip(r *http.Request) (*http.Response, error) {
	if w.silent {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: http.NoBody}, nil
}

func (w *doubtedWorker) Locate(context.Context, *v1.LocateRequest) (*v1.LocateResponse, error) {
	if w.asked.Add(1); w.left {
		return &v1.LocateResponse{Address: "w2:1", Epoch: 2}, nil
	}
	return &v1.LocateResponse{Address: "w1:1", Epoch: 1}, nil
}

func TestCallsAreEndedOnlyAtASilentWorkerThatHasLostItsActor(t *testing.T) {
	for name, w := range map[string]*doubtedWorker{"dead": {silent: true, left: true}, "slow": {silent: true}, "after a move": {left: true}} {
		synctest.Test(t, func(t *testing.T) {
			var hungUp atomic.Bool
			s := New(Config{Leader: w, Workers: &http.Client{Transport: w}, HangUp: func(address string) { hungUp.Store(address == "w1:1") }})
			done := s.watch(&v1.LocateResponse{Id: "a", Address: "w1:1", Epoch: 1})
			time.Sleep(time.Second)
			done()
			time.Sleep(time.Second) // Its goroutine must end.
			if hungUp.Load() != (name == "dead") || w.asked.Load() > 0 != w.silent {
				t.Errorf("%s: hung up: %v, after %d questions to the leader", name, hungUp.Load(), w.asked.Load())
			}
		})
	}
}
