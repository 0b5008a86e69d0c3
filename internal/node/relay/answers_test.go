package relay

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
)

func TestAnUploadWhoseEndHasArrivedIsNotOwedAfterATakeover(t *testing.T) {
	const size = 1000
	c, program := connected(t)
	far, _ := connected(t)
	defer far.close(false)
	c.Role = outbound
	_, err := program.Write(make([]byte, size))
	check(t, errors.Join(err, program.CloseWrite()))
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	here, there := net.Pipe()
	var sessions sync.WaitGroup
	answers := tunnel.Answers{Answered: func(offset uint64) { c.answered.Store(int64(offset)) }}
	sessions.Go(func() { _ = tunnel.Run(tunnel.WithAnswers(ctx, answers), c.socket, here, 0) })
	sessions.Go(func() { _ = tunnel.Run(ctx, far.socket, there, 0) })
	for !c.socket.flushed.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	stop()
	sessions.Wait()
	c.record = c.recordLocked()
	c, err = crash(t, c)
	check(t, err)
	defer c.close(false)
	if c.owed() {
		t.Error("the next worker would blame the loss of its egress node")
	}
}
