package s3

import (
	"bytes"
	"errors"
	"io"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/packstore"
	"github.com/stet-run/stet/internal/store/catalog"
)

// proveHostFile refuses a worker's part or count of a host file, unless it belongs to the hash in its key.
// It reads the body, and returns what to read in its place.
func (q *request) proveHostFile(body io.Reader, header map[string]string) (io.Reader, error) {
	const most = 2 * packstore.PartBytes
	data, err := io.ReadAll(io.LimitReader(body, most))
	proven := err == nil && len(data) < most && packstore.IsHostFileObject(q.name, data, header[blob.ProofHeader], func(name string) string {
		o, failure := q.backend.Get(q.ctx, catalog.ObjectKey(q.bucket, name))
		if !errors.Is(failure, catalog.ErrNotFound) {
			err = errors.Join(err, failure)
		}
		return o.Header[blob.ProofHeader]
	})
	if err == nil && !proven {
		err = q.refuse()
	}
	return io.MultiReader(bytes.NewReader(data), body), err
}
