package controller

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
)

// An oldLeader knows no Update. It counts the actors that it makes, and names each as it was asked to.
type oldLeader struct {
	api.UnimplementedStetServiceHandler
	made atomic.Int32
}

func (l *oldLeader) Run(_ context.Context, req *connect.Request[v1.RunRequest]) (*connect.Response[v1.RunResponse], error) {
	l.made.Add(1)
	return connect.NewResponse(&v1.RunResponse{Actor: &v1.Actor{Name: req.Msg.Spec.Name}}), nil
}

func (l *oldLeader) RunArchive(_ context.Context, stream *connect.ClientStream[v1.RunArchiveRequest]) (*connect.Response[v1.RunResponse], error) {
	l.made.Add(1)
	name := ""
	for stream.Receive() {
		name += stream.Msg().GetRun().GetSpec().GetName() + string(stream.Msg().Data)
	}
	return connect.NewResponse(&v1.RunResponse{Actor: &v1.Actor{Name: name}}), stream.Err()
}

func (l *oldLeader) Fork(_ context.Context, req *connect.Request[v1.ForkRequest]) (*connect.Response[v1.ForkResponse], error) {
	l.made.Add(1)
	return connect.NewResponse(&v1.ForkResponse{Actor: &v1.Actor{Name: req.Msg.NewName}}), nil
}

func TestNoControlsArePassedToALeaderThatWouldDropThem(t *testing.T) {
	serve := func(h http.Handler) *httptest.Server {
		s := httptest.NewUnstartedServer(h)
		s.EnableHTTP2, s.Config.ConnContext = true, noteConnection
		s.StartTLS()
		t.Cleanup(s.Close)
		return s
	}
	old := &oldLeader{}
	_, handler := api.NewStetServiceHandler(old)
	leading := serve(handler)
	s := &server{peers: leading.Client()}
	s.ready.Store(true)
	s.setLeader(strings.TrimPrefix(leading.URL, "https://"), nil)
	follower := serve(timeCalls(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.toLeader(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, caller{pki.Admin, "admin"})))
	})))

	ctx := t.Context()
	for _, options := range [][]connect.ClientOption{nil, {connect.WithProtoJSON()}, {connect.WithGRPC()}} {
		user := api.NewStetServiceClient(follower.Client(), follower.URL, options...)
		for name, call := range map[string]func(labels map[string]string) (string, error){
			"run": func(labels map[string]string) (string, error) {
				res, err := user.Run(ctx, connect.NewRequest(&v1.RunRequest{Spec: &v1.Spec{Name: "ab", Labels: labels}}))
				if err != nil {
					return "", err
				}
				return res.Msg.Actor.Name, nil
			},
			"archive": func(labels map[string]string) (string, error) {
				stream := user.RunArchive(ctx)
				_ = stream.Send(&v1.RunArchiveRequest{Run: &v1.RunRequest{Spec: &v1.Spec{Name: "a", Labels: labels}}})
				_ = stream.Send(&v1.RunArchiveRequest{Data: []byte("b"), End: true})
				res, err := stream.CloseAndReceive()
				if err != nil {
					return "", err
				}
				return res.Msg.Actor.Name, nil
			},
			"fork": func(labels map[string]string) (string, error) {
				res, err := user.Fork(ctx, connect.NewRequest(&v1.ForkRequest{NewName: "ab", Labels: labels}))
				if err != nil {
					return "", err
				}
				return res.Msg.Actor.Name, nil
			},
		} {
			if _, err := call(map[string]string{"k": "v"}); connect.CodeOf(err) != connect.CodeFailedPrecondition || old.made.Swap(0) != 0 {
				t.Errorf("%s with controls: %v", name, err)
			}
			if got, err := call(nil); got != "ab" || old.made.Swap(0) != 1 {
				t.Errorf("%s without: %q, %v", name, got, err)
			}
		}
	}
}
