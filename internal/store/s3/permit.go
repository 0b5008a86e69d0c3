package s3

import (
	"crypto/tls"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/recovery"
	"github.com/stet-run/stet/internal/store/sigv4"
)

// Keys do what [pki.WorkerKeys] do.
type Keys interface {
	Worker(access string, state *tls.ConnectionState) (name string, err error)
	Granted(grant, text string) bool
}

// An action is what a request does to an object.
type action int

const (
	read action = iota
	write
	remove
)

// workersRights gives, by prefix, the most that a worker does. [request.permitChange] narrows that to its own actors.
// Beyond these it may write only its own lease, meters and receipts.
var workersRights = map[string]action{
	"heads/":     write,
	"data/":      remove,
	"hostfiles/": write,
	"images/":    write, // Only until workers are confined.
	"imagedata/": remove,
	"probe/":     remove,
}

var errDenied = &apiError{http.StatusForbidden, "AccessDenied", "a worker's key does not allow this"}

// caller returns the worker whose rights the request has, or nothing if it may do everything.
func (q *request) caller() (worker string, _ error) {
	switch worker, err := q.keys.Worker(q.sig.Access, q.r.TLS); {
	case errors.Is(err, pki.ErrExposed):
		return "", &apiError{http.StatusForbidden, "AccessDenied", err.Error()}
	case err != nil:
		return "", sigv4.ErrKey
	default:
		return worker, nil
	}
}

// action returns what the request does to the object that its path names.
func (q *request) action() action {
	switch q.r.Method {
	case http.MethodGet, http.MethodHead:
		return read
	case http.MethodDelete:
		return remove
	}
	return write
}

// permit refuses what the request may not do to an object of its bucket. A worker must leave nothing that outlives its
// revocation. So it reaches only the cluster's bucket, and there reads neither tokens and quotas nor the controllers' own state.
func (q *request) permit(name string, does action) error {
	if q.worker == "" || q.bucket == q.Server.bucket && workerMay(q.worker, name, does) {
		return nil
	}
	return errDenied
}

func workerMay(worker, name string, does action) bool {
	folder := name[:strings.IndexByte(name, '/')+1]
	switch {
	case name == "": // Each key of a batch or a commit is checked by itself.
		return true
	case does == read:
		return name == pki.RevokedWorkersKey || name == pki.RevokedOthersKey ||
			!slices.Contains([]string{"access/", "control/", recovery.GuardPrefix}, folder)
	case name == "leases/"+worker, name == "meters/"+worker, strings.HasPrefix(name, format.ReceiptsPrefix(worker)):
		return does <= write
	}
	return does <= workersRights[folder]
}
