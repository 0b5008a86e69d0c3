package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
)

// StartCommand starts a command in the background.
func (c *Client) StartCommand(ctx context.Context, req *v1.StartCommandRequest) (*v1.Command, error) {
	req = proto.CloneOf(req)
	req.Id = cmp.Or(req.Id, rand.Text()[:12])
	return call(about(ctx, req.Name), c, c.commands.StartCommand, req)
}

// A Result is how a command ended. Its outputs hold nothing that a failover has undone.
type Result struct {
	Stdout, Stderr []byte
	ExitCode       int
	// Truncated says that some output was no longer kept.
	Truncated bool
}

// RunCommand runs a command to its end, and collects its output. It also passes each event to watch, if that is not nil.
// If a failover undoes the start and nothing that had returned before, it runs the command again, but not after a rollback.
// Set req.Durable so that it runs again after any failover, and so that no later one undoes it.
func (c *Client) RunCommand(ctx context.Context, req *v1.StartCommandRequest, watch func(*v1.CommandEvent)) (r Result, err error) {
	req = identified(proto.CloneOf(req))
	if req.Id == "" {
		req.Id, req.Ephemeral = rand.Text()[:12], true
	}
	open := func(ctx context.Context, cursor string, started *timestamppb.Timestamp) (*connect.ServerStreamForClient[v1.CommandEvent], error) {
		req.Cursor, req.Started = cursor, cmp.Or(started, req.Started)
		return c.commands.RunCommand(ctx, connect.NewRequest(req))
	}
	ctx = about(ctx, req.Name)
	stall, release := c.holdWhenStalled(ctx, req.Name, req.Id)
	defer release()
	var ended *timestamppb.Timestamp
	cursor := ""
	r.ExitCode, err = c.events(ctx, open, "", func(e *v1.CommandEvent) error {
		ended, cursor = cmp.Or(e.GetAttached().GetStarted(), ended), cmp.Or(e.Cursor, cursor)
		if r.Stdout, r.Stderr = append(r.Stdout, e.GetStdout()...), append(r.Stderr, e.GetStderr()...); e.GetGap() != "" {
			r.Truncated = r.Truncated || e.StdoutOffset > uint64(len(r.Stdout)) || e.StderrOffset > uint64(len(r.Stderr))
			r.Stdout, r.Stderr = r.Stdout[:min(e.StdoutOffset, uint64(len(r.Stdout)))], r.Stderr[:min(e.StderrOffset, uint64(len(r.Stderr)))]
		}
		if watch == nil {
			return nil
		}
		return stall.Do(func() error { watch(e); return nil })
	})
	if err == nil {
		c.free(ctx, &v1.AttachCommandRequest{Name: req.Name, Id: req.Id, Cursor: cursor, Started: ended, Durable: req.Durable}, !req.Ephemeral)
	}
	return r, err
}

// free removes a command that has been read to its end. If its ID may be used again, that waits out a suspension, as a reader does.
func (c *Client) free(ctx context.Context, end *v1.AttachCommandRequest, named bool) {
	attach := func(ctx context.Context, _ string, _ *timestamppb.Timestamp) (*connect.ServerStreamForClient[v1.CommandEvent], error) {
		return c.commands.AttachCommand(ctx, connect.NewRequest(end))
	}
	for range maxUnfreed {
		_, err := call(ctx, c, c.commands.RemoveCommand, &v1.CommandRequest{Name: end.Name, Id: end.Id, Started: end.Started, ForGood: named && end.Durable})
		if !named || connect.CodeOf(err) != connect.CodeFailedPrecondition {
			return // The actor drops old output by itself.
		}
		if _, err := c.events(ctx, attach, "", func(*v1.CommandEvent) error { return nil }); err != nil {
			return
		}
	}
}

// holdWhenStalled holds a command, until release is called, once its caller has spent some time on the output. Such a
// caller may be far behind, and so be slow to learn that it has to attach again.
func (c *Client) holdWhenStalled(ctx context.Context, name, id string) (_ *timers.Stall, release func()) {
	ctx, release = context.WithCancel(ctx)
	return timers.NewStall(time.Second, func() { c.HoldCommand(ctx, name, id) }), release
}

// HoldCommand stands in for a command's owner until ctx ends: the command is not hung up, and none of its output is dropped.
func (c *Client) HoldCommand(ctx context.Context, name, id string) {
	for ; ctx.Err() == nil; _ = timers.Sleep(ctx, time.Second) {
		_, _ = call(about(ctx, name), c, c.commands.HoldCommand, &v1.CommandRequest{Name: name, Id: id}) // The caller learns of a failure by itself.
	}
}

// AttachCommand passes a command's events after a cursor to emit, up to its exit code,
// which it returns. An empty cursor is the beginning of the output.
func (c *Client) AttachCommand(ctx context.Context, name, id, cursor string, emit func(*v1.CommandEvent) error) (exitCode int, err error) {
	ctx = about(ctx, name)
	meant, err := c.started(ctx, name, id)
	if err != nil {
		return 0, err
	}
	return c.attach(ctx, &v1.AttachCommandRequest{Name: name, Id: id, Cursor: cursor, Started: meant}, emit)
}

// AttachCommandWith is [Client.AttachCommand] with all the options.
func (c *Client) AttachCommandWith(ctx context.Context, req *v1.AttachCommandRequest, emit func(*v1.CommandEvent) error) (exitCode int, err error) {
	return c.attach(about(ctx, req.Name), proto.CloneOf(req), emit)
}

func (c *Client) attach(ctx context.Context, req *v1.AttachCommandRequest, emit func(*v1.CommandEvent) error) (exitCode int, err error) {
	pass := emit
	if req.Owner {
		stall, release := c.holdWhenStalled(ctx, req.Name, req.Id)
		defer release()
		pass = func(e *v1.CommandEvent) error { return stall.Do(func() error { return emit(e) }) }
	}
	return c.events(ctx, func(ctx context.Context, cursor string, started *timestamppb.Timestamp) (*connect.ServerStreamForClient[v1.CommandEvent], error) {
		req.Cursor, req.Started = cursor, cmp.Or(started, req.Started)
		return c.commands.AttachCommand(ctx, connect.NewRequest(req))
	}, req.Cursor, pass)
}

// events follows a command, and opens its stream again at the last cursor after a break.
func (c *Client) events(ctx context.Context, open func(ctx context.Context, cursor string, started *timestamppb.Timestamp) (*connect.ServerStreamForClient[v1.CommandEvent], error),
	cursor string, emit func(*v1.CommandEvent) error,
) (exitCode int, err error) {
	var started *timestamppb.Timestamp
	ctx = rpc.WithBegan(ctx)
	err = c.retryStream(ctx, func(served *bool) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := open(ctx, cursor, started)
		if err != nil {
			return err
		}
		defer func() { cancel(); stream.Close() }()
		for stream.Receive() {
			cursor, exitCode, *served = cmp.Or(stream.Msg().Cursor, cursor), int(stream.Msg().GetExitCode()), true
			started = cmp.Or(stream.Msg().GetAttached().GetStarted(), started)
			if err := emit(stream.Msg()); err != nil {
				return localError{err}
			}
		}
		return stream.Err()
	})
	return exitCode, err
}

// WaitCommand returns a command's exit code and the end of its output, once it has ended.
// It means the command that has the ID now, and no earlier one that a failover or rollback brings back.
func (c *Client) WaitCommand(ctx context.Context, name, id string) (*v1.WaitCommandResponse, error) {
	ctx = about(ctx, name)
	started, err := c.started(ctx, name, id)
	if err != nil {
		return nil, err
	}
	return call(ctx, c, c.commands.WaitCommand, &v1.CommandRequest{Name: name, Id: id, Started: started})
}

// started returns what tells the command that has an ID now from any other, for a call that may have to be repeated.
// It returns nil if the actor does not run: the call itself is then refused, or answered from its saved state.
func (c *Client) started(ctx context.Context, name, id string) (*timestamppb.Timestamp, error) {
	res, err := call(ctx, c, c.commands.ListCommands, &v1.ListCommandsRequest{Name: name})
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		return nil, nil
	}
	for _, found := range res.GetCommands() {
		if found.Id == id {
			return found.Started, nil
		}
	}
	return &timestamppb.Timestamp{}, err // No command began then.
}

// Commands lists an actor's commands, oldest first.
func (c *Client) Commands(ctx context.Context, name string) ([]*v1.Command, error) {
	res, err := call(about(ctx, name), c, c.commands.ListCommands, &v1.ListCommandsRequest{Name: name})
	return res.GetCommands(), err
}

// WriteCommand gives a command input, and returns how much it has taken in all.
// The input goes at the end, once, so goroutines may write side by side. Without req.Started, the command is looked up first.
// With an offset and no request id, it fails with [connect.CodeAborted] if the command has taken more, as after a lost answer.
func (c *Client) WriteCommand(ctx context.Context, req *v1.WriteCommandRequest) (_ uint64, err error) {
	own := req.RequestId != ""
	if ctx, req = about(ctx, req.Name), proto.CloneOf(req); req.Offset == nil { // An id would change what an offset means.
		req = identified(req)
	}
	if req.Started == nil {
		if req.Started, err = c.started(ctx, req.Name, req.Id); err != nil {
			return 0, err
		}
	}
	res, err := callAsItIs(ctx, c, func(ctx context.Context, call *connect.Request[v1.WriteCommandRequest]) (*connect.Response[v1.WriteCommandResponse], error) {
		if own {
			call.Header().Set(rpc.ReusableHeader, "yes")
		}
		return c.commands.WriteCommand(ctx, call)
	}, req)
	return res.GetStdinOffset(), err
}

// SignalCommand signals a command's process group.
func (c *Client) SignalCommand(ctx context.Context, name, id string, signal int) error {
	ctx = about(ctx, name)
	started, err := c.started(ctx, name, id)
	if err == nil {
		_, err = call(ctx, c, c.commands.SignalCommand, &v1.SignalCommandRequest{Name: name, Id: id, Signal: int32(signal), Started: started})
	}
	return err
}

// SignalCommandWith is [Client.SignalCommand] with all the options.
func (c *Client) SignalCommandWith(ctx context.Context, req *v1.SignalCommandRequest) error {
	_, err := call(about(ctx, req.Name), c, c.commands.SignalCommand, proto.CloneOf(req))
	return err
}

// isGone reports whether a call has failed because its command no longer exists, or its actor has exited.
func isGone(err error) bool {
	return connect.CodeOf(err) == connect.CodeNotFound || connect.CodeOf(err) == connect.CodeFailedPrecondition
}

// RemoveCommand kills a command if it runs, and frees its ID and output.
func (c *Client) RemoveCommand(ctx context.Context, name, id string) error {
	ctx = about(ctx, name)
	started, err := c.started(ctx, name, id)
	if err == nil {
		_, err = call(ctx, c, c.commands.RemoveCommand, &v1.CommandRequest{Name: name, Id: id, Started: started})
	}
	return err
}
