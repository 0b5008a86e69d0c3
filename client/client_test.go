package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

func TestAStreamThatIsServedNeverRunsOutOfPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controllers, err := rpc.NewControllers(anonymous{}, []string{"127.0.0.1:1"})
		if err != nil {
			t.Fatal(err)
		}
		c := &Client{controllers: transport{Controllers: controllers}}
		for _, heard := range []bool{true, false} {
			began := time.Now()
			err := c.retryStream(t.Context(), func(served *bool) error {
				time.Sleep(time.Second)
				if *served = heard; time.Since(began) < 10*patience {
					return errors.New("broken")
				}
				return nil
			})
			if (err == nil) != heard {
				t.Errorf("served: %v, and it gave %v", heard, err)
			}
		}
	})
}

// A rollingBack has one command. The first wait breaks, and a rollback then brings back an earlier one with its ID, which has ended.
type rollingBack struct {
	stetv1connect.CommandServiceClient
	started int64
}

func (r *rollingBack) ListCommands(context.Context, *connect.Request[v1.ListCommandsRequest]) (*connect.Response[v1.ListCommandsResponse], error) {
	return connect.NewResponse(&v1.ListCommandsResponse{Commands: []*v1.Command{{Id: "step", Started: &timestamppb.Timestamp{Seconds: r.started}}}}), nil
}

func (r *rollingBack) WaitCommand(_ context.Context, req *connect.Request[v1.CommandRequest]) (*connect.Response[v1.WaitCommandResponse], error) {
	switch {
	case req.Msg.Started != nil && req.Msg.Started.Seconds != r.started:
		return nil, connect.NewWireError(connect.CodeNotFound, errors.New("no such command"))
	case r.started > 1:
		r.started = 1
		return nil, connect.NewWireError(connect.CodeUnavailable, errors.New("broken"))
	}
	return connect.NewResponse(&v1.WaitCommandResponse{ExitCode: 7}), nil
}

func TestARepeatedWaitGetsNoEarlierCommandOfItsName(t *testing.T) {
	controllers, err := rpc.NewControllers(anonymous{}, []string{"127.0.0.1:1"})
	if err != nil {
		t.Fatal(err)
	}
	actor := &rollingBack{started: 2}
	c := &Client{controllers: transport{Controllers: controllers}, commands: actor}
	if end, err := c.WaitCommand(t.Context(), "a", "step"); connect.CodeOf(err) != connect.CodeNotFound || actor.started != 1 {
		t.Errorf("the wait for a command that never ended gave %v, %v", end, err)
	}
	if end, err := c.WaitCommand(t.Context(), "a", "step"); end.GetExitCode() != 7 {
		t.Errorf("a new wait gave %v, %v", end, err)
	}
}

func TestACallThatTheControllersLackSaysToUpgradeThem(t *testing.T) {
	earlier := httptest.NewServer(http.NotFoundHandler())
	defer earlier.Close()
	_, err := stetv1connect.NewStetServiceClient(earlier.Client(), earlier.URL).DescribeKey(t.Context(), connect.NewRequest(&v1.DescribeKeyRequest{}))
	if text := (plainError{err}).Error(); !strings.Contains(text, "upgrade") {
		t.Errorf("it says %q", text)
	}
}

// A restartingCluster refuses the connections of some looks at an actor, which has exited by the fourth.
type restartingCluster struct {
	stetv1connect.StetServiceClient
	looks, refused int
}

func (r *restartingCluster) Inspect(context.Context, *connect.Request[v1.InspectRequest]) (*connect.Response[v1.InspectResponse], error) {
	switch r.looks++; r.looks {
	case r.refused:
		return nil, connect.NewError(connect.CodeUnavailable, &rpc.UnreachableError{Errs: []error{syscall.ECONNREFUSED}})
	case 4:
		return connect.NewResponse(&v1.InspectResponse{Actor: &v1.Actor{ExitCode: new(int32(7))}}), nil
	}
	return connect.NewResponse(&v1.InspectResponse{Actor: &v1.Actor{}}), nil
}

func TestAWaitGivesUpAtRefusedConnectionsOnlyBeforeItsFirstAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controllers, err := rpc.NewControllers(anonymous{}, []string{"127.0.0.1:1"})
		if err != nil {
			t.Fatal(err)
		}
		for refused, want := range map[int]int32{1: 0, 2: 7} {
			c := &Client{controllers: transport{Controllers: controllers}, api: &restartingCluster{refused: refused}}
			if a, err := c.Wait(t.Context(), "a"); a.GetExitCode() != want || (err == nil) != (want != 0) {
				t.Errorf("a refusal of look %d gave %v, %v", refused, a, err)
			}
		}
	})
}
