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
	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/wire"
)

var (
	published = wire.Port{Actor: "a1", Number: 80, Secret: "5ec"}
	tokens    = map[uint32]string{80: "5ec"}
)

// A leader knows of one actor, which runs. It is silent until a set time.
type leader struct {
	stetv1connect.ControlServiceClient
	heardFrom time.Time
}

func (l leader) Locate(ctx context.Context, req *connect.Request[v1.LocateRequest]) (*connect.Response[v1.LocateResponse], error) {
	if time.Now().Before(l.heardFrom) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if req.Msg.Id != published.Actor || !req.Msg.Pending {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no such actor"))
	}
	return connect.NewResponse(&v1.LocateResponse{Route: &v1.Route{Tokens: tokens}}), nil
}

func TestOnlyTheLeaderDeniesAURL(t *testing.T) {
	const never = time.Hour
	otherPort := &route{tokens: map[uint32]string{81: "0f"}}
	for name, c := range map[string]struct {
		before            *route
		ask               wire.Port
		silence, routeDue time.Duration
		want              error
	}{
		"a new actor":                {nil, published, 0, 2 * time.Second, nil},
		"a new port":                 {otherPort, published, 0, 2 * time.Second, nil},
		"a resumed actor":            {&route{tokens: tokens, rest: "suspended"}, published, 0, 2 * time.Second, nil},
		"a silent controller":        {nil, published, never, 7 * time.Second, nil},
		"no controller":              {nil, published, never, never, errNoNews},
		"a route that never comes":   {nil, published, 0, never, errNoNews},
		"no such actor":              {nil, wire.Port{Actor: "b2", Number: 80, Secret: "5ec"}, 0, never, errNoRoute},
		"no such actor, told late":   {nil, wire.Port{Actor: "b2", Number: 80, Secret: "5ec"}, 3 * time.Second, never, errNoRoute},
		"no such port":               {otherPort, wire.Port{Actor: "a1", Number: 82, Secret: "5ec"}, 0, never, errNoRoute},
		"a wrong secret":             {&route{tokens: tokens}, wire.Port{Actor: "a1", Number: 80, Secret: "bad"}, never, never, errNoRoute},
		"at rest, and no controller": {&route{tokens: tokens, rest: "exited"}, published, never, never, errAtRest("exited")},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			g := &gateway{held: fair.Places{Total: maxHeld}, control: leader{heardFrom: began.Add(c.silence)}, controllers: &rpc.Controllers{}, routes: map[string]*route{published.Actor: c.before}}
			g.loaded.Store(true)
			defer time.AfterFunc(c.routeDue, func() {
				p := &place{}
				p.confirmed.Store(new(time.Now().Add(time.Hour)))
				g.mu.Lock()
				defer g.mu.Unlock()
				g.routes[published.Actor] = &route{tokens: tokens, place: p}
			}).Stop()
			err := g.hold(t.Context(), c.ask, func(*place) (bool, error) { return true, nil })
			if !errors.Is(err, c.want) || errors.Is(err, errNoRoute) && c.silence == 0 && time.Since(began) > 2*newsHold {
				t.Errorf("%s: %v after %v, want %v", name, err, time.Since(began), c.want)
			}
		})
	}
}
