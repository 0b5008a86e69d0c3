package data

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/recovery"
	"github.com/stet-run/stet/internal/store/catalog"
)

// Land stores a commit's pack, if it has one, and then runs all of it as one command. It implements s3.Backend.
// An error that wraps [blob.ErrUnsent] means that nothing was proposed.
func (svc *Service) Land(ctx context.Context, c catalog.Command, pack []byte) error {
	return svc.inGroupOf(ctx, c.Keys()[0], func(int) error {
		if c.Guard != nil {
			if err := svc.inheritGuard(ctx, c.Guard.Key); err != nil && c.Swap == nil {
				return blob.Unsent(err)
			} else if err != nil { // Another group's outage stops no swap. Its garbage is left to a sweep.
				c.Drop, c.Guard, c.Then = nil, nil, false
			}
		}
		staged := c
		group, err := svc.groupOfAll(c)
		if c.Then && errors.Is(err, errSeveralGroups) {
			return svc.landThenDrop(ctx, c, pack)
		} else if errors.Is(err, errSeveralGroups) && svc.view.Roster().Splits > 0 {
			return svc.landInTurn(ctx, c, pack)
		}
		if err == nil && len(pack) > 0 {
			err = svc.stageBlobs(ctx, group, &staged, bytes.NewReader(pack), int64(len(pack)), 0)
		}
		if err != nil {
			return blob.Unsent(err)
		}
		return svc.Commit(ctx, group, staged)
	})
}

// landThenDrop makes two commands of one that has [catalog.Command.Then].
func (svc *Service) landThenDrop(ctx context.Context, c catalog.Command, pack []byte) error {
	drop := catalog.Command{Op: catalog.Commit, Drop: c.Drop, Guard: c.Guard}
	c.Drop, c.Guard, c.Then = nil, nil, false
	if err := svc.Land(ctx, c, pack); err != nil {
		return err
	}
	if err := svc.Land(ctx, drop, nil); err != nil && !errors.Is(err, catalog.ErrPrecondition) {
		return fmt.Errorf("%w: delete after the swap: %s", catalog.ErrUnavailable, err.Error()) // The swap was sent, so this must not say otherwise.
	}
	return nil
}

var errSeveralGroups = fmt.Errorf("%w: the keys of a commit lie in several groups", catalog.ErrVoid)

// landInTurn serves a client that has not heard of a split, as [blob.CommitInTurn] would. Each deletion gets the guard of its own group.
// The commit has either a swap or deletions.
func (svc *Service) landInTurn(ctx context.Context, c catalog.Command, pack []byte) error {
	if c.Swap != nil {
		if tag, err := svc.Tag(ctx, c.Swap.Key); err == nil && tag == c.Swap.Object.ETag {
			return nil
		}
		put := catalog.Command{Op: catalog.Put, Key: c.Key, Object: c.Object, Condition: catalog.Condition{Absent: true}}
		err := svc.Stage(ctx, &put, bytes.NewReader(pack), int64(len(pack)), 0)
		if err == nil {
			err = svc.Do(ctx, put)
		}
		if err != nil && !errors.Is(err, catalog.ErrPrecondition) {
			return blob.Unsent(err)
		}
		return svc.Land(ctx, catalog.Command{Op: catalog.Commit, Swap: c.Swap}, nil)
	}
	drops := map[int][]string{}
	groups := svc.view.Groups()
	for _, key := range c.Drop {
		drops[catalog.GroupOf(key, groups)] = append(drops[catalog.GroupOf(key, groups)], key)
	}
	for group, keys := range drops {
		part := catalog.Command{Op: catalog.Commit, Drop: keys}
		if c.Guard != nil {
			prefix, _, _ := strings.Cut(c.Guard.Key, recovery.GuardPrefix)
			part.Guard = &catalog.Guard{Value: c.Guard.Value, Key: prefix + recovery.GuardKey(func(key string) bool { return catalog.GroupOf(prefix+key, groups) == group })}
		}
		if err := svc.Land(ctx, part, nil); err != nil {
			return err
		}
	}
	return nil
}

// groupOfAll returns the one group that holds all the keys of a commit, if it may answer.
func (svc *Service) groupOfAll(c catalog.Command) (int, error) {
	keys := c.Keys()
	group, err := svc.groupOf(keys[0])
	if err != nil {
		return 0, err
	}
	for _, key := range keys[1:] {
		if svc.view.GroupOf(key) != group {
			return 0, errSeveralGroups
		}
	}
	_, err = svc.view.Candidates(group)
	return group, err
}
