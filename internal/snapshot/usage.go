package snapshot

import "context"

// Stored adds up the objects of one actor. Those that it shares with its parent are the parent's.
func (r *Repo) Stored(ctx context.Context, id string) (bytes int64, _ error) {
	for o, err := range r.store.List(ctx, dataPrefix(id)) {
		if err != nil {
			return 0, err
		}
		bytes += o.Size
	}
	return bytes, nil
}
