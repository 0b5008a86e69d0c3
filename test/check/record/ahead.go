package record

import (
	"context"
	"time"
)

// Ahead waits until the follower of the nth actor has a young cut that the store lacks, and returns the actor's worker.
func (r *Recorder) Ahead(ctx context.Context, n int) (node string, _ error) {
	name := r.actor(n).name
	err := r.Await(ctx, func() []string {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		v, err := r.api.Inspect(ctx, name)
		if node = v.GetNode(); err != nil || v.FollowerAge == nil || v.FollowerAge.AsDuration() > 5*time.Second {
			return []string{name + " sends its follower no cut"}
		}
		return nil
	})
	return node, err
}
