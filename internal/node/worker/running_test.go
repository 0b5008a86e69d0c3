package worker

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/node/actor"
)

// A slowInstance never finishes a checkpoint.
type slowInstance struct{ Instance }

func (slowInstance) Err() error { return nil }

func (slowInstance) Checkpoint(ctx context.Context, _ string) (uint64, error) {
	<-ctx.Done()
	return 0, context.Cause(ctx)
}

// A refusal is kept for its request id, so that every repetition would get it.
func TestACallersOwnDeadlineIsNoRefusal(t *testing.T) {
	r, lease := &running{Instance: slowInstance{}, ctx: t.Context()}, newTenure("l")
	lease.deadline.Store(math.MaxInt64)
	r.tenure.Store(lease)
	w := &worker{running: map[string]*running{"a": r}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err := actorService{w}.Checkpoint(ctx, connect.NewRequest(&v1.CheckpointRequest{Name: "a"}))
	if !errors.Is(err, context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeFailedPrecondition {
		t.Errorf("got %v", err)
	}
}

func TestACallThatFindsTheActorStillFrozenIsRepeated(t *testing.T) {
	r, lease := &running{Instance: slowInstance{}, ctx: t.Context()}, newTenure("l")
	lease.deadline.Store(math.MaxInt64)
	r.tenure.Store(lease)
	if err := r.explain(connect.CodeInvalidArgument, fmt.Errorf("signal: %w", engine.ErrFrozen)); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("got %v", err)
	}
}

// A recoveredInstance has yet to be told of its head.
type recoveredInstance struct{ Instance }

func (recoveredInstance) ID() string           { return "a" }
func (recoveredInstance) Spec() spec.Actor     { return spec.Actor{Name: "a"} }
func (recoveredInstance) Status() actor.Status { return actor.Status{Epoch: 1} }

func TestAnInstanceThatLacksItsHeadIsNotShownAtGenerationZero(t *testing.T) {
	w := statusService{&worker{running: map[string]*running{"a": newRunning(t.Context(), recoveredInstance{})}}}
	status, err := w.Status(t.Context(), connect.NewRequest(&v1.StatusRequest{Ids: []string{"a"}}))
	if err != nil || len(status.Msg.Actors) > 0 {
		t.Errorf("the status is %v, %v", status, err)
	}
	overview, err := w.Overview(t.Context(), connect.NewRequest(&v1.OverviewRequest{}))
	if err != nil || len(overview.Msg.Actors) > 0 {
		t.Errorf("the overview is %v, %v", overview, err)
	}
}
