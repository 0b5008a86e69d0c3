package data

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/replicator"
	"github.com/stet-run/stet/internal/store/roster"
	"github.com/stet-run/stet/internal/store/shards"

	"github.com/stet-run/stet/internal/store/blobdir"
)

// A Service answers for all of a store's objects at one node. It implements s3.Backend. Goroutines may share it.
// It refuses requests until its view serves.
type Service struct {
	local *member.Local
	view  *member.View
	pace  replicator.Pace
	// bucket is the cluster's own.
	bucket  string
	reports reports
	// guarded has each catalog.Span for which [Service.inheritGuard] is done.
	guarded sync.Map
	// alerts counts the calls of [Service.ServeAlert].
	alerts atomic.Uint64

	// Attach sets these.
	blobs   *blobdir.Dir
	keeper  *replicator.Keeper
	shards  *shards.Keeper
	tickets *tickets
	// groupsTold is how many groups [Service.SettleBlobs] knows of.
	groupsTold int
	// skips is how many more times [Service.MeasureRoom] measures only this node.
	skips int

	seating atomic.Pointer[seating]
	vacancy atomic.Pointer[vacancy]
	room    atomic.Int32 // a blob.Room, of the whole store
}

// New returns the service of a node that has yet to open its blobs.
func New(local *member.Local, view *member.View, pace replicator.Pace, bucket string) *Service {
	return &Service{local: local, view: view, pace: pace, bucket: bucket}
}

// OwnKey returns the catalog's key of an object in the cluster's own bucket.
func (svc *Service) OwnKey(name string) string { return catalog.ObjectKey(svc.bucket, name) }

// Attach gives the service the node's blobs and their keepers. It must come before [member.View.Serve].
func (svc *Service) Attach(blobs *blobdir.Dir, keeper *replicator.Keeper, coded *shards.Keeper) {
	svc.shards, svc.groupsTold = coded, svc.view.Groups()
	svc.blobs, svc.keeper, svc.tickets = blobs, keeper, newTickets(svc.local.Self, roster.MaxGroups)
}

// Lag returns how long goroutines have had to wait for a processor of late.
func (svc *Service) Lag() time.Duration { return svc.local.Lag() }

// MaxInline is the size up to which an object lives in its metadata, and maxSwap that for one
// which replaces a given other, as a head does. So a head does not wait for room among the blobs.
const MaxInline, maxSwap = 16 << 10, 1 << 20

func (svc *Service) groupOf(key string) (int, error) {
	if err := svc.view.CheckServing(); err != nil {
		return 0, err
	}
	return svc.view.GroupOf(key), nil
}

// inGroupOf calls try with a key's group, and again for as long as that has passed the key on.
func (svc *Service) inGroupOf(ctx context.Context, key string, try func(group int) error) error {
	began, pace := time.Now(), retry.NewPace(10*time.Millisecond, 100*time.Millisecond)
	for {
		group, err := svc.groupOf(key)
		if err == nil {
			err = try(group)
		}
		if !errors.Is(err, catalog.ErrMoved) {
			return err
		}
		svc.view.Refresh(group)
		svc.view.Refresh(catalog.GroupOf(key, svc.view.Groups()))
		if time.Since(began) > member.AskTimeout || pace.Wait(ctx) != nil {
			return err
		}
	}
}

func (svc *Service) get(ctx context.Context, q question) (_ catalog.Object, err error) {
	var a answer
	err = svc.inGroupOf(ctx, q.Key, func(group int) (err error) {
		q.Group = group
		a, err = svc.ask(ctx, q)
		return err
	})
	return a.Object, err
}

// Get returns a key's newest value.
func (svc *Service) Get(ctx context.Context, key string) (catalog.Object, error) {
	return svc.get(ctx, question{Key: key})
}

// Tag implements member.Catalog.
func (svc *Service) Tag(ctx context.Context, key string) (string, error) {
	o, err := svc.get(ctx, question{Key: key, TagOnly: true})
	if errors.Is(err, catalog.ErrNotFound) {
		err = nil
	}
	return o.ETag, err
}

// Peek returns what this node's own replica has for a key, which may be out of date.
func (svc *Service) Peek(key string) (o catalog.Object, found bool) {
	group, err := svc.groupOf(key)
	if err != nil || svc.local.Host.Report(group).Closed || svc.local.Host.Benched(group) {
		return o, false
	}
	err = svc.local.Host.View(group, func(v catalog.View) (err error) {
		o, err = v.Get(key)
		return err
	})
	return o, err == nil
}

// Do runs a command in the group of its key. One that brings blobs can run only where they were staged.
func (svc *Service) Do(ctx context.Context, c catalog.Command) error {
	if len(c.Object.Extents) > 0 {
		return svc.Commit(ctx, c.Staged, c)
	}
	return svc.inGroupOf(ctx, c.Key, func(group int) error { return svc.Commit(ctx, group, c) })
}

// List asks each group for somewhat more than its share, and again if that was too little.
func (svc *Service) List(ctx context.Context, q catalog.Query) (all catalog.Page, _ error) {
	if err := svc.view.CheckServing(); err != nil {
		return all, err
	}
	for {
		left := q.Limit - len(all.Entries)
		share := q
		share.Limit = min(left, 2*q.Limit/svc.view.Groups()+16)
		pages, err := svc.askAll(ctx, &share)
		if err != nil {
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

// askAll puts a query to every group. Each says how far it has split, and so which children must be asked after it.
func (svc *Service) askAll(ctx context.Context, q *catalog.Query) (pages []catalog.Page, _ error) {
	tasks, ctx := errgroup.WithContext(ctx)
	var mu sync.Mutex
	var ask func(group, among int)
	var asked sync.Map
	ask = func(group, among int) {
		if _, again := asked.LoadOrStore(group, true); again {
			return
		}
		tasks.Go(func() error {
			a, err := svc.ask(ctx, question{Group: group, Query: q})
			for ; among < a.Groups; among *= 2 {
				ask(group+among, 2*among)
			}
			mu.Lock()
			defer mu.Unlock()
			pages = append(pages, a.Page)
			return err
		})
	}
	r := svc.view.Roster()
	for g := range r.Placement {
		if _, among := r.Origin(g); g < r.Established() || r.Repeats > 0 && svc.view.Standing(g) == g { // Its parent may have forgotten it.
			ask(g, max(among, r.Established()))
		}
	}
	err := tasks.Wait()
	return pages, err
}

// Stage stores the body of a put, inline or as extents, and notes in the command where it is.
func (svc *Service) Stage(ctx context.Context, put *catalog.Command, body io.Reader, size, leave int64) error {
	group, err := svc.groupOf(put.Key)
	if err != nil {
		return err
	}
	o := &put.Object
	o.Size = size
	if (size <= MaxInline || size <= maxSwap && put.Condition.ETag != "") && put.Upload == "" {
		if err := svc.checkRoom(ctx, group, put); err != nil {
			return err
		}
		o.Inline = make([]byte, size)
		_, err := io.ReadFull(body, o.Inline)
		return err
	}
	return svc.stageBlobs(ctx, group, put, body, size, leave)
}

func (svc *Service) stageBlobs(ctx context.Context, group int, put *catalog.Command, body io.Reader, size, leave int64) error {
	o := &put.Object
	put.Staged = group
	// A full store takes a head that is beyond maxSwap too, or nothing could be done to make it smaller.
	terms := replicator.Terms{Spare: svc.mustSpare(group, leave), Swap: put.Op == catalog.Put && put.Condition.ETag != "" && size <= replicator.MaxBlob}
	for o.Size = size; size > 0; size -= replicator.MaxBlob {
		e := catalog.Extent{Blob: svc.tickets.reserve(group, 1), Size: min(size, replicator.MaxBlob), Layout: catalog.Copies}
		holders, err := svc.keeper.Write(ctx, group, e, body, terms)
		o.Extents, put.Holders = append(o.Extents, e), append(put.Holders, holders)
		if err != nil {
			for i, e := range o.Extents {
				svc.keeper.Discard(context.WithoutCancel(ctx), group, e.Blob, put.Holders[i])
			}
			svc.tickets.end(group, put)
			return err
		}
	}
	return nil
}

// Read writes part of an object's bytes to w.
func (svc *Service) Read(ctx context.Context, key string, o catalog.Object, off, length int64, w io.Writer) error {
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
	for _, e := range o.Extents {
		group := svc.view.GroupOf(key)
		if part := min(length, e.Size-off); part > 0 {
			if err := svc.readExtent(ctx, group, e, off, part, w); err != nil {
				return err
			}
			length -= part
		}
		off = max(off-e.Size, 0)
	}
	return nil
}

// ServeLacking maps each blob of a group that this node has no good copy of to its object's key.
func (svc *Service) ServeLacking(ctx context.Context, group int) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(ctx, member.AskTimeout)
	defer cancel()
	lacking := map[string]string{}
	err := svc.local.Host.Read(ctx, group, func(v catalog.View) error {
		return v.Objects(func(key string, o catalog.Object) {
			for _, e := range o.Extents {
				if e.Layout != catalog.Coded && svc.keeper.Lacks(ctx, group, e) {
					lacking[e.Blob.String()] = key
				}
			}
		})
	})
	return lacking, cmp.Or(err, ctx.Err())
}

// ServeHeld returns the blobs of a group that this node has a good copy of, with those that it keeps for a child.
func (svc *Service) ServeHeld(ctx context.Context, group int) (held []string, err error) {
	err = svc.local.Host.View(group, func(v catalog.View) error {
		extents, err := v.Extents()
		for _, e := range extents {
			if !svc.keeper.Lacks(ctx, group, e) {
				held = append(held, e.Blob.String())
			}
		}
		return err
	})
	return held, err
}
