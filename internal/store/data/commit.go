package data

import (
	"bytes"
	"context"
	"fmt"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/catalog"
)

// Land stores a commit's pack, if it has one, and then runs all of it as one command. It implements s3.Backend.
// An error that wraps [blob.ErrUnsent] means that nothing was proposed.
func (svc *Service) Land(ctx context.Context, c catalog.Command, pack []byte) error {
	group, err := svc.groupOfAll(c)
	if err == nil && len(pack) > 0 {
		err = svc.stageBlobs(ctx, group, &c, bytes.NewReader(pack), int64(len(pack)), 0)
	}
	if err != nil {
		return blob.Unsent(err)
	}
	return svc.Commit(ctx, group, c)
}

// groupOfAll returns the one group that holds all the keys of a commit, if it may answer.
func (svc *Service) groupOfAll(c catalog.Command) (int, error) {
	keys := c.Keys()
	group, err := svc.groupOf(keys[0])
	if err != nil {
		return 0, err
	}
	for _, key := range keys[1:] {
		if catalog.GroupOf(key, svc.view.Groups()) != group {
			return 0, fmt.Errorf("%w: the keys of a commit lie in several groups", catalog.ErrVoid)
		}
	}
	_, err = svc.view.Candidates(group)
	return group, err
}
