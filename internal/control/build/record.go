package build

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/templates"
)

// maxStalls is how many leaders may take a build up without getting further. It may be what ends them, as by their memory.
const maxStalls = 4

// record has change edit the record of the build, unless that has ended.
func (b *builder) record(ctx context.Context, change func(*v1.StoredBuild)) error {
	_, err := b.editBuild(ctx, b.request.RequestId, func(stored *v1.StoredBuild) error {
		if stored.Build.State != building {
			return templates.ErrUnchanged
		}
		change(stored)
		return nil
	})
	return err
}

// countStall notes that another leader has begun the build, before that can come to harm by it. It fails if too many have.
func (b *builder) countStall(ctx context.Context) error {
	if b.earlier.Stalls >= maxStalls {
		return fmt.Errorf("the build has lost %d controllers in one step: build again, to go on from there", maxStalls+1)
	}
	return b.repeat(ctx, func() error {
		return b.record(ctx, func(stored *v1.StoredBuild) { stored.Stalls = b.earlier.Stalls + 1 })
	})
}

// progress is the change that notes how far the build has come. It goes with each write of the log.
func (b *builder) progress(stored *v1.StoredBuild) {
	if done := b.stepsDone.Load(); done > stored.StepsDone {
		stored.StepsDone, stored.Stalls = done, 0
	}
}

// ownTag returns what the build has tagged, under this leader or an earlier one, or nil.
func (b *builder) ownTag(ctx context.Context) (*v1.Template, error) {
	name, tags, err := tagsFor(b.request)
	if err != nil {
		return nil, err
	}
	all, err := b.tagsOf(ctx, name)
	// An id can be used again once its record is collected. Without a start on record, nothing tells those builds apart.
	i := slices.IndexFunc(all, func(t *v1.Template) bool {
		return t.Tag == tags[0] && t.Build == b.request.RequestId && b.earlier.Started != nil && proto.Equal(t.BuildStarted, b.earlier.Started)
	})
	if i < 0 {
		return nil, err
	}
	return all[i], nil
}

// checkNotOvertaken refuses to let a build that was read back from the store replace what a later one has made. A backup may have revived it.
func (b *builder) checkNotOvertaken(old *v1.Template) error {
	if b.resumed && b.earlier.Started != nil && old.BuildStarted.AsTime().After(b.earlier.Started.AsTime()) {
		return refusal{fmt.Errorf("a later build has made %s:%s: build again to replace it", old.Template, old.Tag)}
	}
	return nil
}
