package worker

import (
	"context"

	"github.com/stet-run/stet/internal/node/actor"
)

// A pauser is an [Instance] whose cuts stop real processes.
type pauser interface{ AwaitPause(context.Context) }

var _ pauser = (*actor.Instance)(nil)

// AwaitPause implements relay.Actor.
func (r *running) AwaitPause(ctx context.Context) {
	if in, ok := r.Instance.(pauser); ok {
		in.AwaitPause(ctx)
	}
}
