package worker

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// maxBrowsers bounds the copies of saved files that a worker has at once. One tenant can have half.
// A further call waits for browsePatience.
const maxBrowsers, browsePatience = 16, time.Minute

// browse returns a throwaway instance with the files of an actor's newest generation. The caller calls end.
func (w commandService) browse(ctx context.Context, id string) (_ *running, end func(), _ error) {
	in, free, err := w.rebuildFiles(ctx, id)
	if errors.Is(err, errBrowsersTaken) {
		return nil, nil, connect.NewError(connect.CodeResourceExhausted, err)
	} else if err != nil {
		if _, ok := errors.AsType[*actor.StartError](err); ok {
			return nil, nil, rpc.Errorf(connect.CodeFailedPrecondition, "%s", text(err.Error()))
		}
		return nil, nil, rpc.Errorf(connect.CodeUnavailable, "open its saved files on %s: %s", w.Name, text(err.Error()))
	}
	r := newRunning(w.ctx, in)
	r.browsed = true
	r.tenure.Store(w.currentTenure())
	return r, func() {
		go func() { // The caller has its answer already.
			defer free()
			in.End(life.ErrKilled)
			r.end()
		}()
	}, nil
}

func (w commandService) rebuildFiles(ctx context.Context, id string) (_ Instance, free func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, browsePatience+transferTimeout(0))
	defer cancel()
	head, free, err := w.headInPlace(ctx, &w.browsers, id)
	if err != nil {
		return nil, nil, err
	}
	head.ID = "files-" + format.NewID() // It must not get in the way of the actor's own instances.
	in, err := w.host.Rebuild(ctx, life.Plan{Head: head, From: head.Latest(), Why: life.Browse})
	if err != nil {
		free()
	}
	return in, free, err
}

var errBrowsersTaken = errors.New("too many calls are reading the files of actors that do not run: finish or end some")

// headInPlace returns an actor's head once its tenant has one of the places. The caller calls free.
func (w commandService) headInPlace(ctx context.Context, places *fair.Places, id string) (head heads.Head, free func(), err error) {
	if head, err = w.repo.Heads.Get(ctx, id); err != nil {
		return head, nil, err
	}
	tenant := spec.Tenant(head.Spec.Name)
	if free = places.Try(tenant); free != nil {
		return head, free, nil
	}
	waiting, cancel := context.WithTimeout(ctx, browsePatience)
	defer cancel()
	for ; free == nil; free = places.Try(tenant) {
		if timers.Sleep(waiting, 20*time.Millisecond) != nil {
			return head, nil, errBrowsersTaken
		}
	}
	if head, err = w.repo.Heads.Get(ctx, id); err != nil { // It may have changed meanwhile.
		free()
	}
	return head, free, err
}
