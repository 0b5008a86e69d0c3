package actor

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
)

// heldUpload bounds how long an actor stays stopped for a handover that the store does not take.
const heldUpload = time.Minute

// A Handover says where an actor goes.
type Handover struct {
	// To is the next owner. The zero Owner suspends the actor.
	To snapshot.Owner
	// Warm returns once the next owner has fetched the newest generation. It is nil for a suspension.
	Warm func(context.Context) error
	// Quiet is called once, just before the actor stops.
	Quiet func()
}

// Handover stops the actor, commits all it has done and gives it away in the same swap.
// The instance then ends. After an error the actor runs on here, unless the instance has
// ended. ctx is ignored once the swap has been sent, because its outcome must be known.
func (in *Instance) Handover(ctx context.Context, h Handover) (snapshot.Head, error) {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	h.Quiet = sync.OnceFunc(h.Quiet)
	in.warm(ctx, &h) // The bulk goes first, while routine checkpoints go on.
	reply := make(chan saved, 1)
	select {
	case in.tasks <- func() { reply <- in.handOver(ctx, &h) }:
		result := <-reply
		return result.head, result.err
	case <-ctx.Done():
		return snapshot.Head{}, context.Cause(ctx)
	}
}

// warm gives up at its first failure: a cold target makes for a longer blackout, and nothing worse.
func (in *Instance) warm(ctx context.Context, h *Handover) {
	if h.Warm == nil {
		return
	}
	if err := h.Warm(ctx); err != nil {
		slog.Warn("the target of a move stays cold", "actor", in.record.Spec.Name, "error", err)
		h.Warm = nil
	}
}

func (in *Instance) handOver(ctx context.Context, h *Handover) saved {
	// The rounds also prove that the store works before the actor stops.
	release := func() error { return nil }
	defer func() {
		if err := release(); err != nil {
			in.cancel(fmt.Errorf("slow the actor: %w", err))
		}
	}()
	for r, next := (rounds{began: time.Now()}), again; next != stop; {
		began := time.Now()
		if result := in.save(ctx, request{}); result.err != nil {
			return result
		}
		saving := time.Since(began)
		in.warm(ctx, h)
		if next = r.next(time.Now(), saving, time.Since(began), h.To != snapshot.Owner{}); next == againSlowed {
			release = in.tree.Slow()
		}
	}
	ctx, cancel := context.WithTimeout(ctx, heldUpload)
	defer cancel()
	result := in.save(ctx, request{handover: h})
	if result.err == nil && h.To == (snapshot.Owner{}) {
		in.cancel(errSuspended)
	} else if result.err == nil {
		in.cancel(errHandedOver)
	}
	return result
}
