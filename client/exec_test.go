package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

// A signalled is a cluster with one command, which ends with the input's end or with a code that is sent to exit.
type signalled struct {
	api.CommandServiceClient
	onSignal func(ctx context.Context, signal syscall.Signal) error
	exit     chan int32
	// fed is closed when input or its end has arrived.
	fed chan struct{}
}

func newSignalled() *signalled {
	return &signalled{exit: make(chan int32, 2), fed: make(chan struct{})}
}

func (s *signalled) SignalCommand(ctx context.Context, req *connect.Request[v1.SignalCommandRequest]) (*connect.Response[v1.Command], error) {
	return connect.NewResponse(&v1.Command{}), s.onSignal(ctx, syscall.Signal(req.Msg.Signal))
}

func (s *signalled) serve(ctx context.Context, stream *connect.BidiStream[v1.ExecRequest, v1.ExecResponse]) error {
	_, err := stream.Receive()
	if err := errors.Join(err, stream.Send(&v1.ExecResponse{Kind: &v1.ExecResponse_Attached{Attached: "s"}, StdinOffset: new(uint64(0))})); err != nil {
		return err
	}
	go func() {
		if req, _ := stream.Receive(); req.GetCloseStdin() || req.GetStdin() != nil {
			close(s.fed)
			s.exit <- 0
		}
	}()
	select {
	case code := <-s.exit:
		return stream.Send(&v1.ExecResponse{Kind: &v1.ExecResponse_ExitCode{ExitCode: code}})
	case <-ctx.Done():
		return ctx.Err()
	}
}

// exec makes the call, while act does the rest of what its caller does.
func (s *signalled) exec(ctx context.Context, t *testing.T, act func(chan<- syscall.Signal, io.WriteCloser)) (int, error) {
	mux := http.NewServeMux()
	mux.Handle(api.StetServiceExecProcedure, connect.NewBidiStreamHandler(api.StetServiceExecProcedure, s.serve))
	server := httptest.NewUnstartedServer(mux)
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	controllers, err := rpc.NewControllers(anonymous{}, []string{"127.0.0.1:1"})
	if err != nil {
		t.Fatal(err)
	}
	c := &Client{controllers: transport{Controllers: controllers}, api: api.NewStetServiceClient(server.Client(), server.URL), commands: s}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	signals := make(chan syscall.Signal)
	input, feed := io.Pipe()
	defer feed.Close()
	go act(signals, feed)
	return c.Exec(ctx, Exec{Actor: "a", Session: "s", Stdin: input, Stdout: io.Discard, Signals: signals})
}

// A command that is interrupted must not take the input so far for the whole.
func TestNoInputOvertakesASignal(t *testing.T) {
	for _, input := range []string{"", "more"} {
		s := newSignalled()
		s.onSignal = func(context.Context, syscall.Signal) error {
			select {
			case <-s.fed:
			case <-time.After(200 * time.Millisecond):
				s.exit <- 130
			}
			return nil
		}
		if code, err := s.exec(t.Context(), t, func(signals chan<- syscall.Signal, feed io.WriteCloser) {
			signals <- syscall.SIGINT
			_, _ = io.WriteString(feed, input)
			_ = feed.Close()
		}); code != 130 || err != nil {
			t.Errorf("with %q after the signal: code %d, %v", input, code, err)
		}
	}
}

func TestASignalInDoubtHoldsUpNoOther(t *testing.T) {
	s := newSignalled()
	s.onSignal = func(_ context.Context, signal syscall.Signal) error {
		if signal == syscall.SIGINT {
			return connect.NewWireError(connect.CodeAborted, errors.New("in doubt"))
		}
		s.exit <- 128 + int32(signal)
		return nil
	}
	code, err := s.exec(t.Context(), t, func(signals chan<- syscall.Signal, _ io.WriteCloser) {
		signals <- syscall.SIGINT
		signals <- syscall.SIGKILL
	})
	if code != 137 || err == nil || !strings.Contains(err.Error(), "may not have arrived") {
		t.Errorf("code %d, %v", code, err)
	}
}

// SignalCommand would take it for SIGKILL.
func TestSignalZeroKillsNothing(t *testing.T) {
	s := newSignalled()
	s.onSignal = func(_ context.Context, signal syscall.Signal) error {
		s.exit <- 128 + int32(signal)
		return nil
	}
	if code, err := s.exec(t.Context(), t, func(signals chan<- syscall.Signal, _ io.WriteCloser) { close(signals) }); err == nil || len(s.exit) > 0 {
		t.Errorf("code %d, %v", code, err)
	}
}

func TestASignalArrivesThoughItsCallerGivesUpDuringAMove(t *testing.T) {
	caller, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	s, arrived := newSignalled(), false
	s.onSignal = func(ctx context.Context, _ syscall.Signal) error {
		if caller.Err() == nil {
			giveUp()
			<-ctx.Done()
			return ctx.Err()
		}
		arrived = ctx.Err() == nil
		return nil
	}
	if _, err := s.exec(caller, t, func(signals chan<- syscall.Signal, _ io.WriteCloser) { signals <- syscall.SIGTERM }); !errors.Is(err, context.Canceled) || !arrived {
		t.Errorf("it gave %v, and the signal has arrived: %v", err, arrived)
	}
}
