// Package quota keeps what each tenant may use.
//
// All quotas are in one object in the store, so they outlast the controllers' disks.
package quota

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

const key = "access/quotas"

// Amounts are what a tenant uses, or may use. As limits, 0 means none.
type Amounts struct {
	Actors int64 `json:"actors,omitempty"`
	// Memory adds up the actors' limits, running or not, so that no resumption or failover is ever refused.
	Memory int64 `json:"memory,omitempty"`
	Stored int64 `json:"stored,omitempty"`
}

// Check returns an error that names the first of the limits that use is beyond.
func (limit Amounts) Check(use Amounts) error {
	switch {
	case limit.Actors > 0 && use.Actors > limit.Actors:
		return fmt.Errorf("the quota of %d actors is used up: remove one", limit.Actors)
	case limit.Memory > 0 && use.Memory > limit.Memory:
		return fmt.Errorf("the actors would have %s of memory, and the quota is %s: ask for less, or remove one", size(use.Memory), size(limit.Memory))
	case limit.Stored > 0 && use.Stored > limit.Stored:
		return fmt.Errorf("the actors and images store %s, and the quota is %s: remove some", size(use.Stored), size(limit.Stored))
	}
	return nil
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

// Load returns the limits by tenant.
func Load(ctx context.Context, store blob.Store) (map[string]Amounts, error) {
	all, _, err := read(ctx, store)
	return all, err
}

// Set replaces a tenant's limits, and returns those of all.
func Set(ctx context.Context, store blob.Store, tenant string, limit Amounts) (map[string]Amounts, error) {
	for {
		all, etag, err := read(ctx, store)
		if err != nil || all[tenant] == limit {
			return all, err
		}
		all[tenant] = limit
		if limit == (Amounts{}) {
			delete(all, tenant)
		}
		data, err := json.Marshal(all)
		if err != nil {
			return nil, err
		}
		err = blob.Retry(ctx, len(data), func(ctx context.Context) error {
			_, err := store.Put(ctx, key, data, blob.Condition{Absent: etag == "", ETag: etag})
			return err
		})
		if !errors.Is(err, blob.ErrPrecondition) {
			return all, err
		}
	}
}

func read(ctx context.Context, store blob.Store) (all map[string]Amounts, etag string, err error) {
	all = map[string]Amounts{}
	err = blob.Retry(ctx, 0, func(ctx context.Context) error {
		data, tag, err := store.Get(ctx, key)
		if err != nil {
			return err
		}
		etag = tag
		return json.Unmarshal(data, &all)
	})
	if err != nil && !errors.Is(err, blob.ErrNotFound) {
		return nil, "", fmt.Errorf("read quotas: %w", err)
	}
	return all, etag, nil
}
