package client

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
)

// maxKnownIDs bounds the actors whose IDs a client remembers.
const maxKnownIDs = 1 << 14

// A binding ties all attempts at a call to one actor, so that none reaches another that takes its name.
type binding struct{ name, id string }

type bindingKey struct{}

// about returns the context for a call on the commands, files or logs of an actor. Its attempts must take turns.
func about(ctx context.Context, actor string) context.Context {
	return context.WithValue(ctx, bindingKey{}, &binding{name: actor})
}

// knownIDs remembers the ID that each name had at the last call, which spares the next a look-up.
type knownIDs struct {
	mu     sync.Mutex
	byName map[string]string
}

func (k *knownIDs) get(name string) string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.byName[name]
}

func (k *knownIDs) put(name, id string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.byName == nil || len(k.byName) >= maxKnownIDs {
		k.byName = map[string]string{}
	}
	k.byName[name] = id
}

var errRebound = errors.New("another actor has the name now")

// doBound sends a request with the ID of its call's actor.
func (t transport) doBound(r *http.Request, b *binding) (*http.Response, error) {
	ctx := r.Context()
	if b.id == "" {
		b.id = t.ids.get(b.name)
	}
	if b.id == "" {
		api := stetv1connect.NewStetServiceClient(t, rpc.ControllersURL)
		unbound := context.WithValue(rpc.WithBegan(ctx), bindingKey{}, nil)
		found, err := api.Inspect(unbound, connect.NewRequest(&v1.InspectRequest{Name: b.name, IdOnly: true}))
		if err != nil {
			if r.Body != nil {
				r.Body.Close()
			}
			return nil, err
		}
		b.id = found.Msg.GetActor().GetId()
		t.ids.put(b.name, b.id)
	}
	r.Header.Set(rpc.ActorHeader, b.id)
	res, err := t.Controllers.Do(r)
	if err != nil || res.Header.Get(rpc.ActorHeader) == "" {
		return res, err
	}
	// The remembered ID was out of date when the call began, and the request has had no effect.
	b.id = res.Header.Get(rpc.ActorHeader)
	t.ids.put(b.name, b.id)
	rpc.Uncount(ctx)
	res.Body.Close()
	return nil, errRebound
}
