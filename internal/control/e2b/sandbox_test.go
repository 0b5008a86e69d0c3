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
	const timeout = 2 * defaultTimeout
	var actor pausedActor
	actor.now.Store(&v1.Actor{
		Name: "a", State: string(placement.StateSuspended), Expires: timestamppb.Now(),
		Spec: &v1.Spec{SuspendAtExpiry: true, Lifetime: &durationpb.Duration{Seconds: timeout}, Labels: map[string]string{wakesLabel: flag(true)}},
	})
	user := serving(t, &actor)
	for range 2 {
		found := actor.now.Load()
		b := sandbox{tenant: user, actor: found}
		err := b.wake(t.Context(), true)
		if now := actor.now.Load(); now == found || now.Spec.Lifetime.Seconds != timeout {
			t.Fatalf("the lifetime of %v was not stored again as it was: %v", now.Spec.Lifetime.AsDuration(), err)
		}
	}
}

// serving returns a tenant whose calls go to actor.
func serving(t *testing.T, actor api.StetServiceHandler) tenant {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	identity, err := authority.Issue(pki.Controller, "c", "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	_, handler := api.NewStetServiceHandler(actor)
	controller := httptest.NewUnstartedServer(handler)
	controller.TLS, controller.EnableHTTP2 = identity.PublicTLS(), true
	controller.StartTLS()
	t.Cleanup(controller.Close)
	server, err := New(Config{Identity: identity, Address: controller.Listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	return tenant{Server: server}
}

// An expiringActor is paused at its timeout, just after it was seen to run.
type expiringActor struct {
	pausedActor
	resumed atomic.Bool
}

func (e *expiringActor) Resume(_ context.Context, req *connect.Request[v1.ResumeRequest]) (*connect.Response[v1.ResumeResponse], error) {
	e.resumed.Store(req.Msg.UnlessKept)
	return connect.NewResponse(&v1.ResumeResponse{Actor: e.now.Load()}), nil
}

func TestAUseInTheLastSecondOutlastsThePauseAtTheTimeout(t *testing.T) {
	var actor expiringActor
	actor.now.Store(&v1.Actor{
		Name: "a", State: string(placement.StateRunning), Expires: timestamppb.Now(),
		Spec: &v1.Spec{SuspendAtExpiry: true, Lifetime: &durationpb.Duration{Seconds: 1}, Labels: map[string]string{wakesLabel: flag(true)}},
	})
	b := sandbox{tenant: serving(t, &actor), actor: actor.now.Load()}
	if err := b.wake(t.Context(), true); err != nil || !actor.resumed.Load() || b.actor.Spec.Lifetime.Seconds != defaultTimeout {
		t.Errorf("it has the lifetime %v, and was resumed: %v, %v", b.actor.Spec.Lifetime, actor.resumed.Load(), err)
	}
}
