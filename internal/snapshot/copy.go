package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/images"
)

// A Copy supplies a generation's pages from outside the store. It passes the content of each frame to add, and returns an index that reads only those.
type Copy func(add func(content []byte) (format.Ref, error)) (format.Index, error)

// CopyGeneration stores the first generation of an actor whose head has yet to be inserted. The cut has no changes.
func (r *Repo) CopyGeneration(ctx context.Context, first heads.Head, number uint64, cut Cut, from Copy) (*Upload, error) {
	w := r.on(r.Packs.WithRing(first.Ring)).headlessWriter(ctx, first.ID, fmt.Sprint(format.DataPrefix(first.ID), "0-", format.NewID()[:12], "-"))
	return w.storeCopy(ctx, number, cut, from)
}

// CopyBuild is [Repo.PutBuild] for a copy.
func (r *Repo) CopyBuild(ctx context.Context, tenant string, m images.Image, from Copy) error {
	return r.putBuild(ctx, tenant, m, func(ctx context.Context, w *Writer) (*Upload, error) {
		return w.storeCopy(ctx, 1, Cut{At: time.Now()}, from)
	})
}

// unknownSize stands in for that of a copy. Each of its packs must leave the store its margin in any case.
const unknownSize = 1 << 30

func (w *Writer) storeCopy(ctx context.Context, number uint64, cut Cut, from Copy) (*Upload, error) {
	base := &baseline{}
	cut.Changes = []page.Change{{Written: page.Ranges{{End: unknownSize}}}}
	var refusal error
	u, err := w.store(ctx, base, number, cut, func(p *packer) (*draft, error) {
		index, err := from(func(content []byte) (format.Ref, error) { return p.add(content), p.ctx.Err() })
		if p.ctx.Err() == nil {
			refusal = err
		}
		return base.draft(index), err
	})
	return u, cmp.Or(refusal, err)
}
