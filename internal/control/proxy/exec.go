package proxy

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/wire"
)

// Exec implements the API. It waits for the actor and then relays one attachment.
func (s *Proxy) Exec(ctx context.Context, user *connect.BidiStream[v1.ExecRequest, v1.ExecResponse]) error {
	first, err := user.Receive()
	if err != nil {
		return err
	}
	start := first.GetStart()
	if start == nil {
		return rpc.Errorf(connect.CodeInvalidArgument, "the first message has no start: send one")
	}
	if start.Session == "" {
		start.Session, start.Ephemeral = rand.Text(), true
	}
	if len(start.Args) == 0 && start.Started != nil {
		request.Anchor(ctx, "")
	}
	name, call := start.Name, rand.Text()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A caller that is behind learns late of a move.
	stall := timers.NewStall(holdAfter, func() { commands{s}.keepHolding(ctx, name, start.Session) })
	var ending error
	try := func(to route) error {
		if len(start.Args) == 0 {
			if err := (commands{s}).pinRepetition(ctx, to, start.Name, start.Session, &start.Started); err != nil {
				return err
			}
		}
		attached, err := relayExec(ctx, s.worker(to), call, first, user, stall)
		if !attached {
			return err
		}
		if ending = err; rpc.Passing(err) {
			ending = rpc.Errorf(connect.CodeUnavailable, "lost the worker of %s: %s", name, rpc.Message(err))
		}
		return nil
	}
	switch {
	case !start.SavedFiles:
		err = commands{s}.streamStart(ctx, &start.Name, start.RequestId, func(started bool) error {
			return s.throughSuspensions(ctx, &start.Name, func() bool { return started || len(start.Args) == 0 && start.Cursor != "" }, try)
		})
	case len(start.Args) > 0:
		err = s.atFiles(ctx, start, try)
	default: // Saved files have no command to go on with.
		err = s.atWorker(ctx, &start.Name, try)
		if errors.Is(err, request.ErrExited) {
			err = rpc.Errorf(connect.CodeFailedPrecondition, "%s has exited meanwhile, or the worker that served its saved files has gone: try again, to read the files that it has left", name)
		}
	}
	return cmp.Or(err, ending)
}

func relayExec(ctx context.Context, client stetv1connect.WorkerServiceClient, call string, first *v1.ExecRequest, user *connect.BidiStream[v1.ExecRequest, v1.ExecResponse], stall *timers.Stall) (attached bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	worker := client.Exec(ctx)
	defer func() { cancel(); _ = worker.CloseRequest(); _ = worker.CloseResponse() }()
	worker.RequestHeader().Set(wire.Call, call)
	_ = worker.Send(first) // If it fails, Receive says why.
	rpc.EndWith(ctx, worker)
	for {
		res, err := worker.Receive()
		if attached && errors.Is(err, io.EOF) {
			return true, nil
		}
		if err != nil {
			return attached, err
		}
		if !attached {
			attached = true
			go func() {
				defer func() { _ = worker.CloseRequest() }()
				for req, err := user.Receive(); err == nil && worker.Send(req) == nil; req, err = user.Receive() {
				}
			}()
		}
		if err := stall.Do(func() error { return user.Send(res) }); err != nil {
			return true, err
		}
	}
}
