package worker

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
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
