package clustertest

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/pki/pkitest"
	"github.com/stet-run/stet/internal/base/rpc"
)

func TestASettingThatIsNotKnownIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	_, _, secret := c.tenant("")
	newer := specOf("a", "agent")
	newer.Outbound = &v1.Outbound{}
	newer.Outbound.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	refused(t, errOf(c.Run(c.ctx, newer, "", nil)), connect.CodeInvalidArgument, "does not know one of the settings")
	run := func(body string) string {
		return c.post(c.controllers[0], secret, stetv1connect.StetServiceRunProcedure, false, []byte(body))
	}
	contains(t, run(`{"spec": {"name": "a", "args": ["agent"], "outbond": {}}}`), "outbond")
	equal(t, names(c, c.Client), "")
	contains(t, run(`{"name": "a", "spec": {"name": "a", "args": ["agent"], "outbound": null}}`), "running")
}

// An oldLeader runs actors without their controls. With updates, it was elected after the client had asked.
type oldLeader struct {
	stetv1connect.UnimplementedStetServiceHandler
	updates       bool
	made, removed atomic.Int32
}

func (l *oldLeader) Update(ctx context.Context, req *connect.Request[v1.UpdateRequest]) (*connect.Response[v1.UpdateResponse], error) {
	if l.updates {
		return nil, rpc.Errorf(connect.CodeInvalidArgument, "no name")
	}
	return l.UnimplementedStetServiceHandler.Update(ctx, req)
}

func (l *oldLeader) Run(context.Context, *connect.Request[v1.RunRequest]) (*connect.Response[v1.RunResponse], error) {
	l.made.Add(1)
	return connect.NewResponse(&v1.RunResponse{Actor: &v1.Actor{Name: "a"}}), nil
}

func (l *oldLeader) Remove(context.Context, *connect.Request[v1.RemoveRequest]) (*connect.Response[v1.RemoveResponse], error) {
	l.removed.Add(1)
	return connect.NewResponse(&v1.RemoveResponse{}), nil
}

func TestAnOldLeaderLeavesNoActorWithoutItsLimits(t *testing.T) {
	t.Parallel()
	issue := pkitest.Issuer(t)
	for made, leader := range []*oldLeader{{}, {updates: true}} {
		l, mux := must(net.Listen("tcp", "127.0.0.1:0"))(t), http.NewServeMux()
		mux.Handle(stetv1connect.NewStetServiceHandler(leader))
		go func() { _ = rpc.Serve(t.Context(), l, issue(pki.Controller, "c").PublicTLS(), mux) }()
		user := must(client.New(client.Config{Controllers: []string{l.Addr().String()}, Identity: issue(pki.Admin, "admin").PEM()}))(t)
		t.Cleanup(user.Close)
		refused(t, errOf(user.Run(t.Context(), &v1.Spec{Name: "a", Outbound: &v1.Outbound{}}, "", nil)), connect.CodeFailedPrecondition, "upgrade every controller")
		equal(t, leader.made.Load(), int32(made))
		equal(t, leader.removed.Load(), int32(made))
	}
}
