package controller

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/placement"
)

// A binding ties a request on commands, files or logs to one actor. A repetition must give that actor's ID, or
// be shown to be younger than the actor that has the name. Only lengths of time are compared, so no clocks need agree.
type binding struct {
	mu sync.Mutex
	// claimed is the ID that the caller gives, if any, and id that of the actor, once the request is bound.
	claimed, id string
	// anchored says that the request names a command or a place that no other actor has. It may then be bound in doubt.
	anchored, doubtful bool
	// correct tells the caller the ID that its call should have had.
	correct func(id string)
}

type bindingKey struct{}

func newBinding(w http.ResponseWriter, r *http.Request) *binding {
	return &binding{claimed: r.Header.Get(rpc.ActorHeader), correct: func(id string) { w.Header().Set(rpc.ActorHeader, id) }}
}

// bindingOf gives a new one for a call of the controller's own.
func bindingOf(ctx context.Context) *binding {
	if b, ok := ctx.Value(bindingKey{}).(*binding); ok {
		return b
	}
	return &binding{}
}

// anchor must be called before the request is bound. The ID, if not empty, stands in for the caller's in a repetition.
func anchor(ctx context.Context, id string) {
	b := bindingOf(ctx)
	if b.anchored = true; b.claimed == "" && startOf(ctx).attempt > 1 {
		b.claimed = id
	}
}

// actor returns the ID to which the request is bound, if it is.
func (b *binding) actor() (id string, doubtful bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.id, b.doubtful
}

// bind binds the request to the actor that has its name, or refuses it.
func (s *server) bind(ctx context.Context, name, id string) error {
	b := bindingOf(ctx)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.id == id || b.claimed == id {
		b.id = id
		return nil
	}
	past := &v1.Past{Older: true}
	if start := startOf(ctx); start.attempt > 1 && start.timed {
		var err error
		if past, err = s.pastOf(ctx, id); err != nil {
			return err
		}
	} else if start.attempt != 1 && b.claimed != "" {
		past.Older = false
	}
	switch {
	case b.claimed != "" && past.Older && b.id == "":
		b.correct(id)
		fallthrough
	case b.claimed != "" || b.id != "" || past.Newer:
		return rpc.Errorf(connect.CodeNotFound, "the call was not made, since it is for an earlier actor named %s, which has been removed", name)
	case !past.Older && !b.anchored:
		return rpc.Errorf(connect.CodeAborted, "the call was not repeated, since %s may be newer than it: check whether it has taken effect, and upgrade the client or send %s", name, rpc.ActorHeader)
	}
	b.id, b.doubtful = id, !past.Older
	return nil
}

// pastOf asks the leader what has happened to an actor since the call began.
func (s *server) pastOf(ctx context.Context, id string) (*v1.Past, error) {
	waited := time.Duration(math.MaxInt64 / 2)
	if start := startOf(ctx); start.timed {
		waited = time.Since(start.latest)
		waited -= waited / 100 // Clocks run at different rates.
	}
	past, _, err := askLeader(ctx, s, func(ctx context.Context, l *leader) (*connect.Response[v1.Past], error) {
		return l.renewals.leader.GetPast(ctx, connect.NewRequest(&v1.GetPastRequest{Id: id, Span: durationpb.New(waited)}))
	})
	if connect.CodeOf(err) != connect.CodeUnimplemented {
		return past, err
	}
	at, err := s.locate(ctx, &v1.LocateRequest{Id: id, Pending: true}) // The leader is of the previous release.
	newer := at.GetAge() != nil && at.Age.AsDuration() < waited
	return &v1.Past{Older: !newer, Newer: newer, Intact: true}, err
}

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
		return nil, cmp.Or(t.sync(ctx), errRemoved)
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
