package chaos

import (
	"context"
	"errors"
	"slices"

	"github.com/stet-run/stet/internal/cli/local"
)

// This file serves drivers that play no stories, and operate the cluster themselves.

// Command runs one verb of the binary on the cluster.
func (c *Cluster) Command(ctx context.Context, args ...string) error { return c.stet(ctx, args...) }

// Wipe kills a node and empties its disk.
func (c *Cluster) Wipe(ctx context.Context, node string) error {
	if slices.Contains(fillable, node) {
		return errors.Join(c.stet(ctx, "fault", "kill", node), c.erase(node))
	}
	return c.stet(ctx, "fault", "wipe", node)
}

// Processes lists those of a node that run a program.
func Processes(node local.NodeInfo, program string) ([]int, error) { return findProgram(node, program) }
