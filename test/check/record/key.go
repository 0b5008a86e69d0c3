package record

import (
	"context"
	"fmt"
)

// Key returns the id of the cluster's key, or "" if it has none.
func (r *Recorder) Key(ctx context.Context) (string, error) {
	key, err := r.api.DescribeKey(ctx, "")
	return key.GetId(), err
}

// Rekeyed waits until every actor is under another key than old.
func (r *Recorder) Rekeyed(ctx context.Context, old string) error {
	return r.Await(ctx, func() []string {
		if key, err := r.api.DescribeKey(ctx, ""); err != nil || key.Id == old || !key.Complete {
			return []string{fmt.Sprintf("the new key is not in use for every actor: {%v}, %v", key, err)}
		}
		return nil
	})
}
