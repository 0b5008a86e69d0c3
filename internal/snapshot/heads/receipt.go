package heads

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// A Receipt is a worker's word on the bytes that an instance has left in closed sockets there, at its handover.
// It lies in the store, as that worker may be gone by the time that the actor runs again, or exits. The zero value says nothing.
type Receipt struct {
	// Unsent is how many are left.
	Unsent uint64 `json:"unsent,omitempty"`
	// Sent and Lost are final.
	Sent bool `json:"sent,omitempty"`
	Lost bool `json:"lost,omitempty"`
}

// Receipt returns the one at a key. One that is missing or damaged says nothing.
func (t *Table) Receipt(ctx context.Context, key string) (r Receipt, err error) {
	r, _, err = t.readReceipt(ctx, key)
	return r, err
}

func (t *Table) readReceipt(ctx context.Context, key string) (r Receipt, etag string, err error) {
	var data []byte
	err = blob.Retry(ctx, 0, func(ctx context.Context) (err error) {
		data, etag, err = t.store.Get(ctx, key)
		return err
	})
	if errors.Is(err, blob.ErrNotFound) || IsDamage(err) || err == nil && json.Unmarshal(data, &r) != nil {
		return Receipt{}, etag, nil
	}
	return r, etag, err
}

// PutReceipt replaces one that is not final. No earlier write can land afterwards. Repeat it after any error.
func (t *Table) PutReceipt(ctx context.Context, key string, r Receipt) error {
	old, etag, err := t.readReceipt(ctx, key)
	if err != nil || old.Sent || old.Lost {
		return err
	}
	data, _ := json.Marshal(r) // It has only plain fields.
	_, err = t.store.Put(ctx, key, data, blob.Condition{ETag: etag, Absent: etag == ""})
	return err
}
