package service

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
)

// GetPast implements the API.
func (svc describeService) GetPast(ctx context.Context, req *connect.Request[v1.GetPastRequest]) (*connect.Response[v1.Past], error) {
	then := time.Now().Add(-req.Msg.Span.AsDuration())
	if err := svc.term.InformedOf(ctx, req.Msg.Id); err != nil {
		return nil, err
	}
	v, found := svc.term.Actor(req.Msg.Id)
	if !found {
		return nil, cmp.Or(svc.term.Sync(ctx), request.ErrRemoved)
	}
	past, err := svc.pastSince(ctx, v, then)
	return connect.NewResponse(past), err
}

// pastSince says what is certain of an actor's life since then, from the times that the leader, its worker and its head have measured.
func (svc describeService) pastSince(ctx context.Context, v placement.View, then time.Time) (*v1.Past, error) {
	past := &v1.Past{Older: svc.term.Began().Before(then)}
	if leader.AgeOf(v) != nil {
		past.Newer = v.Created.After(then)
		past.Older = !past.Newer
	}
	if asked := time.Now(); v.Address != "" && svc.describe(ctx, v)[0].GetUsage().GetUptime().AsDuration() >= asked.Sub(then) {
		return &v1.Past{Older: true, Intact: true}, nil
	}
	h, err := svc.term.Heads.Get(ctx, v.ID)
	if err != nil && !past.Older && !past.Newer {
		return nil, err
	}
	past.Older = past.Older || !past.Newer && h.Ran >= time.Since(then)
	past.Intact = err == nil && (len(h.Losses) == 0 || h.RanSince(h.Losses[len(h.Losses)-1]) >= time.Since(then))
	return past, nil
}
