package client

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
)

// lastSignals is how long an Exec whose context has ended goes on with the signals that it was given.
const lastSignals = 10 * time.Second

// queueSignal adds one to those that may not have arrived.
func (s *session) queueSignal(sig syscall.Signal) error {
	if sig == 0 { // SignalCommand takes it for SIGKILL, and a closed channel gives it.
		return localError{plainError{connect.NewError(connect.CodeInvalidArgument, errors.New("invalid signal 0: send a real one, and leave the channel open"))}}
	}
	s.signals = append(s.signals, identified(&v1.SignalCommandRequest{Name: s.Actor, Id: s.Session, Started: s.started, Signal: int32(sig)}))
	return nil
}

// keepSignalling sends a signal until it has arrived, is in doubt or is found invalid, and then gives the outcome. It gives none once ctx has ended.
func (c *Client) keepSignalling(ctx context.Context, req *v1.SignalCommandRequest) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		for ; ctx.Err() == nil; _ = timers.Sleep(ctx, 100*time.Millisecond) { // If the command has gone, its reader is told.
			_, err := call(about(ctx, req.Name), c, c.commands.SignalCommand, req)
			if code := connect.CodeOf(err); err == nil || code == connect.CodeInvalidArgument || code == connect.CodeAborted {
				outcome <- err
				return
			}
		}
	}()
	return outcome
}

// settleSignal takes the outcome of the oldest signal, and returns it if the call has to end.
func (s *session) settleSignal(outcome error) error {
	sig := s.signals[0].Signal
	if s.signals = s.signals[1:]; connect.CodeOf(outcome) != connect.CodeAborted {
		return outcome
	}
	s.interrupt(fmt.Sprintf("the worker was killed while it sent signal %d, which may not have arrived", sig))
	return nil
}

// flushSignals sends those that were on their way when ctx ended, as when a move outlasts the caller's wait for the command's end.
func (s *session) flushSignals(ctx context.Context, c *Client) {
	if ctx.Err() == nil || !s.attached || s.SavedFiles {
		return
	}
	for range len(s.Signals) {
		select {
		case sig := <-s.Signals:
			_ = s.queueSignal(sig) // The call has failed already.
		default:
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastSignals)
	defer cancel()
	for _, req := range s.signals {
		_, _ = call(about(ctx, req.Name), c, c.commands.SignalCommand, req) // As above.
	}
}
