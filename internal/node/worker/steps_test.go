package worker

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/ship"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

type smallInstance struct{ Instance }

func (smallInstance) Status() actor.Status { return actor.Status{} }

var errRebuilt = errors.New("the rebuild is over")

// A slowHost takes ten minutes over a rebuild, whatever its context says, and advances for the first part of that.
type slowHost struct {
	Host
	advances time.Duration
}

func (h slowHost) Rebuild(ctx context.Context, _ life.Plan) (Instance, error) {
	for began := time.Now(); time.Since(began) < 10*time.Minute; time.Sleep(time.Second) {
		if time.Since(began) < h.advances {
			blob.Advanced(ctx)
		}
	}
	return nil, errRebuilt
}

// A rebuilder is a worker that takes only the Rebuild step of a Prepare.
type rebuilder struct {
	stetv1connect.UnimplementedWorkerServiceHandler
	target orders
}

func (r rebuilder) Prepare(ctx context.Context, req *connect.Request[v1.PrepareRequest]) (*connect.Response[v1.Outcome], error) {
	over := make(chan struct{})
	r.target.stepping.Go(func() {
		defer close(over)
		r.target.step(context.Background(), &life.Step{Kind: life.Rebuild, Plan: life.Plan{Head: heads.Head{ID: req.Msg.Id}}}, nil)
	})
	select {
	case <-over:
		return connect.NewResponse(&v1.Outcome{}), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r rebuilder) Advancing(ctx context.Context, req *connect.Request[v1.AdvancingRequest]) (*connect.Response[v1.AdvancingResponse], error) {
	return r.target.Advancing(ctx, req)
}

func (r rebuilder) RoundTrip(req *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	_, handler := stetv1connect.NewWorkerServiceHandler(r)
	handler.ServeHTTP(w, req)
	return w.Result(), nil
}

func TestAMoveWaitsForARebuildForAsLongAsItAdvances(t *testing.T) {
	for advances, want := range map[time.Duration]error{time.Hour: nil, 2 * time.Minute: context.DeadlineExceeded, 0: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			target := &lives{storm: newStorm(), worker: &worker{host: slowHost{advances: advances}}}
			defer target.stepping.Wait()
			source := &lives{storm: newStorm(), worker: &worker{}, peers: peers{Sender: &ship.Sender{Calls: &http.Client{Transport: rebuilder{target: orders{target}}}}, keys: &sync.Map{}}}
			send := &life.Step{Kind: life.Send, Address: "target.test", Order: &life.Order{Kind: life.Prepare, ID: "a"}}
			began := time.Now()
			err := source.step(t.Context(), send, &running{Instance: smallInstance{}}).Err
			if took := time.Since(began); !errors.Is(err, want) || took > advances+2*transferTimeout(0) {
				t.Errorf("with progress for %v, the move got %v after %v", advances, err, took)
			}
		})
	}
}

// A lateTarget never answers, and fails a call that has a deadline just before that.
type lateTarget struct{}

func (lateTarget) RoundTrip(req *http.Request) (*http.Response, error) {
	if deadline, has := req.Context().Deadline(); has {
		time.Sleep(time.Until(deadline) - time.Millisecond)
		return nil, errors.New("its own deadline has passed")
	}
	<-req.Context().Done()
	return nil, req.Context().Err()
}

// The actor is not cut while it waits, and a step that has only run out of time does not fail the move.
func TestAMoveWaitsOnlyBrieflyForItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &lives{storm: newStorm(), worker: &worker{}, peers: peers{Sender: &ship.Sender{Calls: &http.Client{Transport: lateTarget{}}}, keys: &sync.Map{}}}
		began := time.Now()
		err := source.step(t.Context(), &life.Step{Kind: life.Warm, Turn: true, Address: "target.test"}, &running{Instance: smallInstance{}}).Err
		if took := time.Since(began); !errors.Is(err, context.DeadlineExceeded) || took != turnTimeout {
			t.Errorf("got %v after %v", err, took)
		}
	})
}
