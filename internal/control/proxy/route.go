package proxy

import (
	"errors"
	"net/http"
	"strconv"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/control/wire"
)

// A route leads a call to a worker.
type route struct {
	address string
	// epoch, unless it is 0, is that in which the call first found its actor running.
	epoch uint64
}

// through returns a client that tells the worker the route's epoch.
func (r route) through(workers *http.Client) connect.HTTPClient { return datedClient{workers, r.epoch} }

type datedClient struct {
	workers *http.Client
	epoch   uint64
}

// Do implements connect.HTTPClient.
func (c datedClient) Do(req *http.Request) (*http.Response, error) {
	req.Header.Set(wire.FoundIn, strconv.FormatUint(c.epoch, 10))
	return c.workers.Do(req)
}

// isOvertaken reports whether a worker has refused a request from before a rollback. Only the caller may repeat that,
// since it may have had its answer from another controller, and asked for the rollback afterwards.
func isOvertaken(err error) bool {
	refusal, ok := errors.AsType[*connect.Error](err)
	return ok && refusal.Meta().Get(wire.FoundIn) != ""
}
