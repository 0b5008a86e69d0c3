// Package revocation keeps the lists of revoked certificates in the store.
package revocation

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// watchEvery is how late a controller may learn of a revocation that another has stored.
const watchEvery = 500 * time.Millisecond

// Lists are those of a cluster, as one controller knows them. Goroutines may share them.
type Lists struct {
	Store blob.Store
	// Identity is the controller's, which refuses the peers on them.
	Identity *pki.Identity
}

// Add adds known to a stored list, and has this controller refuse all on it.
func (l Lists) Add(ctx context.Context, key string, known pki.RevocationList) error {
	stored, err := l.Edit(ctx, key, func(stored pki.RevocationList) bool { return stored.Merge(known) })
	if err == nil {
		l.Identity.Revoke(stored)
	}
	return err
}

// Edit swaps in what edit makes of a stored list, if that reports a change, and returns it.
func (l Lists) Edit(ctx context.Context, key string, edit func(pki.RevocationList) bool) (stored pki.RevocationList, err error) {
	ctx, cancel := context.WithTimeout(ctx, request.StoreTimeout)
	defer cancel()
	err = retry.Do(ctx, 50*time.Millisecond, time.Second, func() error {
		data, etag, err := l.Store.Get(ctx, key)
		if err != nil && !errors.Is(err, blob.ErrNotFound) {
			return err
		}
		if stored, err = pki.ParseRevocations(data); err != nil {
			return retry.Stop(err)
		}
		if edit(stored) {
			if data, err = json.Marshal(stored); err != nil {
				return retry.Stop(err)
			}
			if _, err := l.Store.Put(ctx, key, data, blob.Condition{Absent: etag == "", ETag: etag}); err != nil {
				return err
			}
		}
		return nil
	})
	return stored, err
}

// Watch keeps up with one list, and writes back what a recovery of the store has lost of it.
func (l Lists) Watch(ctx context.Context, key string) {
	for ok := true; ok; ok = timers.Sleep(ctx, watchEvery) == nil {
		_ = l.Add(ctx, key, l.Identity.RevokedUnder(key)) // What is known stands.
	}
}

// ServeHTTP gives them to the nodes that cannot read the store.
func (l Lists) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Has(rpc.StoredQuery) {
		if err := l.Add(r.Context(), pki.RevokedOthersKey, nil); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
	}
	_ = json.NewEncoder(w).Encode(l.Identity.Revoked()) // If the caller has left, it asks again.
}
