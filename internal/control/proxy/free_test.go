package proxy

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/control/request"
)

// A commandHost is a leader, and the worker that it names, whose actor has one command.
type commandHost struct {
	request.Historian
	api.UnimplementedCommandServiceHandler
	address string
	command *v1.Command
	removed atomic.Bool
}

func (h *commandHost) IsLocal() bool { return false }

func (h *commandHost) Locate(context.Context, *v1.LocateRequest) (*v1.LocateResponse, error) {
	return &v1.LocateResponse{Id: "id", Address: h.address}, nil
}

func (h *commandHost) ListCommands(context.Context, *connect.Request[v1.ListCommandsRequest]) (*connect.Response[v1.ListCommandsResponse], error) {
	return connect.NewResponse(&v1.ListCommandsResponse{Commands: []*v1.Command{h.command}}), nil
}

func (h *commandHost) RemoveCommand(context.Context, *connect.Request[v1.CommandRequest]) (*connect.Response[v1.Command], error) {
	h.removed.Store(true)
	return connect.NewResponse(h.command), nil
}

// A change is freed only after its end, so one that runs has been brought back or repeated since.
func TestALateFreeSparesAChangeThatRunsAgain(t *testing.T) {
	for _, c := range []struct{ changes, ended, removed bool }{{true, false, false}, {true, true, true}, {false, false, true}} {
		host := &commandHost{command: &v1.Command{Id: "file-x"}}
		if c.ended {
			host.command.ExitCode = new(int32(0))
		}
		mux := http.NewServeMux()
		mux.Handle(api.NewCommandServiceHandler(host))
		worker := httptest.NewTLSServer(mux)
		t.Cleanup(worker.Close)
		host.address = worker.Listener.Addr().String()
		s := New(Config{Leader: host, Workers: worker.Client()})

		(&fileCall{commands: commands{s}, changes: c.changes, start: &v1.StartCommandRequest{Id: "file-x"}}).free("a")
		if got := host.removed.Load(); got != c.removed {
			t.Errorf("%+v: removed is %v", c, got)
		}
	}
}
