package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

func TestAnUploadWhoseEndHasArrivedIsNotOwedAfterATakeover(t *testing.T) {
	expectArrival(t, func(program, _ *net.TCPConn) error { return program.CloseWrite() })
}

func TestAnUploadThatWasAnsweredIsNotOwedAfterATakeover(t *testing.T) {
	expectArrival(t, func(_, server *net.TCPConn) error { _, err := server.Write([]byte("ok")); return err })
}

// expectArrival calls confirm once the server has read an upload.
func expectArrival(t *testing.T, confirm func(program, server *net.TCPConn) error) {
	const size = 1000
	c, program := connected(t)
	far, server := connected(t)
	defer far.close(false)
	c.Role = outbound
	_, err := program.Write(make([]byte, size))
	check(t, err)
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	here, there := net.Pipe()
	var sessions sync.WaitGroup
	holding := tunnel.WithAnswers(ctx, tunnel.Answers{Holds: far.socket.holds})
	answers := tunnel.Answers{Answered: func(offset uint64) { c.answered.Store(int64(offset)) }}
	sessions.Go(func() { _ = tunnel.Run(tunnel.WithAnswers(ctx, answers), c.socket, here, 0) })
	sessions.Go(func() { _ = tunnel.Run(holding, far.socket, there, 0) })
	_, err = io.CopyN(io.Discard, server, size)
	for far.socket.delivered.Load() < size && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	check(t, errors.Join(err, confirm(program, server)))
	for !c.socket.flushed.Load() && c.socket.delivered.Load() == 0 && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	stop()
	sessions.Wait()
	check(t, program.CloseWrite())
	_, _ = c.socket.Await(t.Context(), size)
	c.record = c.recordLocked()
	c, err = crash(t, c)
	check(t, err)
	defer c.close(false)
	if c.owed() {
		t.Error("the next worker would blame the loss of its egress node")
	}
}
