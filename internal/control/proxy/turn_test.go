package proxy

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
)

type fullWorker struct {
	api.CommandServiceClient
	until time.Time
}

func (w fullWorker) WriteCommand(context.Context, *connect.Request[v1.WriteCommandRequest]) (*connect.Response[v1.WriteCommandResponse], error) {
	if time.Now().Before(w.until) {
		return nil, connect.NewError(connect.CodeResourceExhausted, nil)
	}
	return connect.NewResponse(&v1.WriteCommandResponse{}), nil
}

func TestAWriteWaitsForRoomOnItsWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, full := range []time.Duration{turnWait / 2, 2 * turnWait} {
			w := newWrite(connect.NewRequest(&v1.WriteCommandRequest{}))
			if _, err := writeInTurn(t.Context(), fullWorker{until: time.Now().Add(full)}, w.request); (err == nil) != (full < turnWait) {
				t.Errorf("after %v without room: %v", full, err)
			}
		}
	})
}
