package shards

import (
	"bytes"
	"context"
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
	// rebuildsAtOnce bounds the shards that one node rebuilds.
	rebuildsAtOnce = 4
	// A turn rests for as long as it has worked, and as long again for each lagPerRest that the node's processors are behind, up to longestRest.
	lagPerRest, longestRest = 2 * time.Millisecond, time.Second
	// A dead node's shard takes all of a node's turns, as every node makes those. It has a rest for each delayPerRest of the node's lag and of its commits, up to mostRests.
	delayPerRest, mostRests = 8 * time.Millisecond, 3
	// safeMargin is how many more shards a stripe must be able to lose for its repair to give way to clients.
	safeMargin = 2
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

// rebuild makes a shard, has it stored, and returns its sum.
func (k *Keeper) rebuild(ctx context.Context, j job) (sum uint32, _ error) {
	margin, weight := k.margin(&j.Stripe), 1
	if margin >= safeMargin && j.Blob != j.Stripe.Shards[j.Shard].Blob && !k.well(k.look().byName[j.Stripe.Shards[j.Shard].Holder].ID) {
		weight = rebuildsAtOnce
	}
	if err := k.turns.take(ctx, margin, weight); err != nil {
		return 0, err
	}
	defer func(began time.Time) {
		// So repair slows down with whatever is scarce: links, disks or processors.
		rests := 1 + k.Local.Lag()/lagPerRest
		if margin < safeMargin {
			rests = 0
		} else if weight > 1 {
			rests = min((k.Local.Lag()+k.Local.Host.CommitTime())/delayPerRest, mostRests)
		}
		time.AfterFunc(min(time.Since(began)*rests, longestRest), func() { k.turns.give(weight) })
	}(time.Now())
	e := catalog.Extent{Blob: j.Blob, Size: j.Stripe.Extent(j.Shard).Size}
	shard, release := buffer.Get(e.Size)
	defer release()
	if err := k.reader(&j.Stripe, rebuildHedge).ReadShard(ctx, j.Shard, shard, 0); err != nil {
		return 0, fmt.Errorf("%s: %q", j.Stripe.Key[1:], err.Error())
	}
	sum = erasure.Sum(shard)
	if !j.Stripe.Shards[j.Shard].Matches(sum, erasure.FoldOf(shard)) {
		return 0, fmt.Errorf("%s: shard %d comes out with another checksum than it was stored with", j.Stripe.Key[1:], j.Shard)
	}
	memory, release := buffer.Get(blobdir.Paged(e.Size))
	defer release()
	r := blobdir.Record{Group: k.Bin(j.Stripe.Key), Extent: e, Bytes: memory}
	if err := blobdir.Fill(r.Frames(), e.Blob, 0, bytes.NewReader(shard)); err != nil {
		return 0, err
	}
	if j.To != k.Local.Self.ID {
		return sum, k.call(ctx, j.To, deliverPath, delivery{r.Group, e}, framesOf(r), nil)
	}
	return sum, k.disk.Put(r, blobdir.Repair)
}

// A delivery is a shard that another node has rebuilt.
type delivery struct {
	Bin    int
	Extent catalog.Extent
}

func (k *Keeper) serveDelivery(req *http.Request, d delivery, _ io.Writer) error {
	return k.withFrames(req, d.Bin, d.Extent, func(r blobdir.Record) error { return k.disk.Put(r, blobdir.Repair) })
}

// builder returns the node that makes a shard for another. To compute one takes five or seven times its bytes, so any node does that, and not the few that can hold it.
func (k *Keeper) builder(shard catalog.Shard, to roster.NodeID) roster.NodeID {
	v := k.look()
	if other := v.sites[rand.N(len(v.sites))]; !k.well(v.byName[shard.Holder].ID) && v.active(other.Name) && k.well(other.ID) {
		return other.ID
	}
	return to
}

// turns lets a few rebuilds run at once, those with the least margin first. The zero value is ready.
type turns struct {
	mu      sync.Mutex
	running int
	waiting []*waiter
}

type waiter struct {
	margin, weight int
	turn           chan struct{}
}

func (t *turns) take(ctx context.Context, margin, weight int) error {
	w := &waiter{margin, weight, make(chan struct{})}
	t.update(func() { t.waiting = append(t.waiting, w) })
	select {
	case <-w.turn:
		return nil
	case <-ctx.Done():
	}
	t.update(func() {
		if i := slices.Index(t.waiting, w); i >= 0 {
			t.waiting = slices.Delete(t.waiting, i, i+1)
		} else {
			t.running -= weight
		}
	})
	return ctx.Err()
}

func (t *turns) give(weight int) { t.update(func() { t.running -= weight }) }

func (t *turns) update(change func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	change()
	slices.SortStableFunc(t.waiting, func(a, b *waiter) int { return a.margin - b.margin })
	for ; t.running < rebuildsAtOnce && len(t.waiting) > 0; t.running, t.waiting = t.running+t.waiting[0].weight, t.waiting[1:] {
		close(t.waiting[0].turn)
	}
}
