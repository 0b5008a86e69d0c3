package gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
)

// A leader knows of one actor, "new", which runs.
type leader struct {
	stetv1connect.ControlServiceClient
}

func (leader) Locate(_ context.Context, req *connect.Request[v1.LocateRequest]) (*connect.Response[v1.LocateResponse], error) {
	if req.Msg.Id != "new" || !req.Msg.Pending {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no such actor"))
	}
	return connect.NewResponse(&v1.LocateResponse{}), nil
}

func TestARequestWaitsForALateRoute(t *testing.T) {
	for name, before := range map[string]*route{"new": nil, "resumed": {tokens: map[uint32]string{80: "secret"}, rest: "suspended"}} {
		synctest.Test(t, func(t *testing.T) {
			g := &gateway{control: leader{}, routes: map[string]*route{"new": before}}
			g.loaded.Store(true)
			time.AfterFunc(2*time.Second, func() {
				p := &place{}
				p.confirmed.Store(new(time.Now().Add(time.Hour)))
				g.mu.Lock()
				defer g.mu.Unlock()
				g.routes["new"] = &route{tokens: map[uint32]string{80: "secret"}, place: p}
			})
			deliver := func(*place) (bool, error) { return true, nil }
			began := time.Now()
			if err := g.hold(t.Context(), target{"unknown", "80", "secret"}, deliver); !errors.Is(err, errNoRoute) || time.Since(began) > 2*newsHold {
				t.Errorf("an unknown actor: %v after %v", err, time.Since(began))
			}
			if err := g.hold(t.Context(), target{"new", "80", "secret"}, deliver); err != nil {
				t.Errorf("a %s actor: %v", name, err)
			}
		})
	}
}
