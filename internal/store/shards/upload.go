package shards

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/replicator"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file has a node's three parts in a direct upload: to plan it, to store one of its shards, and to commit it.

const (
	relayPath = "/peer/shard/relay"
	// planLife is how long a client has for an upload.
	planLife = time.Minute
)

// Plan says where a client is to send an object: as shards if the store has the nodes for that, and otherwise as copies to those of its group.
func (k *Keeper) Plan(group int, key string, size int64) (catalog.Plan, error) {
	p := catalog.Plan{Group: group, Bin: k.Bin(key), Size: size}
	if !k.inUse() || !k.look().place(&p) {
		for _, replica := range k.copies.Targets(group) {
			p.Nodes = append(p.Nodes, roster.NodeOf(replica))
		}
		if p.Bin, p.Code = group, erasure.Copies(len(p.Nodes)); !p.Code.Valid() {
			return p, catalog.ErrUnavailable
		}
	}
	first := k.Catalog.Reserve(group, p.Tickets())
	time.AfterFunc(min(planLife, k.Pace.Orphan), func() { k.Catalog.Release(group, first) })
	p.Blob = first
	return p, nil
}

type relayArgs struct {
	Plan        *catalog.Plan
	Shard, Slot int
}

// Receive stores a shard on the plan's node with the index slot, which need not be this one.
func (k *Keeper) Receive(ctx context.Context, p *catalog.Plan, shard, slot int, body io.Reader) (receipt catalog.Receipt, _ error) {
	args := relayArgs{p, shard, slot}
	r, release, err := k.newRecord(ctx, p.Bin, p.Extent(shard))
	if err != nil {
		return receipt, err
	}
	defer release()
	var folder erasure.Folder
	if !p.Code.IsCopies() {
		body = io.TeeReader(body, &folder)
	}
	if err := blobdir.Fill(r.Frames(), r.Blob, 0, body); err != nil {
		return receipt, err
	}
	receipt = catalog.Receipt{Shard: shard, Fold: folder.Fold()}
	if node := p.Nodes[slot]; node != k.Local.Self.ID {
		if err = k.call(ctx, node, relayPath, args, framesOf(r), &receipt.Holder); err != nil {
			err = replicator.CodeOf(err)
		}
	} else {
		receipt.Holder, err = k.store(args, r)
	}
	return receipt, err
}

func (k *Keeper) newRecord(ctx context.Context, bin int, e catalog.Extent) (_ blobdir.Record, release func(), _ error) {
	memory, release, err := k.copies.Borrow(ctx, blobdir.Paged(e.Size))
	return blobdir.Record{Group: bin, Extent: e, Bytes: memory}, release, err
}

func framesOf(r blobdir.Record) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(r.Frames()), 0, int64(len(r.Frames())))
}

// withFrames calls use with the record whose frames another node has sent.
func (k *Keeper) withFrames(req *http.Request, bin int, e catalog.Extent, use func(blobdir.Record) error) error {
	r, release, err := k.newRecord(req.Context(), bin, e)
	if err != nil {
		return err
	}
	defer release()
	if _, err := io.ReadFull(req.Body, r.Frames()); err != nil {
		return err
	}
	if err := blobdir.Check(r.Blob, r.Frames()); err != nil {
		return err
	}
	return use(r)
}

func (k *Keeper) serveRelay(req *http.Request, args relayArgs, w io.Writer) error {
	return k.withFrames(req, args.Plan.Bin, args.Plan.Extent(args.Shard), func(r blobdir.Record) error {
		holder, err := k.store(args, r)
		if err == nil {
			_, err = w.Write(record.Encode(holder))
		}
		return err
	})
}

// store syncs an upload here, and returns what its receipt names. It replaces nothing, so a receipt stays true.
func (k *Keeper) store(args relayArgs, r blobdir.Record) (holder uint64, _ error) {
	if _, taken := k.storing.LoadOrStore(r.Blob, true); taken {
		return 0, fmt.Errorf("%w: that shard is being written", catalog.ErrUnavailable)
	}
	defer k.storing.Delete(r.Blob)
	why := blobdir.Upload
	if leave := args.Plan.Leave; leave != nil && leave[args.Slot] > 0 {
		why.Leave = leave[args.Slot] + k.copies.Due() + k.Owed()
	}
	if !args.Plan.Code.IsCopies() {
		if k.disk.Has(r.Group, r.Blob) {
			return uint64(k.Local.Self.ID), checkSame(r, k.disk.Read)
		}
		return uint64(k.Local.Self.ID), k.disk.Put(r, why)
	}
	switch replica := k.Local.Host.Replica(r.Group); {
	case replica == 0:
		return 0, fmt.Errorf("%w: no replica of group %d is here", catalog.ErrUnavailable, r.Group)
	case k.BlobDir.Has(r.Group, r.Extent):
		return replica, checkSame(r, k.BlobDir.Read)
	default:
		return replica, k.BlobDir.PutCopy(r, why)
	}
}

// checkSame fails unless a record that is sent again is what was stored.
func checkSame(r blobdir.Record, read func(int, *blobdir.Span, func([]byte) error) error) error {
	rest := r.Frames()
	return read(r.Group, new(blobdir.Whole(r.Extent)), func(frames []byte) (err error) {
		var same bool
		if rest, same = bytes.CutPrefix(rest, frames); !same {
			err = fmt.Errorf("%w: that shard was sent with other bytes before", catalog.ErrVoid)
		}
		return err
	})
}

// ErrInconsistent refuses shards that are not all of one object.
var ErrInconsistent = fmt.Errorf("%w: the shards do not agree with each other", catalog.ErrVoid)

// Finish commits an upload as the object at key, whose tag is that of the plan. If the receipts do not suffice, it has the shards deleted.
// Any nodes may do this, as often as they are asked.
func (k *Keeper) Finish(ctx context.Context, key string, p *catalog.Plan, receipts []catalog.Receipt) error {
	e := catalog.Extent{Blob: p.Blob, Size: p.Size, Layout: catalog.Copies}
	c := catalog.Command{Op: catalog.Assemble, Key: key, Holders: make([][]uint64, 1)}
	var refusal error
	if p.Code.IsCopies() {
		for _, r := range receipts { // The group counts them.
			if c.Holders[0] = append(c.Holders[0], r.Holder); r.Sum != receipts[0].Sum {
				refusal = ErrInconsistent
			}
		}
		slices.Sort(c.Holders[0])
		c.Holders[0] = slices.Compact(c.Holders[0])
	} else {
		e.Layout, refusal = catalog.Coded, k.describe(&c, p, receipts)
	}
	if refusal != nil {
		c.Op = catalog.Discard
	}
	c.Object = catalog.Object{Size: p.Size, ETag: p.ETag(), Modified: time.Now().UnixMilli(), Extents: []catalog.Extent{e}}
	err := k.Catalog.Commit(ctx, p.Group, c)
	if refusal != nil && errors.Is(err, catalog.ErrVoid) {
		return refusal
	}
	return err
}

// describe gives a command its stripe, and fails unless that may be acknowledged.
// A receipt counts only while its disk is a member's, and that member is staying.
func (k *Keeper) describe(c *catalog.Command, p *catalog.Plan, receipts []catalog.Receipt) error {
	members := k.View.Roster()
	c.Stripe = &catalog.Stripe{ID: p.Blob, Key: c.Key, Size: p.Size, Code: p.Code, Shards: make([]catalog.Shard, p.Code.Shards())}
	folds, holders := map[int]uint64{}, map[string]bool{}
	for i := range c.Stripe.Shards {
		planned, _ := members.ByID(p.Nodes[i])
		shard := catalog.Shard{Holder: planned.Name, Blob: p.Extent(i).Blob}
		for _, r := range receipts {
			if r.Shard != i {
				continue
			}
			if m, ok := members.ByID(roster.NodeID(r.Holder)); ok && !m.Leaving && !holders[m.Name] {
				shard.Holder, shard.Sum, folds[i], holders[m.Name] = m.Name, r.Sum, r.Fold, true
				break
			}
		}
		if _, stored := folds[i]; !stored {
			c.Unstored = append(c.Unstored, i)
		}
		c.Stripe.Shards[i] = shard
	}
	if len(folds) < p.Code.Quorum() {
		return fmt.Errorf("%w: only %d of %d shards were stored", catalog.ErrVoid, len(folds), p.Code.Shards())
	}
	all, consistent := p.Code.Complete(folds)
	if !consistent {
		return ErrInconsistent
	}
	for i, fold := range all {
		c.Stripe.Shards[i].Fold = fold
	}
	for _, i := range c.Unstored {
		c.Stripe.Shards[i].Blob = p.Rebuilt(i)
	}
	return nil
}
