package controller

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

// ask makes a call of the leader, and also returns who that was.
func ask[Req, Res any](ctx context.Context, s *server, method func(stetv1connect.ControlServiceClient, context.Context, *connect.Request[Req]) (*connect.Response[Res], error), req *Req) (*Res, *leader, error) {
	return askLeader(ctx, s, func(ctx context.Context, l *leader) (*connect.Response[Res], error) {
		return method(l.control, ctx, connect.NewRequest(req))
	})
}

func askLeader[Res any](ctx context.Context, s *server, call func(context.Context, *leader) (*connect.Response[Res], error)) (*Res, *leader, error) {
	l, err := s.awaitLeader(ctx)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	res, err := call(ctx, l)
	if rpc.Passing(err) {
		return nil, nil, rpc.Errorf(connect.CodeUnavailable, "ask the leading controller: %s", rpc.Message(err))
	}
	if err != nil {
		return nil, nil, err
	}
	return res.Msg, l, nil
}

// A leaderLink is the proxy's way to whichever controller leads.
type leaderLink struct{ s *server }

func (l leaderLink) IsLocal() bool { return l.s.term.Load() != nil }

func (l leaderLink) Locate(ctx context.Context, req *v1.LocateRequest) (*v1.LocateResponse, error) {
	res, _, err := ask(ctx, l.s, stetv1connect.ControlServiceClient.Locate, req)
	return res, err
}

func (l leaderLink) Past(ctx context.Context, id string, span time.Duration) (*v1.Past, error) {
	past, _, err := askLeader(ctx, l.s, func(ctx context.Context, l *leader) (*connect.Response[v1.Past], error) {
		return l.renewals.leader.GetPast(ctx, connect.NewRequest(&v1.GetPastRequest{Id: id, Span: durationpb.New(span)}))
	})
	if connect.CodeOf(err) != connect.CodeUnimplemented {
		return past, err
	}
	at, err := l.Locate(ctx, &v1.LocateRequest{Id: id, Pending: true}) // The leader is of the previous release.
	newer := at.GetAge() != nil && at.Age.AsDuration() < span
	return &v1.Past{Older: !newer, Newer: newer, Intact: true}, err
}
