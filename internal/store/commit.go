package store

import (
	"bytes"
	"context"
	"fmt"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/catalog"
)

// Land stores a commit's pack, if it has one, and then runs all of it as one command. It implements s3.Backend.
// An error that wraps [blob.ErrUnsent] means that nothing was proposed.
func (n *node) Land(ctx context.Context, c catalog.Command, pack []byte) error {
	group, err := n.groupOfAll(c)
	if err == nil && len(pack) > 0 {
		err = n.stageBlobs(ctx, group, &c, bytes.NewReader(pack), int64(len(pack)), 0)
	}
	if err != nil {
		return blob.Unsent(err)
	}
	return n.Commit(ctx, group, c)
}

// groupOfAll returns the one group that holds all the keys of a commit, if it may answer.
func (n *node) groupOfAll(c catalog.Command) (int, error) {
	keys := c.Keys()
	group, err := n.groupOf(keys[0])
	if err != nil {
		return 0, err
	}
	for _, key := range keys[1:] {
		if catalog.GroupOf(key, n.groups()) != group {
			return 0, fmt.Errorf("%w: the keys of a commit lie in several groups", catalog.ErrVoid)
		}
	}
	_, err = n.candidates(group)
	return group, err
}
