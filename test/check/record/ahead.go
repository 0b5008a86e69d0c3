package record

import (
	"context"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/history"
)

// A story waits for a follower's cut that is at most young, and at least lead ahead of the store's.
const young, lead = 5 * time.Second, 2 * time.Second

// Ahead waits until the follower of a hot or bursty actor has a young cut that the store lacks. It looks at the nth actor first,
// and returns the number of the one that it has found, with what inspect says of it.
func (r *Recorder) Ahead(ctx context.Context, n int) (found int, v *v1.Actor, _ error) {
	err := r.Await(ctx, func() []string {
		for found = n; found < n+len(r.actors); found++ {
			if a := r.actor(found); a.Bursty || a.Kind == history.Hot {
				if v = r.inspectAhead(ctx, a.name, young); v != nil && v.CheckpointAge.AsDuration() > v.FollowerAge.AsDuration()+lead {
					return nil
				}
			}
		}
		return []string{"no actor sends its follower a cut"}
	})
	return found, v, err
}

// inspectAhead returns nil unless the follower has a cut that is no older than oldest.
func (r *Recorder) inspectAhead(ctx context.Context, name string, oldest time.Duration) *v1.Actor {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if v, err := r.api.Inspect(ctx, name); err == nil && v.FollowerAge != nil && v.FollowerAge.AsDuration() <= oldest {
		return v
	}
	return nil
}

// ahead waits until an actor's follower has a young cut from after since, and returns the actor's worker.
func (r *Recorder) ahead(ctx context.Context, name string, since time.Duration) (node string, _ error) {
	err := r.Await(ctx, func() []string {
		v := r.inspectAhead(ctx, name, min(young, r.Now()-since))
		if node = v.GetNode(); v == nil {
			return []string{name + " sends its follower no cut"}
		}
		return nil
	})
	return node, err
}
