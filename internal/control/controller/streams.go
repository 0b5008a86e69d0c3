package controller

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// ask makes a call of the leader, and also returns who that was.
func ask[Req, Res any](ctx context.Context, s *server, method func(stetv1connect.ControlServiceClient, context.Context, *connect.Request[Req]) (*connect.Response[Res], error), req *Req) (*Res, *leader, error) {
	return askLeader(ctx, s, func(ctx context.Context, l *leader) (*connect.Response[Res], error) {
		return method(l.control, ctx, connect.NewRequest(req))
	})
}

func askLeader[Res any](ctx context.Context, s *server, call func(context.Context, *leader) (*connect.Response[Res], error)) (*Res, *leader, error) {
	l, err := s.awaitLeader(ctx)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	res, err := call(ctx, l)
	if rpc.Passing(err) {
		return nil, nil, rpc.Errorf(connect.CodeUnavailable, "ask the leading controller: %s", rpc.Message(err))
	}
	if err != nil {
		return nil, nil, err
	}
	return res.Msg, l, nil
}

// locate asks the leader where an actor is. From then on req holds its ID.
func (s *server) locate(ctx context.Context, req *v1.LocateRequest) (*v1.LocateResponse, error) {
	if req.Id == "" {
		req.Id, _ = bindingOf(ctx).actor()
	}
	res, _, err := ask(ctx, s, stetv1connect.ControlServiceClient.Locate, req)
	if err == nil && req.Id == "" {
		err = s.bind(ctx, req.Name, res.Id)
	}
	if err == nil {
		req.Id = res.Id
	}
	return res, err
}

// Logs implements the API.
func (s *server) Logs(ctx context.Context, req *connect.Request[v1.LogsRequest], stream *connect.ServerStream[v1.Record]) error {
	return s.records(ctx, req.Msg, stream, outlog.LogSpace, stetv1connect.WorkerServiceClient.Logs)
}

// Events implements the API.
func (s *server) Events(ctx context.Context, req *connect.Request[v1.LogsRequest], stream *connect.ServerStream[v1.Record]) error {
	return s.records(ctx, req.Msg, stream, outlog.EventSpace, stetv1connect.WorkerServiceClient.Events)
}

type recordsMethod func(stetv1connect.WorkerServiceClient, context.Context, *connect.Request[v1.LogsRequest]) (*connect.ServerStreamForClient[v1.Record], error)

// log streams one of an actor's logs from its worker or, while it runs nowhere, from the store.
func (s *server) records(ctx context.Context, req *v1.LogsRequest, stream *connect.ServerStream[v1.Record], space string, method recordsMethod) error {
	after := req.After
	anchor(ctx, after.GetActor()) // A reader without a cursor has had nothing of another actor.
	send := func(r *v1.Record) error {
		r.Cursor.Actor, _ = bindingOf(ctx).actor()
		r.Name, after = req.Name, r.Cursor
		return stream.Send(r)
	}
	p := pursuit{server: s, lasting: true}
	var read *v1.LocateResponse // The rest in which the store was last read.
	var failingSince time.Time
	for where := (&v1.LocateRequest{Name: req.Name, Pending: true}); ; {
		where.Impatient = where.Id == "" && !req.Follow
		following := where.Id != "" && req.Follow
		at, err := s.locate(ctx, where)
		switch {
		case where.Id != "" && req.Follow && connect.CodeOf(err) == connect.CodeNotFound:
			return nil
		case err != nil:
			return err
		case at.Rest == "":
			var over bool
			failingSince = time.Time{}
			over, err = p.attempt(ctx, func() error {
				worker := stetv1connect.NewWorkerServiceClient(s.logs, "https://"+at.Address, throughStops)
				return relayLog(ctx, method, worker, &v1.LogsRequest{Name: at.Id, Follow: req.Follow, After: after}, send)
			})
			if over && (err != nil || !req.Follow) {
				return err
			} else if over {
				err = timers.Sleep(ctx, again)
			}
		case at.Rest == read.GetRest() && at.Epoch == read.GetEpoch():
			err = timers.Sleep(ctx, restPoll)
		default:
			read, err = at, blameStore(ctx, blameDamage(s.replay(ctx, at.Id, space, after, send)))
			_, failed := errors.AsType[storeError](err)
			if !failed {
				failingSince = time.Time{}
			} else if failingSince.IsZero() {
				failingSince = time.Now()
			}
			switch {
			case failed && following && !errors.Is(err, context.DeadlineExceeded) && time.Since(failingSince) < storeTimeout: // Its time counts from now, not from the call's start.
				read, err = nil, timers.Sleep(ctx, restPoll)
			case errors.Is(err, errSuperseded):
				read, err = nil, nil
			case errors.Is(err, errRemoved) && req.Follow:
				return nil
			case !req.Follow || at.Rest == string(placement.StateExited):
				return err
			}
		}
		if err != nil {
			return err
		}
	}
}

var errSuperseded = errors.New("the generation was collected while it was read")

// replay passes on the records of a log in an actor's newest generation.
func (s *server) replay(ctx context.Context, id, space string, after *v1.Cursor, send func(*v1.Record) error) error {
	brief, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	head, err := s.repo.Head(brief, id)
	if err != nil {
		return err
	}
	if head.State == snapshot.Removed {
		return errRemoved
	}
	generation, err := s.repo.Open(brief, head.Latest().Manifest)
	if err == nil {
		err = wire.Log(func(_ bool, each func(outlog.Record) error) error {
			return outlog.Replay(ctx, generation.Space(space), 0, each)
		}).Send(space, after, wire.RolledBackSince(head.Losses, after.GetEpoch()), false, send)
	}
	if !snapshot.Lost(err) {
		return err
	}
	// Nothing keeps a generation for its reader, so what is missing is damage only if that is still the newest.
	brief, cancel = context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	switch now, headErr := s.repo.Head(brief, id); {
	case headErr != nil:
		return headErr
	case now.State == snapshot.Removed:
		return errRemoved
	case now.Latest().Manifest != head.Latest().Manifest:
		return errSuperseded
	}
	return err
}

func relayLog(ctx context.Context, method recordsMethod, worker stetv1connect.WorkerServiceClient, req *v1.LogsRequest, send func(*v1.Record) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	from, err := method(worker, ctx, connect.NewRequest(req))
	if err != nil {
		return err
	}
	defer func() { cancel(); from.Close() }()
	for from.Receive() {
		if err := send(from.Msg()); err != nil {
			return err
		}
	}
	return from.Err()
}

// Exec implements the API. It waits for the actor and then relays one attachment.
func (s *server) Exec(ctx context.Context, user *connect.BidiStream[v1.ExecRequest, v1.ExecResponse]) error {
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
		anchor(ctx, "")
	}
	name, call := start.Name, rand.Text()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A caller that is behind learns late of a move.
	stall := timers.NewStall(holdAfter, func() { commands{s}.keepHolding(ctx, name, start.Session) })
	var ending error
	try := func(address string) error {
		if len(start.Args) == 0 {
			if err := (commands{s}).pinRepetition(ctx, address, start.Name, start.Session, &start.Started); err != nil {
				return err
			}
		}
		attached, err := relayExec(ctx, s.worker(address), call, first, user, stall)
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
		if errors.Is(err, errExited) {
			err = rpc.Errorf(connect.CodeFailedPrecondition, "%s has exited meanwhile, or the worker that served its saved files has gone: try again, to read the files that it has left", name)
		}
	}
	return cmp.Or(err, ending)
}

// atFiles is atWorker for a command that an actor's saved files will do for, if it does not run.
func (s *server) atFiles(ctx context.Context, start *v1.ExecStart, try func(address string) error) error {
	p := pursuit{server: s}
	for where := (&v1.LocateRequest{Name: start.Name, Pending: true, Reader: true}); ; {
		where.Impatient = where.Id == ""
		at, err := s.locate(ctx, where)
		if err != nil {
			return err
		}
		start.Name, start.SavedFiles = at.Id, at.Reader != ""
		if at.Rest != "" && at.Reader == "" { // The leader is of an earlier release.
			return errAtRest(where.Name, placement.State(at.Rest))
		}
		if over, err := p.attempt(ctx, func() error { return try(cmp.Or(at.Reader, at.Address)) }); over {
			return err
		}
	}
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
