package record

import (
	"context"
	"time"
)

// Ahead waits until the follower of the nth actor has a young cut that the store lacks, and returns the actor's worker.
func (r *Recorder) Ahead(ctx context.Context, n int) (node string, _ error) {
	return r.ahead(ctx, r.actor(n).name, 0)
}

// ahead also requires that cut to be from after since.
func (r *Recorder) ahead(ctx context.Context, name string, since time.Duration) (node string, _ error) {
	err := r.Await(ctx, func() []string {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		oldest := min(5*time.Second, r.Now()-since)
		v, err := r.api.Inspect(ctx, name)
		if node = v.GetNode(); err != nil || v.FollowerAge == nil || v.FollowerAge.AsDuration() > oldest {
			return []string{name + " sends its follower no cut"}
		}
		return nil
	})
	return node, err
}
