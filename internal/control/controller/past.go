package controller

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
)

// ageOf returns for how long an actor has existed, or nil if only a wall clock could tell.
func ageOf(v placement.View) *durationpb.Duration {
	if v.Created == v.Created.Round(0) { //nolint:staticcheck // Only == tells that it has no monotonic reading, as when it comes from the index.
		return nil
	}
	return durationpb.New(time.Since(v.Created))
}

// GetPast implements the API.
func (t *term) GetPast(ctx context.Context, req *connect.Request[v1.GetPastRequest]) (*connect.Response[v1.Past], error) {
	then := time.Now().Add(-req.Msg.Span.AsDuration())
	if err := t.informedOf(ctx, func() string { return req.Msg.Id }); err != nil {
		return nil, err
	}
	var v placement.View
	var found bool
	if t.look(func(now time.Duration) { v, found = t.sched.View(now, req.Msg.Id) }); !found {
		return nil, cmp.Or(t.sync(ctx), request.ErrRemoved)
	}
	past, err := t.pastSince(ctx, v, then)
	return connect.NewResponse(past), err
}

// pastSince says what is certain of an actor's life since then, from the times that the leader, its worker and its head have measured.
func (t *term) pastSince(ctx context.Context, v placement.View, then time.Time) (*v1.Past, error) {
	past := &v1.Past{Older: t.start.Before(then)}
	if ageOf(v) != nil {
		past.Newer = v.Created.After(then)
		past.Older = !past.Newer
	}
	if asked := time.Now(); v.Address != "" && (describeService{t}).describe(ctx, v)[0].GetUsage().GetUptime().AsDuration() >= asked.Sub(then) {
		return &v1.Past{Older: true, Intact: true}, nil
	}
	h, err := t.headOf(ctx, v.ID)
	if err != nil && !past.Older && !past.Newer {
		return nil, err
	}
	past.Older = past.Older || !past.Newer && h.Ran >= time.Since(then)
	past.Intact = err == nil && (len(h.Losses) == 0 || h.RanSince(h.Losses[len(h.Losses)-1]) >= time.Since(then))
	return past, nil
}
