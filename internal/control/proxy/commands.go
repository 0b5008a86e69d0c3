package proxy

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/wire"
)

// commands passes the calls of the CommandService on to the actor's worker.
type commands struct{ *Proxy }

// holdAfter is how long a reader may hold up a command's output in all, before the controller stands in for it at the actor's next workers.
const holdAfter = time.Second

func (c commands) client(to route) api.CommandServiceClient {
	return api.NewCommandServiceClient(to.through(c.config.Workers), "https://"+to.address)
}

// relayCommand makes a unary call of the actor's worker. Prepare, if not nil, goes before each attempt.
func relayCommand[Req, Res any](ctx context.Context, c commands, name *string, requestID string, req *Req, method commandMethod[Req, Res],
	prepare func(to route) error,
) (*connect.Response[Res], error) {
	var msg *Res
	actor := *name
	err := c.atWorker(ctx, name, func(to route) error {
		if prepare != nil {
			if err := prepare(to); err != nil {
				return err
			}
		}
		res, err := method(c.client(to), ctx, connect.NewRequest(req))
		if err == nil {
			msg = res.Msg
		}
		return err
	})
	if mayHaveServed(requestID, err) {
		msg, err = savedAnswer(ctx, c, actor, name, req, method, err)
	}
	return connect.NewResponse(msg), err
}

// StartCommand implements the API.
func (c commands) StartCommand(ctx context.Context, req *connect.Request[v1.StartCommandRequest]) (*connect.Response[v1.Command], error) {
	req.Msg.Id = cmp.Or(req.Msg.Id, rand.Text()[:12])
	return relayCommand(ctx, c, &req.Msg.Name, req.Msg.RequestId, req.Msg, api.CommandServiceClient.StartCommand, nil)
}

// WaitCommand implements the API.
func (c commands) WaitCommand(ctx context.Context, req *connect.Request[v1.CommandRequest]) (*connect.Response[v1.WaitCommandResponse], error) {
	var msg *v1.WaitCommandResponse
	anchorBy(ctx, req.Msg.Started)
	// The repetition of a wait that has lost its controller goes on where that was.
	waited, _ := rpc.Waited(&http.Request{Header: req.Header()})
	attempt := rpc.Attempt(req.Header())
	asked := attempt > 1 || attempt == 0 && waited >= servedAfter
	err := c.throughSuspensions(ctx, &req.Msg.Name, func() bool { return asked }, func(to route) error {
		asked = true
		if err := c.pin(ctx, to, req.Msg.Name, req.Msg.Id, &req.Msg.Started); err != nil {
			return err
		}
		res, err := c.client(to).WaitCommand(ctx, connect.NewRequest(req.Msg))
		if err == nil {
			msg = res.Msg
		}
		return err
	})
	return connect.NewResponse(msg), err
}

// pin makes a request that lacks started mean the command that has its ID now, and no other that a restore may bring back.
// An earlier attempt may have meant another if work was undone since the call began. A repetition then means none.
func (c commands) pin(ctx context.Context, to route, actor, id string, started **timestamppb.Timestamp) error {
	if *started != nil {
		return nil
	}
	list, err := c.client(to).ListCommands(ctx, connect.NewRequest(&v1.ListCommandsRequest{Name: actor}))
	if err != nil {
		return err
	}
	past := &v1.Past{Intact: true}
	if request.StartOf(ctx).Attempt > 1 {
		if past, err = request.PastOf(ctx, c.config.Leader, actor); err != nil {
			return err
		}
	}
	*started = &timestamppb.Timestamp{} // No command began then.
	for _, found := range list.Msg.Commands {
		if found.Id == id && past.Intact {
			*started = found.Started
		}
	}
	return nil
}

// pinRepetition is pin for a call whose first attempt needs none.
func (c commands) pinRepetition(ctx context.Context, to route, actor, id string, started **timestamppb.Timestamp) error {
	if request.StartOf(ctx).Attempt <= 1 {
		return nil
	}
	return c.pin(ctx, to, actor, id, started)
}

// anchorBy anchors a request that names a command by its start, and starts none.
func anchorBy(ctx context.Context, started *timestamppb.Timestamp) {
	if started != nil {
		request.Anchor(ctx, "")
	}
}

// HoldCommand implements the API.
func (c commands) HoldCommand(ctx context.Context, req *connect.Request[v1.CommandRequest]) (*connect.Response[v1.Command], error) {
	anchorBy(ctx, req.Msg.Started)
	return nil, c.hold(ctx, &v1.LocateRequest{Name: req.Msg.Name}, req.Msg.Id)
}

// hold holds a command wherever its actor runs, until ctx ends or that is of no more use. It wakes no actor.
func (c commands) hold(ctx context.Context, where *v1.LocateRequest, id string) error {
	p := pursuit{proxy: c.Proxy, lasting: true}
	for where.Pending = true; ; {
		at, err := c.locate(ctx, where)
		switch {
		case err != nil:
		case at.Rest == request.Exited:
			err = request.AtRest(where.Name, request.Exited)
		case at.Rest != "":
			err = timers.Sleep(ctx, restPoll)
		default:
			_, err = p.attempt(ctx, func() error {
				_, err := c.client(route{address: at.Address}).HoldCommand(ctx, connect.NewRequest(&v1.CommandRequest{Name: at.Id, Id: id}))
				return err
			})
		}
		if err != nil {
			return err
		}
	}
}

// keepHolding is hold for a caller of this controller. It goes on after any failure, since the command may be started again, or reach a newer worker.
func (c commands) keepHolding(ctx context.Context, name, id string) {
	for where := (&v1.LocateRequest{Name: name}); ctx.Err() == nil; _ = timers.Sleep(ctx, time.Second) {
		_ = c.hold(ctx, where, id) // The caller learns of it by itself.
	}
}

// ListCommands implements the API.
func (c commands) ListCommands(ctx context.Context, req *connect.Request[v1.ListCommandsRequest]) (*connect.Response[v1.ListCommandsResponse], error) {
	return relayCommand(ctx, c, &req.Msg.Name, "", req.Msg, api.CommandServiceClient.ListCommands, nil)
}

// SignalCommand implements the API.
func (c commands) SignalCommand(ctx context.Context, req *connect.Request[v1.SignalCommandRequest]) (*connect.Response[v1.Command], error) {
	req.Msg.RequestId = cmp.Or(req.Msg.RequestId, rand.Text()) // The relay repeats calls too.
	anchorBy(ctx, req.Msg.Started)
	return relayCommand(ctx, c, &req.Msg.Name, req.Msg.RequestId, req.Msg, api.CommandServiceClient.SignalCommand, func(to route) error {
		return c.pinRepetition(ctx, to, req.Msg.Name, req.Msg.Id, &req.Msg.Started)
	})
}

// RemoveCommand implements the API.
func (c commands) RemoveCommand(ctx context.Context, req *connect.Request[v1.CommandRequest]) (*connect.Response[v1.Command], error) {
	anchorBy(ctx, req.Msg.Started)
	return relayCommand(ctx, c, &req.Msg.Name, req.Msg.RequestId, req.Msg, api.CommandServiceClient.RemoveCommand, func(to route) error {
		return c.pinRepetition(ctx, to, req.Msg.Name, req.Msg.Id, &req.Msg.Started)
	})
}

// RunCommand implements the API.
func (c commands) RunCommand(ctx context.Context, req *connect.Request[v1.StartCommandRequest], user *connect.ServerStream[v1.CommandEvent]) error {
	if req.Msg.Id == "" {
		req.Msg.Id, req.Msg.Ephemeral = rand.Text()[:12], true
	}
	attach := &v1.AttachCommandRequest{Name: req.Msg.Name, Id: req.Msg.Id, Cursor: req.Msg.Cursor, Durable: req.Msg.Durable, Owner: true}
	if req.Msg.Cursor != "" && (req.Msg.Started != nil || req.Msg.Id == req.Msg.RequestId) { // It can go on without starting anything.
		request.Anchor(ctx, "")
	}
	return c.streamStart(ctx, &attach.Name, req.Msg.RequestId, func(started bool) error {
		return c.follow(ctx, req.Msg, attach, true, user.Send, func(attached bool) bool { return attached || started })
	})
}

// AttachCommand implements the API.
func (c commands) AttachCommand(ctx context.Context, req *connect.Request[v1.AttachCommandRequest], user *connect.ServerStream[v1.CommandEvent]) error {
	anchorBy(ctx, req.Msg.Started)
	return c.follow(ctx, nil, req.Msg, false, user.Send, func(attached bool) bool { return attached })
}

// follow streams a command's events wherever the actor goes. If start is not nil it first starts the command.
// It waits out a suspension if patient says so, which is told whether the reader has been attached.
// A command that changes nothing is started again if it was undone. For any other its worker decides that.
func (c commands) follow(ctx context.Context, start *v1.StartCommandRequest, attach *v1.AttachCommandRequest, changes bool, send func(*v1.CommandEvent) error, patient func(attached bool) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	name, attached := attach.Name, false
	stall := timers.NewStall(holdAfter, func() {
		if attach.Owner {
			c.keepHolding(ctx, name, attach.Id)
		}
	})
	underWay := func() bool { return patient(attached || attach.Cursor != "") }
	return c.throughSuspensions(ctx, &attach.Name, underWay, func(to route) (err error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var events *connect.ServerStreamForClient[v1.CommandEvent]
		if _, doubtful := request.BindingOf(ctx).Actor(); doubtful && start != nil { // This may be another actor than the one that started it.
			attach.Started, start = cmp.Or(attach.Started, start.Started), nil
		} else if start == nil {
			if err := c.pinRepetition(ctx, to, attach.Name, attach.Id, &attach.Started); err != nil {
				return err
			}
		}
		if start != nil && (!attached || start.RequestId != "") { // A failover may have undone the start.
			start.Name, start.Cursor = attach.Name, attach.Cursor
			call := connect.NewRequest(start)
			if start.Started = cmp.Or(attach.Started, start.Started); changes {
				call.Header().Set(wire.RolledBack, "refuse")
			}
			events, err = c.client(to).RunCommand(ctx, call)
		} else {
			events, err = c.client(to).AttachCommand(ctx, connect.NewRequest(attach))
		}
		if err != nil {
			return err
		}
		defer func() { cancel(); events.Close() }()
		for events.Receive() {
			e := events.Msg()
			if found := e.GetAttached(); found != nil {
				if attach.Started = found.Started; attached {
					continue
				}
			}
			attached, attach.Cursor = true, cmp.Or(e.Cursor, attach.Cursor)
			if err := stall.Do(func() error { return send(e) }); err != nil {
				return err
			}
			if _, last := e.Kind.(*v1.CommandEvent_ExitCode); last {
				return nil
			}
		}
		return events.Err()
	})
}
