package store

import (
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/replicator"
)

// This file makes a node an s3.Backend.

// maxInline is the size up to which an object lives in its metadata, and maxSwap that for one
// which replaces a given other, as a head does. So a head does not wait for room among the blobs.
const maxInline, maxSwap = 16 << 10, 1 << 20

var errStarting = fmt.Errorf("%w: this node is starting", catalog.ErrUnavailable)

// checkServing fails unless the node may answer for the store.
func (n *node) checkServing() error {
	switch {
	case !n.serving.Load():
		return errStarting
	case n.claims.elder.recent():
		return errSecondStore
	}
	return nil
}

func (n *node) groupOf(key string) (int, error) {
	if err := n.checkServing(); err != nil {
		return 0, err
	}
	return catalog.GroupOf(key, n.groups()), nil
}

func (n *node) Get(ctx context.Context, key string) (catalog.Object, error) {
	group, err := n.groupOf(key)
	if err != nil {
		return catalog.Object{}, err
	}
	a, err := n.ask(ctx, question{Group: group, Key: key})
	return a.Object, err
}

func (n *node) Peek(key string) (o catalog.Object, found bool) {
	group, err := n.groupOf(key)
	if err != nil || n.host.Report(group).Closed || n.host.Benched(group) {
		return o, false
	}
	err = n.host.View(group, func(v catalog.View) (err error) {
		o, err = v.Get(key)
		return err
	})
	return o, err == nil
}

func (n *node) Do(ctx context.Context, c catalog.Command) error {
	group, err := n.groupOf(c.Key)
	if err != nil {
		return err
	}
	return n.Commit(ctx, group, c)
}

// List asks each group for somewhat more than its share, and again if that was too little.
func (n *node) List(ctx context.Context, q catalog.Query) (all catalog.Page, _ error) {
	if err := n.checkServing(); err != nil {
		return all, err
	}
	pages := make([]catalog.Page, n.groups())
	for {
		left := q.Limit - len(all.Entries)
		share := q
		share.Limit = min(left, 2*q.Limit/len(pages)+16)
		tasks, ctx := errgroup.WithContext(ctx)
		for g := range pages {
			tasks.Go(func() error {
				a, err := n.ask(ctx, question{Group: g, Query: &share})
				pages[g] = a.Page
				return err
			})
		}
		if err := tasks.Wait(); err != nil {
			return catalog.Page{}, err
		}
		page := catalog.Merge(pages, left)
		all = catalog.Page{Entries: append(all.Entries, page.Entries...), More: page.More}
		if !all.More || len(all.Entries) == q.Limit {
			return all, nil
		}
		q.After = all.Entries[len(all.Entries)-1].Key
	}
}

func (n *node) Stage(ctx context.Context, put *catalog.Command, body io.Reader, size, leave int64) error {
	group, err := n.groupOf(put.Key)
	if err != nil {
		return err
	}
	o := &put.Object
	o.Size = size
	if (size <= maxInline || size <= maxSwap && put.Condition.ETag != "") && put.Upload == "" {
		if err := n.checkRoom(group); err != nil && put.Condition == (catalog.Condition{}) {
			return err
		}
		o.Inline = make([]byte, size)
		_, err := io.ReadFull(body, o.Inline)
		return err
	}
	return n.stageBlobs(ctx, group, put, body, size, leave)
}

func (n *node) stageBlobs(ctx context.Context, group int, put *catalog.Command, body io.Reader, size, leave int64) error {
	o := &put.Object
	// A full store takes a head that is beyond maxSwap too, or nothing could be done to make it smaller.
	terms := replicator.Terms{Spare: n.mustSpare(group, leave), Swap: put.Op == catalog.Put && put.Condition.ETag != "" && size <= replicator.MaxBlob}
	for o.Size = size; size > 0; size -= replicator.MaxBlob {
		e := catalog.Extent{Blob: n.tickets.blob(group), Size: min(size, replicator.MaxBlob)}
		holders, err := n.keeper.Write(ctx, group, e, body, terms)
		o.Extents, put.Holders = append(o.Extents, e), append(put.Holders, holders)
		if err != nil {
			for i, e := range o.Extents {
				n.keeper.Discard(context.WithoutCancel(ctx), group, e.Blob, put.Holders[i])
			}
			n.tickets.end(group, put)
			return err
		}
	}
	return nil
}

func (n *node) Read(ctx context.Context, key string, o catalog.Object, off, length int64, w io.Writer) error {
	if len(o.Extents) == 0 {
		data, err := o.Inline, error(nil)
		if o.Compressed {
			data, err = blob.Expand(data)
		}
		if err != nil || int64(len(data)) < off+length {
			return fmt.Errorf("%s was committed with data that does not expand to its size", key[1:])
		}
		_, err = w.Write(data[off : off+length])
		return err
	}
	group := catalog.GroupOf(key, n.groups())
	for _, e := range o.Extents {
		if part := min(length, e.Size-off); part > 0 {
			if err := n.keeper.Read(ctx, group, e, off, part, w); err != nil {
				return err
			}
			length -= part
		}
		off = max(off-e.Size, 0)
	}
	return nil
}
