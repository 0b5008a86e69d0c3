package s3

import (
	"net/http"
	"strings"

	"github.com/stet-run/stet/internal/base/pki"
)

// accessPrefix holds what decides who may do what: tokens, quotas and revocations.
const accessPrefix = "access/"

var errDenied = &apiError{http.StatusForbidden, "AccessDenied", "a worker's key does not allow this"}

// permit refuses what the request's key may not do to an object of its bucket. A worker's reaches only the
// cluster's bucket, and under accessPrefix only reads the revocations: it must leave nothing that outlives its own.
func (q *request) permit(name string, reading bool) error {
	switch {
	case !q.key.Limited(q.sig):
		return nil
	case q.bucket != q.Server.bucket:
		return errDenied
	case !strings.HasPrefix(name, accessPrefix), reading && (name == pki.RevokedWorkersKey || name == pki.RevokedOthersKey):
		return nil
	}
	return errDenied
}
