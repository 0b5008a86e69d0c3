package s3

import (
	"net/http"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/snapshot"
)

// readOnly are the keys that a worker needs to read, and that others write.
var readOnly = []string{pki.RevokedWorkersKey, pki.RevokedOthersKey, snapshot.RecoveryKey, snapshot.ChargesKey}

var errDenied = &apiError{http.StatusForbidden, "AccessDenied", "a worker's key does not allow this"}

// permit refuses what the request's key may not do to an object of its bucket. A worker's must leave nothing that outlives its
// revocation. So it reaches only the cluster's bucket, and there neither tokens, quotas and revocations nor the controllers' own state.
func (q *request) permit(name string, reading bool) error {
	switch {
	case !q.key.Limited(q.sig):
		return nil
	case q.bucket != q.Server.bucket:
		return errDenied
	case slices.Contains(readOnly, name):
		if !reading {
			return errDenied
		}
	case strings.HasPrefix(name, "access/") || strings.HasPrefix(name, "control/") || strings.HasPrefix(name, snapshot.GuardPrefix):
		return errDenied
	}
	return nil
}
