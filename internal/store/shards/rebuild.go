package shards

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/buffer"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/roster"
)

const (
	rebuildPath = "/peer/shard/rebuild"
	deliverPath = "/peer/shard/deliver"
)

// A job is one shard to be made from the rest of its stripe, or copied from its holder.
type job struct {
	Group  int
	Stripe catalog.Stripe
	Shard  int
	// Blob is the ticket that it is stored under.
	Blob catalog.Ticket
	// To is the node that stores it.
	To roster.NodeID
}

// margin returns how many more of a stripe's holders may fail.
func (k *Keeper) margin(s *catalog.Stripe) int {
	members, margin := k.look().byName, -s.Code.Data
	for _, shard := range s.Shards {
		if k.well(members[shard.Holder].ID) {
			margin++
		}
	}
	return margin
}

// endangeredFirst sorts jobs by the margins of their stripes.
func (k *Keeper) endangeredFirst(jobs []job) {
	margins := make(map[catalog.Ticket]int, len(jobs))
	for _, j := range jobs {
		margins[j.Stripe.ID] = k.margin(&j.Stripe)
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return margins[a.Stripe.ID] - margins[b.Stripe.ID] })
}

func (k *Keeper) shareOf(j job, margin int) share {
	switch shard := j.Stripe.Shards[j.Shard]; {
	case margin < safeMargin:
		return endangered
	case j.Blob == shard.Blob:
		return missed
	case k.well(k.look().byName[shard.Holder].ID):
		return moved
	}
	return orphaned
}

// rebuild makes a shard, has it stored, and returns its sum.
func (k *Keeper) rebuild(ctx context.Context, j job) (sum uint32, err error) {
	margin := k.margin(&j.Stripe)
	share := k.shareOf(j, margin)
	if err := k.turns.take(ctx, margin, share); err != nil {
		return 0, err
	}
	began := time.Now()
	endTurn := sync.OnceFunc(func() {
		time.AfterFunc(k.turns.rest(share, time.Since(began), k.delay()), func() { k.turns.give(share.turns) })
	})
	defer endTurn()
	e := catalog.Extent{Blob: j.Blob, Size: j.Stripe.Extent(j.Shard).Size}
	memory, release := buffer.Get(blobdir.Paged(e.Size))
	defer release()
	r := blobdir.Record{Group: k.Bin(j.Stripe.Key), Extent: e, Bytes: memory}
	if sum, err = k.compute(ctx, j, r); err != nil {
		endTurn()
		k.reportIfLost(ctx, j.Group, j.Stripe)
		return 0, err
	}
	if j.To != k.Local.Self.ID {
		return sum, k.call(ctx, j.To, deliverPath, delivery{r.Group, e}, framesOf(r), nil)
	}
	if j.Blob == j.Stripe.Shards[j.Shard].Blob {
		endTurn() // So up to mendsAtOnce share a sync.
	}
	return sum, k.disk.Put(r, blobdir.Repair)
}

// compute fills a record with a job's shard, and returns its sum.
func (k *Keeper) compute(ctx context.Context, j job, r blobdir.Record) (sum uint32, _ error) {
	shard, release := buffer.Get(r.Size)
	defer release()
	if err := k.reader(&j.Stripe, rebuildHedge).ReadShard(ctx, j.Shard, shard, 0); err != nil {
		return 0, fmt.Errorf("%s: %q", j.Stripe.Key[1:], err.Error())
	}
	sum = erasure.Sum(shard)
	if !j.Stripe.Shards[j.Shard].Matches(sum, erasure.FoldOf(shard)) {
		return 0, fmt.Errorf("%s: shard %d comes out with another checksum than it was stored with", j.Stripe.Key[1:], j.Shard)
	}
	return sum, blobdir.Fill(r.Frames(), r.Blob, 0, bytes.NewReader(shard))
}

// A delivery is a shard that another node has rebuilt.
type delivery struct {
	Bin    int
	Extent catalog.Extent
}

func (k *Keeper) serveDelivery(req *http.Request, d delivery, _ io.Writer) error {
	return k.withFrames(req, d.Bin, d.Extent, func(r blobdir.Record) error { return k.disk.Put(r, blobdir.Repair) })
}

// order has a job done by the first builder that gets to it, so that a slow one takes fewer.
func (k *Keeper) order(ctx context.Context, j job) (sum uint32, err error) {
	for {
		if builder := k.builder(j.Stripe.Shards[j.Shard], j.To); builder == k.Local.Self.ID {
			sum, err = k.rebuild(ctx, j)
		} else {
			err = k.call(ctx, builder, rebuildPath, j, nil, &sum)
		}
		if !errors.Is(err, catalog.ErrBusy) || ctx.Err() != nil {
			return sum, err
		}
	}
}

// builder returns the node that makes a shard for another. To compute one takes five or seven times its bytes, so any node does that, and not the few that can hold it.
func (k *Keeper) builder(shard catalog.Shard, to roster.NodeID) roster.NodeID {
	v := k.look()
	if other := v.sites[rand.N(len(v.sites))]; !k.well(v.byName[shard.Holder].ID) && v.active(other.Name) && k.well(other.ID) {
		return other.ID
	}
	return to
}
