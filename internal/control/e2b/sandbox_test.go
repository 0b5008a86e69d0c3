package e2b

import (
	"context"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	api "github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/placement"
)

// pausedActor takes new lifetimes, and stops each resumption at the point where a second request can find it still paused.
type pausedActor struct {
	api.UnimplementedStetServiceHandler
	now atomic.Pointer[v1.Actor]
}

func (p *pausedActor) Update(_ context.Context, req *connect.Request[v1.UpdateRequest]) (*connect.Response[v1.UpdateResponse], error) {
	a := proto.CloneOf(p.now.Load())
	a.Spec.Lifetime = req.Msg.Lifetime
	p.now.Store(a)
	return connect.NewResponse(&v1.UpdateResponse{Actor: a}), nil
}

func TestRequestsThatWakeASandboxTogetherKeepItsTimeout(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	identity, err := authority.Issue(pki.Controller, "c", "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	const timeout = 2 * defaultTimeout
	var actor pausedActor
	actor.now.Store(&v1.Actor{
		Name: "a", State: string(placement.StateSuspended), Expires: timestamppb.Now(),
		Spec: &v1.Spec{SuspendAtExpiry: true, Lifetime: &durationpb.Duration{Seconds: timeout}, Labels: map[string]string{wakesLabel: flag(true)}},
	})
	_, handler := api.NewStetServiceHandler(&actor)
	controller := httptest.NewUnstartedServer(handler)
	controller.TLS, controller.EnableHTTP2 = identity.PublicTLS(), true
	controller.StartTLS()
	defer controller.Close()
	server, err := New(Config{Identity: identity, Address: controller.Listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	for range 2 {
		found := actor.now.Load()
		b := sandbox{tenant: tenant{Server: server}, actor: found}
		err := b.wake(t.Context(), true)
		if now := actor.now.Load(); now == found || now.Spec.Lifetime.Seconds != timeout {
			t.Fatalf("the lifetime of %v was not stored again as it was: %v", now.Spec.Lifetime.AsDuration(), err)
		}
	}
}
