package lease

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// Update reads a node's record and swaps in what apply makes of it, if apply
// says to. It returns the record as the store then held it, and whether this
// call wrote it. A missing record is the zero Record. After an error the write
// may still land.
func Update(ctx context.Context, store blob.Store, node string, apply func(Record) (Record, bool)) (r Record, wrote bool, err error) {
	key := "leases/" + node
	for {
		r = Record{}
		data, etag, err := store.Get(ctx, key)
		missing := errors.Is(err, blob.ErrNotFound)
		if err == nil {
			err = json.Unmarshal(data, &r)
		}
		if err != nil && !missing {
			return r, false, fmt.Errorf("read lease of %s: %w", node, err)
		}
		next, write := apply(r)
		if !write {
			return r, false, nil
		}
		if data, err = json.Marshal(next); err != nil {
			return r, false, err
		}
		_, err = store.Put(ctx, key, data, blob.Condition{Absent: missing, ETag: etag})
		if err == nil {
			return next, true, nil
		}
		if !errors.Is(err, blob.ErrPrecondition) {
			return r, false, fmt.Errorf("write lease of %s: %w", node, err)
		}
	}
}
