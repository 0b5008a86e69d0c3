package proxy

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/outlog"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// Logs implements the API.
func (s *Proxy) Logs(ctx context.Context, req *connect.Request[v1.LogsRequest], stream *connect.ServerStream[v1.Record]) error {
	return s.records(ctx, req.Msg, stream, outlog.LogSpace, stetv1connect.WorkerServiceClient.Logs)
}

// Events implements the API.
func (s *Proxy) Events(ctx context.Context, req *connect.Request[v1.LogsRequest], stream *connect.ServerStream[v1.Record]) error {
	return s.records(ctx, req.Msg, stream, outlog.EventSpace, stetv1connect.WorkerServiceClient.Events)
}

type recordsMethod func(stetv1connect.WorkerServiceClient, context.Context, *connect.Request[v1.LogsRequest]) (*connect.ServerStreamForClient[v1.Record], error)

// records streams one of an actor's logs from its worker or, while it runs nowhere, from the store.
func (s *Proxy) records(ctx context.Context, req *v1.LogsRequest, stream *connect.ServerStream[v1.Record], space string, method recordsMethod) error {
	after := req.After
	request.Anchor(ctx, after.GetActor()) // A reader without a cursor has had nothing of another actor.
	send := func(r *v1.Record) error {
		r.Cursor.Actor, _ = request.BindingOf(ctx).Actor()
		r.Name, after = req.Name, r.Cursor
		return stream.Send(r)
	}
	p := pursuit{proxy: s, lasting: true}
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
				defer s.watch(at)()
				worker := stetv1connect.NewWorkerServiceClient(s.config.Logs, "https://"+at.Address)
				return relayLog(ctx, method, worker, &v1.LogsRequest{Name: at.Id, Follow: req.Follow, After: after}, send)
			})
			if over && (err != nil || !req.Follow) {
				return err
			} else if over {
				err = timers.Sleep(ctx, request.Again)
			}
		case at.Rest == read.GetRest() && at.Epoch == read.GetEpoch():
			err = timers.Sleep(ctx, restPoll)
		default:
			read, err = at, request.BlameStore(ctx, request.BlameDamage(s.replay(ctx, at.Id, space, after, send)))
			failed := request.FromStore(err)
			if !failed {
				failingSince = time.Time{}
			} else if failingSince.IsZero() {
				failingSince = time.Now()
			}
			switch {
			case failed && following && !errors.Is(err, context.DeadlineExceeded) && time.Since(failingSince) < request.StoreTimeout: // Its time counts from now, not from the call's start.
				read, err = nil, timers.Sleep(ctx, restPoll)
			case errors.Is(err, errSuperseded):
				read, err = nil, nil
			case errors.Is(err, request.ErrRemoved) && req.Follow:
				return nil
			case !req.Follow || at.Rest == request.Exited:
				return err
			}
		}
		if err != nil {
			return err
		}
	}
}

var errSuperseded = errors.New("the generation was collected while it was read")

// maxOpening bounds the indexes that a controller reads at once. Each can take tens of megabytes.
const maxOpening = 32

// openSpace returns one space of an actor's newest generation, within its caller's share of those.
func (s *Proxy) openSpace(ctx context.Context, head heads.Head, space string) (page.Space, error) {
	free, err := s.opening.Await(ctx, fair.Lone(s.config.Tenant(ctx)))
	if err != nil {
		return nil, err
	}
	defer free()
	generation, err := s.config.Repo.Heads.Open(ctx, head, head.Latest())
	if err != nil {
		return nil, err
	}
	return generation.Space(space), nil
}

// replay passes on the records of a log in an actor's newest generation.
func (s *Proxy) replay(ctx context.Context, id, space string, after *v1.Cursor, send func(*v1.Record) error) error {
	brief, cancel := context.WithTimeout(ctx, request.StoreTimeout)
	defer cancel()
	head, err := s.config.Repo.Heads.Get(brief, id)
	if err != nil {
		return err
	}
	if head.State == heads.Removed {
		return request.ErrRemoved
	}
	if head.Latest().Template {
		return nil
	}
	saved, err := s.openSpace(brief, head, space)
	if err == nil {
		err = wire.Log(func(_ bool, each func(outlog.Record) error) error {
			return outlog.Replay(ctx, saved, 0, each)
		}).Send(space, after, wire.RolledBackSince(head.Losses, after.GetEpoch()), false, send)
	}
	if !packstore.Lost(err) {
		return err
	}
	// Nothing keeps a generation for its reader, so what is missing is damage only if that is still the newest.
	brief, cancel = context.WithTimeout(ctx, request.StoreTimeout)
	defer cancel()
	switch now, headErr := s.config.Repo.Heads.Get(brief, id); {
	case headErr != nil:
		return headErr
	case now.State == heads.Removed:
		return request.ErrRemoved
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
