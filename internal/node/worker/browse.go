package worker

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot"
)

// maxBrowsers bounds the copies of saved files that a worker has at once. Further calls wait.
const maxBrowsers = 8

// browse returns a throwaway instance with the files of an actor's newest generation. The caller calls end.
func (w commandService) browse(ctx context.Context, id string) (_ *running, end func(), _ error) {
	if err := w.browsers.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	in, err := w.rebuildFiles(ctx, id)
	if err != nil {
		w.browsers.Release(1)
		if _, ok := errors.AsType[*actor.StartError](err); ok {
			return nil, nil, rpc.Errorf(connect.CodeFailedPrecondition, "%s", text(err.Error()))
		}
		return nil, nil, rpc.Errorf(connect.CodeUnavailable, "open its saved files on %s: %s", w.Name, text(err.Error()))
	}
	r := newRunning(w.ctx, in)
	r.tenure.Store(w.currentTenure())
	return r, func() {
		go func() { // The caller has its answer already.
			defer w.browsers.Release(1)
			in.End(life.ErrKilled)
			r.end()
		}()
	}, nil
}

func (w commandService) rebuildFiles(ctx context.Context, id string) (Instance, error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout(0))
	defer cancel()
	head, err := w.repo.Head(ctx, id)
	if err != nil {
		return nil, err
	}
	head.ID = "files-" + snapshot.NewID() // It must not get in the way of the actor's own instances.
	return w.host.Rebuild(ctx, life.Plan{Head: head, From: head.Latest(), Why: life.Browse})
}
