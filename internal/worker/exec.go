package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/rpc"
	"github.com/stet-run/stet/internal/spec"
	"github.com/stet-run/stet/internal/timers"
)

const (
	// keepEnded is how long the output and exit code of a command wait for someone to attach.
	keepEnded = 10 * time.Minute
	// The input that may wait for the command.
	maxInputMessages, maxInputBytes = 65, 1 << 20
	outputChunk                     = 64 << 10
	maxSignal                       = 64
)

var errDisplaced = rpc.Errorf(connect.CodeAborted, "someone else has attached to the session")

// A session has at most one attachment at a time.
type session struct {
	Session
	// displace, which running.mu guards, ends the newest attachment.
	displace context.CancelCauseFunc
	attached atomic.Int32
	// reading and writing keep a displaced attachment apart from the next. They
	// are not held for a send, which a client that has stopped can block for ever.
	reading, writing sync.Mutex
	// stopReaper is called once the session is freed.
	stopReaper context.CancelFunc
}

// keep records a session, and frees it if nobody comes for it after its end.
func (r *running) keep(in Session) *session {
	ctx, cancel := context.WithCancel(r.ctx)
	s := &session{Session: in, displace: func(error) {}, stopReaper: cancel}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sessions[s.ID()] = s
	go func() {
		for _, err := s.Wait(ctx); err == nil && timers.Sleep(ctx, keepEnded) == nil; {
			if s.attached.Load() == 0 {
				r.free(s)
			}
		}
	}()
	return s
}

func (s *session) read(ctx context.Context, p []byte) (n int, stderr bool, err error) {
	s.reading.Lock()
	defer s.reading.Unlock()
	if ctx.Err() != nil {
		return 0, false, ctx.Err()
	}
	return s.ReadOutput(ctx, p)
}

func (s *session) write(ctx context.Context, p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	return s.WriteInput(ctx, p)
}

func (r *running) free(s *session) {
	s.stopReaper()
	if err := s.Forget(); err != nil && r.live() {
		slog.Warn("cannot free a session", "actor", r.ID(), "error", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.sessions, s.ID())
}

// session finds the session that start names, or starts it.
func (r *running) session(start *v1.ExecStart) (*session, error) {
	if err := spec.ValidateName(start.Session); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	r.starting.Lock()
	defer r.starting.Unlock()
	r.mu.Lock()
	s := r.sessions[start.Session]
	r.mu.Unlock()
	switch {
	case s != nil:
		return s, nil
	case len(start.Args) == 0:
		return nil, rpc.Errorf(connect.CodeNotFound, "the actor has no session %s: it has ended, or began after the generation that the actor was restored from", start.Session)
	}
	cmd := engine.Command{Args: start.Args, Env: start.Env, Dir: start.Dir, Stdin: start.Stdin, TTY: start.Terminal != nil}
	cmd.Rows, cmd.Cols = size(start.Terminal)
	in, err := r.Exec(r.ctx, start.Session, cmd)
	if errors.Is(err, unix.EAGAIN) {
		err = fmt.Errorf("%w: the actor may have reached its limit of %d processes and threads", err, spec.MaxTasks)
	}
	if err != nil {
		return nil, r.explain(connect.CodeInvalidArgument, err)
	}
	return r.keep(in), nil
}

func size(t *v1.TerminalSize) (rows, cols uint16) {
	return uint16(min(t.GetRows(), math.MaxUint16)), uint16(min(t.GetCols(), math.MaxUint16))
}

type execStream = connect.BidiStream[v1.ExecRequest, v1.ExecResponse]

// Exec implements the API.
func (w *worker) Exec(ctx context.Context, stream *execStream) error {
	first, err := stream.Receive()
	if err != nil {
		return err
	}
	start := first.GetStart()
	r := w.find(start.GetName())
	if !r.live() {
		return errGone
	}
	defer r.use()()
	s, err := r.session(start)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.mu.Lock()
	s.displace(errDisplaced)
	s.displace = cancel
	r.mu.Unlock()
	s.attached.Add(1)
	defer s.attached.Add(-1)
	if start.Terminal != nil {
		_ = s.Resize(size(start.Terminal)) // What else fails with it is reported.
	}
	a := &attachment{running: r, session: s, stream: stream, cancel: cancel, done: make(chan struct{})}
	return a.serve(ctx)
}

// An attachment joins one stream to a session.
type attachment struct {
	running *running
	session *session
	cancel  context.CancelCauseFunc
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

func (a *attachment) serve(ctx context.Context) error {
	if err := a.send(&v1.ExecResponse{Kind: &v1.ExecResponse_Attached{Attached: a.session.ID()}}); err != nil {
		return err
	}
	copying, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(a.running.ctx, stop)()
	input := make(chan *v1.ExecRequest, maxInputMessages)
	go a.receive(input)
	var wg sync.WaitGroup
	wg.Go(func() { a.copyInput(copying, input) })
	code, err := a.copyOutput(copying)
	stop()
	wg.Wait() // All input that was written is acknowledged before the last message.

	if err == nil {
		if err := a.send(&v1.ExecResponse{Kind: &v1.ExecResponse_ExitCode{ExitCode: int32(code)}}); err != nil {
			return err
		}
		select {
		case <-a.done:
			a.running.free(a.session)
		case <-ctx.Done():
		case <-time.After(time.Minute):
		}
		return nil
	}
	if a.running.phase.Load() == cutting {
		select { // The session may learn of a handover first.
		case <-a.running.ctx.Done():
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case a.running.handedOver.Load():
		return a.send(&v1.ExecResponse{Kind: &v1.ExecResponse_Moved{Moved: true}})
	}
	return a.running.explain(connect.CodeInternal, err)
}

// receive handles the client's messages. Input is queued, so that a signal can overtake it.
func (a *attachment) receive(input chan<- *v1.ExecRequest) {
	for {
		req, err := a.stream.Receive()
		if err != nil {
			return
		}
		// If a resize or a signal fails, the session is ending, and the output says how.
		switch kind := req.Kind.(type) {
		case *v1.ExecRequest_Resize:
			_ = a.session.Resize(size(kind.Resize))
		case *v1.ExecRequest_Signal:
			if kind.Signal < 1 || kind.Signal > maxSignal {
				a.cancel(rpc.Errorf(connect.CodeInvalidArgument, "invalid signal %d: use 1 to %d", kind.Signal, maxSignal))
				return
			}
			_ = a.session.Signal(unix.Signal(kind.Signal))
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
			_ = a.session.CloseInput() // It may have been closed before a move.
			continue
		}
		n, err := a.session.write(ctx, req.GetStdin())
		a.queued.Add(-int64(n))
		if n > 0 && a.send(&v1.ExecResponse{Kind: &v1.ExecResponse_StdinWritten{StdinWritten: uint32(n)}}) != nil || err != nil {
			return
		}
	}
}

func (a *attachment) copyOutput(ctx context.Context) (exitCode int, _ error) {
	for buf := make([]byte, outputChunk); ; {
		n, stderr, err := a.session.read(ctx, buf)
		if n > 0 {
			res := &v1.ExecResponse{Kind: &v1.ExecResponse_Stdout{Stdout: buf[:n]}}
			if stderr {
				res.Kind = &v1.ExecResponse_Stderr{Stderr: buf[:n]}
			}
			if err := a.send(res); err != nil {
				return 0, err
			}
		}
		if errors.Is(err, io.EOF) {
			code, err := a.session.Wait(ctx)
			if err == nil && (a.running.Err() != nil || a.running.handedOver.Load()) {
				err = errGone // It may have been ended with its instance, and live on in the next.
			}
			return code, err
		}
		if err != nil {
			return 0, err
		}
	}
}
