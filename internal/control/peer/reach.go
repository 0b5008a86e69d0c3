package peer

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

const (
	// ReachPath asks a controller whether it reaches a target: a worker's address, or TheStore.
	ReachPath = "/reach"
	TheStore  = ""
	// ReachTimeout is how long a target has to answer.
	ReachTimeout = 2 * time.Second
)

// A Prober finds out which controllers reach the store or a worker.
type Prober struct {
	Clients *Clients
	Store   blob.Store
}

// Reaches reports whether this controller reaches a target.
func (p Prober) Reaches(ctx context.Context, target string) bool {
	ctx, cancel := context.WithTimeout(ctx, ReachTimeout)
	defer cancel()
	if target == TheStore {
		_, _, err := p.Store.Get(ctx, "probe/reachable")
		return err == nil || errors.Is(err, blob.ErrNotFound)
	}
	_, err := p.Clients.Worker(target).Status(ctx, connect.NewRequest(&v1.StatusRequest{}))
	return err == nil
}

// ServeHTTP serves [ReachPath].
func (p Prober) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !p.Reaches(r.Context(), r.FormValue("target")) {
		w.WriteHeader(http.StatusBadGateway)
	}
}

// OtherReaches reports whether the controller at an address says that it does.
func (p Prober) OtherReaches(ctx context.Context, address, target string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*ReachTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+ReachPath+"?target="+url.QueryEscape(target), nil)
	if err != nil {
		return false
	}
	res, err := p.Clients.Controllers.Do(req)
	if err != nil {
		return false
	}
	defer res.Body.Close()
	return res.StatusCode == http.StatusOK
}
