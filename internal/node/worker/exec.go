package worker

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/node/command"
)

// maxInputMessages bounds, with maxInputBytes, the input that may wait for the command.
const maxInputMessages = 65

var errDisplaced = rpc.Errorf(connect.CodeAborted, "someone else has attached to the session")

type execStream = connect.BidiStream[v1.ExecRequest, v1.ExecResponse]

// Exec implements the API.
func (w commandService) Exec(ctx context.Context, stream *execStream) error {
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	start := first.GetStart()
	from, err := command.ParseCursor(start.GetCursor())
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	a := &attachment{stream: stream, confirms: start.GetConfirms(), durable: start.GetDurable() && !start.GetSavedFiles(), done: make(chan struct{})}
	if len(start.GetArgs()) == 0 {
		a.running, a.command, err = w.findCommand(start.GetName(), start.GetSession(), start.GetStarted())
		if stdout, stderr := from.Offsets(); connect.CodeOf(err) == connect.CodeNotFound && len(start.GetAgain()) > 0 && stdout+stderr == 0 && from.Epoch() != 0 {
			a.running, a.command, err = w.startAgain(start, from.Epoch())
		}
	} else if err = w.checkTimely(start.Name, stream.RequestHeader()); err == nil {
		r := w.find(start.Name)
		if start.SavedFiles {
			var end func()
			if r, end, err = w.browse(ctx, start.Name); err != nil {
				return err
			}
			defer end()
		}
		a.running, a.command, err = r.startCommand(startOf(start, start.Args), false, 0)
	}
	if err != nil {
		return err
	}
	defer a.running.use()()
	ctx, a.cancel = context.WithCancelCause(ctx)
	defer a.cancel(nil)
	if other, ok := a.running.attached.Swap(a.command, a); ok {
		other.(*attachment).cancel(errDisplaced)
		a.command.AwaitConfirmed(ctx)
	}
	defer a.running.attached.CompareAndDelete(a.command, a)
	if start.Terminal != nil {
		_ = a.command.Resize(size(start.Terminal)) // What else fails with it is reported.
	}
	_, input, err := a.command.Write(ctx, command.Input{}) // It waits for the last write of one who was displaced.
	if err != nil {
		return a.running.commandError(err)
	}
	// Whoever starts an ephemeral command is its only reader, and without a cursor has had nothing.
	if start.Cursor == "" && (!start.Ephemeral || len(start.Args) == 0) {
		from = a.command.Unsent(cmp.Or(start.RequestId, stream.RequestHeader().Get(wire.Call)))
	}
	if from = a.command.Dated(from); a.confirms {
		a.command.Confirm(from)
		from = from.Confirming()
	}
	if err := a.send(&v1.ExecResponse{
		Kind: &v1.ExecResponse_Attached{Attached: a.command.ID}, Cursor: from.String(), StdinOffset: &input, Started: timestamppb.New(a.command.StartTime()), Confirms: a.confirms,
	}); err != nil {
		return err
	}
	return a.serve(ctx, from)
}

func startOf(start *v1.ExecStart, args []string) *v1.StartCommandRequest {
	return &v1.StartCommandRequest{
		Name: start.Name, Id: start.Session, Args: args, Env: start.Env, Dir: start.Dir, Terminal: start.Terminal, Stdin: start.Stdin, User: start.User,
		RequestId: start.RequestId, Ephemeral: start.Ephemeral,
	}
}

// startAgain starts a command that its caller has had in the epoch seen, if a failover has undone it.
func (w commandService) startAgain(start *v1.ExecStart, seen uint64) (*running, *command.Command, error) {
	req := startOf(start, start.Again)
	req.Started, req.Durable = start.Started, start.Durable
	r, c, err := w.find(start.Name).startCommand(req, false, seen)
	if connect.CodeOf(err) == connect.CodeAlreadyExists {
		err = errNoSession(start.Session)
	}
	return r, c, err
}

// An attachment joins one Exec stream to a command.
type attachment struct {
	running *running
	command *command.Command
	cancel  context.CancelCauseFunc
	// confirms and durable are as in the start.
	confirms, durable bool
	// done is closed when the client confirms the exit code.
	done chan struct{}

	// queued counts the bytes of input that wait.
	queued atomic.Int64

	mu     sync.Mutex // Orders sends.
	stream *execStream
}

func (a *attachment) send(res *v1.ExecResponse) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.stream.Send(res)
}

func (a *attachment) serve(ctx context.Context, from command.Cursor) error {
	copying, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(a.running.ctx, stop)()
	input := make(chan *v1.ExecRequest, maxInputMessages)
	go a.receive(copying, input)
	var wg sync.WaitGroup
	wg.Go(func() { a.copyInput(copying, input) })
	gate, beforeExit := a.running.gate(ctx, a.command, a.durable)
	code, err := a.running.read(copying, a.command, command.Owner, from, gate, a.sendOutput)
	stop()
	wg.Wait() // All input that was written is acknowledged before the last message.

	if err == nil {
		if err := beforeExit(); err != nil {
			return err
		}
		if err := a.send(&v1.ExecResponse{Kind: &v1.ExecResponse_ExitCode{ExitCode: int32(code)}}); err != nil {
			return err
		}
		select {
		case <-a.done:
			// If the actor has left, the caller comes again or the command is retired there.
			if (a.command.Background || a.running.Commands().Remove(a.command) == nil) && a.confirms {
				if err := a.running.secure(ctx, a.durable); err != nil { // A failover would give its result to the next user of the name.
					return err
				}
				return a.send(&v1.ExecResponse{Kind: &v1.ExecResponse_Freed{Freed: true}})
			}
		case <-ctx.Done():
		case <-time.After(time.Minute):
		}
		return nil
	}
	if a.running.phase.Load() == cutting && !errors.Is(err, command.ErrRemoved) {
		select { // The command may learn of a handover first.
		case <-a.running.ctx.Done():
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
	switch {
	case ctx.Err() != nil:
		if errors.Is(context.Cause(ctx), errDisplaced) {
			a.command.AwaitConfirmed(a.running.ctx)
		}
		return context.Cause(ctx)
	case a.running.handedOver.Load():
		return a.send(&v1.ExecResponse{Kind: &v1.ExecResponse_Moved{Moved: true}})
	}
	return a.running.commandError(err)
}

func (a *attachment) sendOutput(e command.Event) error {
	m := &v1.ExecResponse{Kind: &v1.ExecResponse_Stdout{Stdout: e.Data}, Cursor: e.Cursor.String()}
	if e.Gap != "" {
		m.Kind, m.Skipped = &v1.ExecResponse_Gap{Gap: e.Gap}, e.Skipped
	} else if e.Stderr {
		m.Kind = &v1.ExecResponse_Stderr{Stderr: e.Data}
	}
	return a.send(m)
}

// receive handles the client's messages. Input is queued, so that a signal can overtake it.
func (a *attachment) receive(ctx context.Context, input chan<- *v1.ExecRequest) {
	for {
		req, err := a.stream.Receive()
		if err != nil {
			return
		}
		// If a resize or a signal fails, the instance is ending, and the output says how.
		switch kind := req.Kind.(type) {
		case *v1.ExecRequest_Resize:
			_ = a.command.Resize(size(kind.Resize))
		case *v1.ExecRequest_Signal:
			if err := checkSignal(kind.Signal); err != nil {
				a.cancel(err)
				return
			}
			insist(ctx, func() error {
				err := a.command.Signal(unix.Signal(kind.Signal))
				if errors.Is(err, engine.ErrFrozen) || obstacle.In(err) { // Nothing was sent.
					return err
				}
				return nil
			})
		case *v1.ExecRequest_Had:
			had, err := command.ParseCursor(kind.Had)
			if err != nil {
				a.cancel(connect.NewError(connect.CodeInvalidArgument, err))
				return
			}
			a.command.Confirm(had)
		case *v1.ExecRequest_Done:
			close(a.done)
			return
		case *v1.ExecRequest_Stdin, *v1.ExecRequest_CloseStdin:
			if a.queued.Add(int64(len(req.GetStdin()))) > maxInputBytes || len(input) == cap(input) {
				a.cancel(rpc.Errorf(connect.CodeResourceExhausted, "too much input is unacknowledged: wait for stdin_written"))
				return
			}
			input <- req
		}
	}
}

// copyInput stops when the command takes no more, which holds back the client as a pipe would.
func (a *attachment) copyInput(ctx context.Context, input <-chan *v1.ExecRequest) {
	for {
		var req *v1.ExecRequest
		select {
		case req = <-input:
		case <-ctx.Done():
			return
		}
		if req.GetCloseStdin() {
			insist(ctx, a.command.CloseInput)
			continue
		}
		start, end, err := a.command.Write(ctx, command.Input{Data: req.GetStdin()})
		n := end - start
		a.queued.Add(-int64(n))
		if errors.Is(err, command.ErrInputInDoubt) {
			a.cancel(a.running.commandError(err))
		}
		if n > 0 && a.send(&v1.ExecResponse{Kind: &v1.ExecResponse_StdinWritten{StdinWritten: uint32(n)}}) != nil || err != nil {
			return
		}
	}
}

// insist repeats what a frozen or busy actor refuses. If ctx ends first, the output says why.
func insist(ctx context.Context, try func() error) {
	_ = retry.Do(ctx, 10*time.Millisecond, time.Second, try)
}
