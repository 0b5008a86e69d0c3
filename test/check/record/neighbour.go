package record

import (
	"context"
	"crypto/rand"
	"strings"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// Neighbour tries to run a shell script on a worker, as an actor of which nothing is required. The cluster may refuse it.
func (r *Recorder) Neighbour(ctx context.Context, node, script string) (name string) {
	limited, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	spec := &v1.Spec{Name: r.prefix + "-neighbour-" + strings.ToLower(rand.Text()[:5]), Args: []string{"sh", "-c", script}, MemoryBytes: 128 << 20, DiskBytes: 1 << 30}
	_, _ = r.api.Run(limited, spec, node, nil)
	return spec.Name
}

// SaveNeighbour waits until a checkpoint of a neighbour succeeds, if the cluster has taken it.
func (r *Recorder) SaveNeighbour(ctx context.Context, name string) error {
	return r.insist(ctx, "save "+name, func(ctx context.Context) error {
		if _, err := r.api.Checkpoint(ctx, name, ""); connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
		return nil
	})
}
