package controller

import (
	"context"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

type stoppingWorker struct {
	api.UnimplementedCommandServiceHandler
}

func (stoppingWorker) WaitCommand(context.Context, *connect.Request[v1.CommandRequest]) (*connect.Response[v1.WaitCommandResponse], error) {
	return nil, context.Canceled
}

func (stoppingWorker) AttachCommand(context.Context, *connect.Request[v1.AttachCommandRequest], *connect.ServerStream[v1.CommandEvent]) error {
	return context.Canceled
}

func TestAWorkerThatCancelsCallsAsItStopsIsAskedAgain(t *testing.T) {
	_, handler := api.NewCommandServiceHandler(stoppingWorker{})
	server := httptest.NewServer(handler)
	defer server.Close()
	worker := api.NewCommandServiceClient(server.Client(), server.URL, throughStops)
	if _, err := worker.WaitCommand(t.Context(), connect.NewRequest(&v1.CommandRequest{})); !rpc.Passing(err) {
		t.Errorf("a call gave %v", err)
	}
	events, err := worker.AttachCommand(t.Context(), connect.NewRequest(&v1.AttachCommandRequest{}))
	if err != nil {
		t.Fatal(err)
	}
	defer events.Close()
	if events.Receive() || !rpc.Passing(events.Err()) {
		t.Errorf("a stream gave %v", events.Err())
	}
	if _, err := worker.ListCommands(t.Context(), connect.NewRequest(&v1.ListCommandsRequest{})); connect.CodeOf(err) != connect.CodeUnimplemented {
		t.Errorf("another refusal became %v", err)
	}
}
