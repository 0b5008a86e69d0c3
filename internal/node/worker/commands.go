package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/wire"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/host/fileop"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

const (
	maxInputBytes = 1 << 20
	// waitingInput is how many bytes the writes to all of a worker's commands may hold.
	waitingInput = 256 << 20
	maxSignal    = 64
	// saveFor is how long the checkpoints for a durable call may keep failing.
	saveFor = 10 * time.Second
)

// A commandService runs users' commands in actors.
type commandService struct{ *worker }

// startCommand starts a command, or finds the one with its ID. If its request has run before, it returns the instance with the error.
// Unless seen is 0 the caller has had the command in that epoch, and it starts again only as [command.Again] allows.
func (r *running) startCommand(req *v1.StartCommandRequest, background bool, seen uint64) (*running, *command.Command, error) {
	if !r.live() {
		return nil, nil, errGone
	}
	if seen != 0 && r.losses.Load() == nil {
		return nil, nil, errGone
	}
	defer r.use()()
	if r.phase.Load() == cutting { // It would wait for the stopped actor without a limit, and its controller's wait has one.
		return nil, nil, errGone
	}
	if err := cmp.Or(spec.ValidateName(req.Id), spec.ValidateCommand(req.Args, req.Env)); err != nil {
		return nil, nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if req.Started != nil && req.RequestId == "" { // Only by a request id could a new command pass for the one that is meant.
		if c := r.Commands().Get(req.Id); c != nil && isMeant(c, req.Started) {
			return r, c, nil
		}
		return nil, nil, errNoSession(req.Id)
	}
	s := command.Spec{ID: req.Id, Args: req.Args, Env: req.Env, Dir: req.Dir, User: req.User, Stdin: req.Stdin, TTY: req.Terminal != nil, Background: background, Request: req.RequestId}
	s.Login, s.Ephemeral, s.AllOutput, s.Timeout = req.Login, req.Ephemeral, req.AllOutput, req.Timeout.AsDuration()
	if seen != 0 {
		s.Again = r.describeAgain(req, seen)
	}
	s.Rows, s.Cols = size(req.Terminal)
	c, err := r.Commands().Start(s)
	if ran, ok := errors.AsType[*command.RanError](err); ok {
		return r, nil, errRan(ran)
	}
	if errors.Is(err, command.ErrUndone) {
		refusal := connect.NewError(connect.CodeNotFound, err)
		refusal.Meta().Set(wire.RolledBack, "yes")
		return nil, nil, refusal
	}
	if errors.Is(err, command.ErrLostEarlier) && req.Args[0] == fileop.Path { // For a file call, not_found is about its file.
		return nil, nil, connect.NewError(connect.CodeAborted, err)
	}
	if errors.Is(err, command.ErrStranger) || errors.Is(err, command.ErrNotUndone) || errors.Is(err, command.ErrLostEarlier) {
		return nil, nil, connect.NewError(connect.CodeNotFound, err)
	}
	if err == nil && !c.Serves(req.RequestId) && !isMeant(c, req.Started) {
		return nil, nil, errNoSession(req.Id)
	}
	if errors.Is(err, command.ErrTaken) {
		return nil, nil, rpc.Errorf(connect.CodeAlreadyExists, "%w; free the name with stet command rm, or choose another", err)
	}
	if errors.Is(err, command.ErrNoRoom) {
		return nil, nil, rpc.Errorf(connect.CodeResourceExhausted, "%w: end some, remove files, or move the actor", err)
	}
	if errors.Is(err, engine.ErrSessions) {
		return nil, nil, connect.NewError(connect.CodeResourceExhausted, err)
	}
	if obstacle.In(err) || errors.Is(err, engine.ErrClosed) || errors.Is(err, sandbox.ErrGone) { // As when the actor is just exiting.
		return nil, nil, r.explain(connect.CodeUnavailable, err)
	}
	if errors.Is(err, unix.EAGAIN) {
		err = fmt.Errorf("%w: the actor may have reached its limit of %d processes and threads", err, spec.MaxTasks)
	}
	if err != nil {
		return nil, nil, r.explain(connect.CodeInvalidArgument, err)
	}
	return r, c, nil
}

// describeAgain needs the instance's losses.
func (r *running) describeAgain(req *v1.StartCommandRequest, seen uint64) *command.Again {
	again := &command.Again{Seen: seen, RolledBack: r.rolledBack(seen), Durable: req.Durable || r.held}
	again.FailedOver = slices.ContainsFunc(*r.losses.Load(), func(l heads.Loss) bool { return !l.Requested() && l.Epoch >= seen })
	if req.Started != nil {
		again.Started = req.Started.AsTime().UnixNano()
	}
	return again
}

// rolledBack reports whether a user's rollback may have ended that epoch or a later one.
func (r *running) rolledBack(since uint64) bool {
	losses := r.losses.Load()
	return losses == nil || wire.RolledBackSince(*losses, since)
}

// checkTimely refuses a change that a controller had begun to pass on before the actor's last rollback or restart.
// That has made the actor forget whether the request was served.
func (w commandService) checkTimely(actor string, header http.Header) error {
	found, _ := strconv.ParseUint(header.Get(wire.FoundIn), 10, 64) // An older controller does not say.
	r := w.find(actor)
	if found == 0 {
		return nil
	} else if r == nil || r.epoch > found && r.losses.Load() == nil {
		return errGone
	} else if r.epoch <= found || !r.rolledBack(found) {
		return nil
	}
	refusal := connect.NewError(connect.CodeUnavailable, errors.New("the actor was rolled back or restarted while the call was on its way: repeat it"))
	refusal.Meta().Set(wire.FoundIn, strconv.FormatUint(found, 10))
	return refusal
}

// read is [command.Command.Read] for a cursor that a caller has brought.
func (r *running) read(ctx context.Context, c *command.Command, role command.Role, from command.Cursor, gate command.Gate, emit func(command.Event) error) (int, error) {
	if r.rolledBack(from.Epoch()) {
		from = from.Branched()
	}
	return c.ReadThrough(ctx, role, from, gate, emit)
}

// gate returns what a reader's output waits for, and what its exit code then waits for.
func (r *running) gate(ctx context.Context, c *command.Command, durable bool) (_ command.Gate, beforeExit func() error) {
	hold, beforeExit := &command.Hold{Actor: r.Protector(), Heard: r.live}, func() error { return nil }
	if durable && !r.held { // Otherwise the read waits.
		beforeExit = sync.OnceValue(func() error { return r.secure(ctx, true) })
		hold.Save = sync.OnceFunc(func() { go beforeExit() }) //nolint:errcheck // The next call has the error.
	}
	// A terminal's reader waits for each echo, and outlives a gap. A file call writes the same again.
	if isFileCall := len(c.Args) > 0 && c.Args[0] == fileop.Path; r.held || hold.Actor == nil || c.TTY || isFileCall {
		return command.Saving(r.release), beforeExit
	}
	return hold.Gate, beforeExit
}

// isMeant reports whether c is the command that began at that time, if the caller gives one. A restore can bring back an earlier one with the same ID.
func isMeant(c *command.Command, started *timestamppb.Timestamp) bool {
	return started == nil || started.AsTime().Equal(c.StartTime())
}

func errRan(ran *command.RanError) *connect.Error {
	refusal := connect.NewError(connect.CodeAlreadyExists, ran)
	refusal.Meta().Set(wire.ExitCode, strconv.Itoa(ran.Exit))
	if ran.KilledLate {
		refusal.Meta().Set(wire.KilledLate, "yes")
	}
	return refusal
}

func errNoSession(id string) error {
	return rpc.Errorf(connect.CodeNotFound, "the actor has no session %.80s: the command was removed, or began after the generation that the actor was restored from", id)
}

func (w commandService) findCommand(actor, id string, started *timestamppb.Timestamp) (*running, *command.Command, error) {
	r := w.find(actor)
	if !r.live() || r.Err() != nil {
		return nil, nil, errGone
	}
	defer r.use()()
	c := r.Commands().Get(id)
	if c == nil || !isMeant(c, started) {
		return nil, nil, errNoSession(id)
	}
	return r, c, nil
}

// commandError gives the failure of a call on a command its code.
func (r *running) commandError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, command.ErrRemoved):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, command.ErrInputUndone):
		return connect.NewError(connect.CodeOutOfRange, err)
	case errors.Is(err, command.ErrInputDiffers), errors.Is(err, command.ErrInputOverlaps), errors.Is(err, command.ErrInputForgotten), errors.Is(err, command.ErrSignalInDoubt):
		return connect.NewError(connect.CodeAborted, err)
	case errors.Is(err, command.ErrInputClosed):
		return r.explain(connect.CodeFailedPrecondition, err)
	}
	return r.explain(connect.CodeInternal, err)
}

// secure returns, if durable is set or the actor's connections are, once a checkpoint holds all that the actor has done so far.
func (r *running) secure(ctx context.Context, durable bool) error {
	defer r.use()()
	if !durable {
		return r.commandError(r.release(ctx))
	}
	brief, cancel := context.WithTimeout(ctx, saveFor)
	defer cancel()
	if r.Save(brief, r.Now()) == nil {
		return nil
	}
	limit := transferTimeout(r.Status().Memory)
	patient, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if _, err := r.Checkpoint(patient, ""); err != nil && patient.Err() != nil && ctx.Err() == nil { // This waits for a slow upload, or tells the cause.
		return rpc.Errorf(connect.CodeAborted, "the call has taken effect, but a failover would undo it, as the actor was not saved within %v: check the store", limit)
	} else if err != nil {
		return r.explain(connect.CodeAborted, fmt.Errorf("the call has taken effect, but a failover would undo it, as the actor cannot be saved: %w", err))
	}
	return nil
}

func size(t *v1.TerminalSize) (rows, cols uint16) {
	return uint16(min(t.GetRows(), math.MaxUint16)), uint16(min(t.GetCols(), math.MaxUint16))
}

func describeCommand(c *command.Snapshot) *v1.Command {
	m := &v1.Command{Id: c.ID, Args: c.Args, Pid: int32(c.Pid), Terminal: c.TTY, Started: timestamppb.New(c.StartTime()), StdinOffset: c.Input, EndCursor: c.End.String()}
	if c.Exit != nil {
		m.ExitCode = new(int32(*c.Exit))
	}
	return m
}

func checkSignal(signal int32) error {
	if signal < 1 || signal > maxSignal {
		return rpc.Errorf(connect.CodeInvalidArgument, "invalid signal %d: use 1 to %d", signal, maxSignal)
	}
	return nil
}

// StartCommand implements the API.
func (w commandService) StartCommand(ctx context.Context, req *connect.Request[v1.StartCommandRequest]) (*connect.Response[v1.Command], error) {
	if wantsSavedAnswer(req) {
		return w.savedStart(ctx, req.Msg)
	}
	if err := w.checkTimely(req.Msg.Name, req.Header()); err != nil {
		return nil, err
	}
	r, c, err := w.find(req.Msg.Name).startCommand(req.Msg, true, 0)
	var started *v1.Command
	if err == nil {
		started = describeCommand(c.Snapshot())
	}
	if r != nil {
		err = cmp.Or(r.secure(ctx, req.Msg.Durable), err)
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(started), nil
}

// RunCommand implements the API.
func (w commandService) RunCommand(ctx context.Context, req *connect.Request[v1.StartCommandRequest], stream *connect.ServerStream[v1.CommandEvent]) error {
	from, err := command.ParseCursor(req.Msg.Cursor)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	var seen uint64
	if req.Header().Get(wire.RolledBack) != "" {
		if seen = from.Epoch(); seen == 0 {
			err = w.checkTimely(req.Msg.Name, req.Header())
		}
	}
	if err != nil {
		return err
	}
	r, c, err := w.find(req.Msg.Name).startCommand(req.Msg, false, seen)
	if err != nil && r != nil {
		return cmp.Or(r.secure(ctx, req.Msg.Durable), err)
	} else if err != nil {
		return err
	}
	defer r.use()()
	return r.streamCommand(ctx, c, command.Owner, from, req.Msg.Durable, stream)
}

// AttachCommand implements the API.
func (w commandService) AttachCommand(ctx context.Context, req *connect.Request[v1.AttachCommandRequest], stream *connect.ServerStream[v1.CommandEvent]) error {
	from, err := command.ParseCursor(req.Msg.Cursor)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	r, c, err := w.findCommand(req.Msg.Name, req.Msg.Id, req.Msg.Started)
	if err != nil {
		return err
	}
	defer r.use()()
	return r.streamCommand(ctx, c, command.Role(req.Msg.Owner), from, req.Msg.Durable, stream)
}

// HoldCommand implements the API.
func (w commandService) HoldCommand(ctx context.Context, req *connect.Request[v1.CommandRequest]) (*connect.Response[v1.Command], error) {
	r, c, err := w.findCommand(req.Msg.Name, req.Msg.Id, req.Msg.Started)
	if err != nil {
		return nil, err
	}
	defer r.use()()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	return nil, r.commandError(c.Hold(ctx))
}

func (r *running) streamCommand(ctx context.Context, c *command.Command, role command.Role, from command.Cursor, durable bool, stream *connect.ServerStream[v1.CommandEvent]) error {
	// By its cursor a reader that comes back shows that it was attached, even if it has had no output.
	from = c.Dated(from)
	attached := describeCommand(c.Snapshot())
	if attached.ExitCode != nil {
		if err := r.secure(ctx, false); err != nil {
			return err
		}
	}
	if err := stream.Send(&v1.CommandEvent{Kind: &v1.CommandEvent_Attached{Attached: attached}, Cursor: from.String()}); err != nil {
		return err
	}
	gate, beforeExit := r.gate(ctx, c, durable)
	code, err := r.read(ctx, c, role, from, gate, func(e command.Event) error {
		m := &v1.CommandEvent{Kind: &v1.CommandEvent_Stdout{Stdout: e.Data}, Cursor: e.Cursor.String()}
		if e.Gap != "" {
			m.Kind = &v1.CommandEvent_Gap{Gap: e.Gap}
			m.StdoutOffset, m.StderrOffset = e.Cursor.Offsets()
		} else if e.Stderr {
			m.Kind = &v1.CommandEvent_Stderr{Stderr: e.Data}
		}
		return stream.Send(m)
	})
	if err != nil {
		return r.commandError(err)
	}
	if err := beforeExit(); err != nil {
		return err
	}
	return stream.Send(&v1.CommandEvent{Kind: &v1.CommandEvent_ExitCode{ExitCode: int32(code)}})
}

// ListCommands implements the API.
func (w commandService) ListCommands(ctx context.Context, req *connect.Request[v1.ListCommandsRequest]) (*connect.Response[v1.ListCommandsResponse], error) {
	r := w.find(req.Msg.Name)
	if !r.live() {
		return nil, errGone
	}
	res := &v1.ListCommandsResponse{}
	for _, c := range r.Commands().List() {
		res.Commands = append(res.Commands, describeCommand(c.Snapshot()))
	}
	return connect.NewResponse(res), r.secure(ctx, false)
}

// WriteCommand implements the API.
func (w commandService) WriteCommand(ctx context.Context, req *connect.Request[v1.WriteCommandRequest]) (*connect.Response[v1.WriteCommandResponse], error) {
	m := req.Msg
	if len(m.Stdin) > maxInputBytes {
		return nil, rpc.Errorf(connect.CodeInvalidArgument, "%d bytes of input are too many for one call: send at most %d", len(m.Stdin), maxInputBytes)
	}
	if wantsSavedAnswer(req) {
		return w.savedWrite(ctx, m, req.Header().Get(wire.Fresh) != "")
	}
	if err := w.checkTimely(m.Name, req.Header()); err != nil {
		return nil, err
	}
	r, c, err := w.findCommand(m.Name, m.Id, m.Started)
	if err != nil {
		return nil, err
	}
	free := w.inputs.TryMany(r.owner(), proto.Size(m))
	if free == nil {
		return nil, rpc.Errorf(connect.CodeResourceExhausted, "too many writes wait for this actor's commands to read their input: wait for some to end")
	}
	defer free()
	defer r.use()()
	if m.Resize != nil {
		err = c.Resize(size(m.Resize))
	}
	var start, end uint64
	if err == nil {
		in := command.Input{Data: m.Stdin, Request: m.RequestId, At: m.Offset, Fresh: req.Header().Get(wire.Fresh) != ""}
		if call := req.Header().Get(wire.Call); call != "" && in.Request == "" {
			in.Request, in.Exact = call, true
		}
		in.Reusable = req.Header().Get(rpc.ReusableHeader) != ""
		if in.Repeated = req.Header().Get(wire.Repeated) != ""; in.Repeated && m.GetOffset() == wire.NoOffset {
			in.At = nil
		}
		if ms, err := strconv.ParseInt(req.Header().Get(wire.Age), 10, 64); err == nil {
			in.Began = time.Now().Add(-time.Duration(ms) * time.Millisecond)
		}
		start, end, err = c.Write(ctx, in)
	}
	if err == nil && m.CloseStdin {
		err = c.CloseInput()
	}
	if err = r.commandError(err); err == nil {
		err = r.secure(ctx, m.Durable)
	}
	if err != nil && end > start {
		refusal := connect.NewError(connect.CodeOf(err), errors.New(rpc.Message(err)))
		refusal.Meta().Set(wire.InputOffset, strconv.FormatUint(start, 10))
		return nil, refusal
	}
	return connect.NewResponse(&v1.WriteCommandResponse{StdinOffset: end}), err
}

// SignalCommand implements the API.
func (w commandService) SignalCommand(ctx context.Context, req *connect.Request[v1.SignalCommandRequest]) (*connect.Response[v1.Command], error) {
	signal := cmp.Or(req.Msg.Signal, int32(unix.SIGKILL))
	if err := checkSignal(signal); err != nil {
		return nil, err
	}
	m := req.Msg
	if wantsSavedAnswer(req) {
		return w.savedOnce(ctx, m.Name, m.Id, m.RequestId)
	}
	if err := w.checkTimely(m.Name, req.Header()); err != nil {
		return nil, err
	}
	r, before, err := w.onCommand(m.Name, m.Id, m.RequestId, m.Started, func(_ *running, c *command.Command) error { return c.SignalFor(m.RequestId, unix.Signal(signal)) })
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(before), r.secure(ctx, m.Durable)
}

// RemoveCommand implements the API.
func (w commandService) RemoveCommand(ctx context.Context, req *connect.Request[v1.CommandRequest]) (*connect.Response[v1.Command], error) {
	if wantsSavedAnswer(req) {
		return w.savedOnce(ctx, req.Msg.Name, req.Msg.Id, req.Msg.RequestId)
	}
	if err := w.checkTimely(req.Msg.Name, req.Header()); err != nil {
		return nil, err
	}
	r, before, err := w.onCommand(req.Msg.Name, req.Msg.Id, req.Msg.RequestId, req.Msg.Started, func(r *running, c *command.Command) error {
		if req.Msg.HangUp {
			return r.Commands().HangUp(c)
		}
		return r.Commands().Remove(c)
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(before), r.secure(ctx, req.Msg.ForGood)
}

// onCommand acts on a command once for each request, and describes it as it was before. A repetition gives only its ID.
func (w commandService) onCommand(actor, id, request string, started *timestamppb.Timestamp, act func(*running, *command.Command) error) (*running, *v1.Command, error) {
	r, before := w.find(actor), &v1.Command{Id: id}
	if !r.live() {
		return nil, nil, errGone
	}
	var refusal error
	err := r.Commands().Once(request, func() error {
		var c *command.Command
		if _, c, refusal = w.findCommand(actor, id, started); refusal != nil {
			return refusal
		}
		before = describeCommand(c.Snapshot())
		return act(r, c)
	})
	return r, before, cmp.Or(refusal, r.commandError(err))
}
