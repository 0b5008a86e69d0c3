package data

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/stet-run/stet/internal/store/catalog"
)

// This file serves the clients that send and read shards themselves, and gives package shards its way to the groups.

// Plan implements s3.Direct.
func (svc *Service) Plan(key string, size, leave int64) (p catalog.Plan, _ error) {
	group, err := svc.groupOfAll(catalog.Command{Key: key})
	if err != nil {
		return p, err
	}
	if p, err = svc.shards.Plan(group, key, size); err != nil || leave <= 0 {
		return p, err
	}
	spare := svc.mustSpare(group, leave)
	free, known := svc.Free()
	for _, node := range p.Nodes {
		keep := spare[node]
		if !p.Code.IsCopies() { // Nodes take shards in proportion to their room, so each keeps the same part of it.
			if keep = 0; known && svc.view.FillOf(node).Used > 0 {
				keep = int64(svc.view.FillOf(node).Room() * float64(leave) / float64(max(free, leave)))
			}
		}
		p.Leave = append(p.Leave, keep)
	}
	return p, nil
}

// Receive implements s3.Direct.
func (svc *Service) Receive(ctx context.Context, p *catalog.Plan, shard, slot int, body io.Reader) (catalog.Receipt, error) {
	if err := svc.view.CheckServing(); err != nil {
		return catalog.Receipt{}, err
	}
	return svc.shards.Receive(ctx, p, shard, slot, body)
}

// Finish implements s3.Direct.
func (svc *Service) Finish(ctx context.Context, key string, p *catalog.Plan, receipts []catalog.Receipt) error {
	if err := svc.view.CheckServing(); err != nil {
		return err
	}
	return svc.shards.Finish(ctx, key, p, receipts)
}

// Locate implements s3.Direct.
func (svc *Service) Locate(ctx context.Context, key string, o catalog.Object) (at catalog.Location, coded bool) {
	if len(o.Extents) != 1 || o.Extents[0].Layout != catalog.Coded {
		return at, false
	}
	at.Bin = svc.shards.Bin(key)
	err := svc.withStripe(ctx, svc.view.GroupOf(key), o.Extents[0].Blob, func(s *catalog.Stripe) error {
		at.Size, at.Code = s.Size, s.Code
		for _, shard := range s.Shards {
			m, _ := svc.view.Roster().ByName(shard.Holder)
			at.Nodes, at.Blobs = append(at.Nodes, m.ID), append(at.Blobs, shard.Blob)
		}
		return nil
	})
	return at, err == nil
}

// ReadShard implements s3.Direct.
func (svc *Service) ReadShard(bin int, shard catalog.Extent, off, n int64, w io.Writer) error {
	if err := svc.view.CheckServing(); err != nil {
		return err
	}
	return svc.shards.ReadShard(bin, shard, off, n, w)
}

// withStripe calls use with the local replica's record of a stripe. If there is none, or its shards cannot be read, it does so with the newest.
func (svc *Service) withStripe(ctx context.Context, group int, id catalog.Ticket, use func(*catalog.Stripe) error) error {
	q := catalog.ShardQuery{Stripes: []catalog.Ticket{id}}
	var near catalog.ShardReport
	if !svc.local.Host.Benched(group) {
		_ = svc.local.Host.View(group, func(v catalog.View) (err error) { // Or else the group is asked.
			near, err = v.Shards(q)
			return err
		})
	}
	failure := fmt.Errorf("%w: stripe %s is gone", catalog.ErrUnavailable, id)
	if len(near.Stripes) > 0 {
		if failure = use(&near.Stripes[0]); !errors.Is(failure, catalog.ErrUnavailable) {
			return failure
		}
	}
	newest, err := svc.Shards(ctx, group, q)
	if len(newest.Stripes) == 0 || len(near.Stripes) > 0 && near.Stripes[0].Moves == newest.Stripes[0].Moves {
		return cmp.Or(err, failure)
	}
	return use(&newest.Stripes[0])
}

func (svc *Service) readExtent(ctx context.Context, group int, e catalog.Extent, off, n int64, w io.Writer) error {
	if e.Layout != catalog.Coded {
		return svc.keeper.Read(ctx, group, e, off, n, w)
	}
	return svc.withStripe(ctx, group, e.Blob, func(s *catalog.Stripe) error { return svc.shards.Read(ctx, s, off, n, w) })
}

// Shards implements [shards.Catalog].
func (svc *Service) Shards(ctx context.Context, group int, q catalog.ShardQuery) (catalog.ShardReport, error) {
	a, err := svc.ask(ctx, question{Group: group, Shards: &q})
	return a.Shards, err
}

// Reserve implements [shards.Catalog].
func (svc *Service) Reserve(group, n int) catalog.Ticket { return svc.tickets.reserve(group, n) }

// Release implements [shards.Catalog].
func (svc *Service) Release(group int, first catalog.Ticket) {
	svc.tickets.end(group, &catalog.Command{Object: catalog.Object{Extents: []catalog.Extent{{Blob: first}}}})
}

// Replicate implements [shards.Catalog]. The object keeps its tag and time, and stays as it is if it has been replaced.
func (svc *Service) Replicate(ctx context.Context, group int, s *catalog.Stripe) error {
	o, err := svc.Get(ctx, s.Key)
	if err != nil || len(o.Extents) == 0 || o.Extents[0].Blob != s.ID {
		return err
	}
	var whole bytes.Buffer
	if err := svc.Read(ctx, s.Key, o, 0, o.Size, &whole); err != nil {
		return err
	}
	o.Extents = nil
	c := catalog.Command{Op: catalog.Put, Key: s.Key, Object: o}
	if err := svc.stageBlobs(ctx, group, &c, &whole, o.Size, 0); err != nil {
		return err
	}
	c.Condition.ETag = o.ETag
	return svc.Commit(ctx, group, c)
}

// HoldsShards implements [member.Catalog].
func (svc *Service) HoldsShards(ctx context.Context, name string) bool {
	return svc.shards.Holds(ctx, name)
}
