// Package shards takes the copies and shards that clients send straight to their holders, and minds the shards from then on.
//
// A stripe's shards lie on any nodes, and its object's group records where. Each holder compares its own with that record, rebuilds what
// it lacks, and deletes what can never be its again. A group's leader moves the shards of nodes that are away or leaving.
// Notices between them only save time: safety rests on the record and its tickets alone.
//
// No lock is held while another is taken.
package shards

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/member"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/replicator"
	"github.com/stet-run/stet/internal/store/roster"
)

// A Catalog reaches the store's groups, wherever they are.
type Catalog interface {
	Commit(ctx context.Context, group int, c catalog.Command) error
	// Shards answers with all that was committed before the call.
	Shards(ctx context.Context, group int, q catalog.ShardQuery) (catalog.ShardReport, error)
	// Reserve returns the first of n new tickets in a row. They do not become void by this node's doing until Release.
	Reserve(group, n int) catalog.Ticket
	Release(group int, first catalog.Ticket)
	// ReportLost tells the cluster that a blob of the object at key cannot be read, though all its holders answer.
	ReportLost(ctx context.Context, key string, blob catalog.Ticket) error
	// Replicate stores a stripe's object anew, as copies.
	Replicate(ctx context.Context, group int, s *catalog.Stripe) error
}

// Config is what a [Keeper] needs.
type Config struct {
	Local     *member.Local
	View      *member.View
	Registrar *member.Registrar
	Catalog   Catalog
	BlobDir   *blobdir.Dir
	Pace      replicator.Pace
}

// A Keeper is one node's part in holding shards. Goroutines may share it.
type Keeper struct {
	Config
	copies *replicator.Keeper
	disk   blobdir.Shards
	wg     sync.WaitGroup

	survey  atomic.Pointer[survey]
	storing sync.Map // the tickets of uploads that are being written
	turns   turns
	notices *notices
	books   books
	passes  passes
	// lastHolding is the group that [Keeper.Holds] asks first.
	lastHolding atomic.Int64
}

// New returns a keeper that so far only observes the groups.
func New(cfg Config) *Keeper {
	return &Keeper{
		Config: cfg, disk: cfg.BlobDir.Shards(),
		books:   books{accounts: map[int]*account{}, wake: make(chan struct{}, 1)},
		notices: newNotices(),
		passes:  passes{last: map[int]pass{}},
	}
}

// Start adds the calls that other keepers make, and works until the node stops.
func (k *Keeper) Start(copies *replicator.Keeper, peers *http.ServeMux) {
	k.copies = copies
	peers.Handle(relayPath, peer.Stream(k.serveRelay))
	peers.Handle(deliverPath, peer.Stream(k.serveDelivery))
	peers.Handle(readPath, peer.Stream(k.serveRead))
	peers.Handle(noticePath, peer.Handle(k.serveNotice))
	peers.Handle(rebuildPath, peer.Handle(k.rebuild))
	for _, work := range []func(context.Context){k.tend, k.notifyForever, k.evacuateForever, k.balanceForever, k.scrubForever} {
		k.wg.Go(func() { work(k.Local.Ctx) })
	}
}

// Wait waits for all work to end, once the node has stopped.
func (k *Keeper) Wait() { k.wg.Wait() }

// InUse reports whether a store can have stripes, as it has had the nodes for them.
func InUse(r *roster.Roster) bool {
	return len(r.Members)+len(r.Former) >= erasure.Narrow.Shards()
}

func (k *Keeper) inUse() bool { return InUse(k.View.Roster()) }

// Check fails unless the node has all its shards, and the groups that it leads have none that could be in a safer place.
func (k *Keeper) Check() error {
	if !k.inUse() {
		return nil
	}
	return cmp.Or(k.checkBooks(), k.checkPasses(), k.checkNotices())
}

// Bin returns what the shards of a key are filed under: the group that it would be in once all have split as far as they can.
func (k *Keeper) Bin(key string) int { return catalog.GroupOf(key, k.bins()) }

func (k *Keeper) bins() int {
	return roster.GroupsFor(k.View.Groups(), roster.MaxGroups, roster.Copies)
}

var errSplitting = errors.New("the store's groups are splitting")

// checkUnsplit fails unless each group has had all the keys that a roster gives it, ever since this node adopted that.
// What a group does not list may otherwise have passed to another.
func (k *Keeper) checkUnsplit(ctx context.Context, since *roster.Roster) error {
	now, _, err := k.Registrar.Read(ctx)
	if err == nil && (since.Splitting || len(now.Placement) != len(since.Placement)) {
		err = errSplitting
	}
	return err
}

func (k *Keeper) leads(group int) bool {
	r := k.Local.Host.Report(group)
	return r.Replica != 0 && r.Leader == r.Replica
}

// well reports whether a node answers, and its disk works.
func (k *Keeper) well(node roster.NodeID) bool {
	return k.Local.Mesh.Alive(node) && !k.View.Stuck(node)
}

// call calls another node, and gives up if that falls silent.
func (k *Keeper) call(ctx context.Context, node roster.NodeID, path string, args any, stream *io.SectionReader, reply any) error {
	ctx, unwatch := k.Local.Mesh.Watch(ctx, node)
	defer unwatch()
	return k.Local.Mesh.Call(ctx, node, path, args, stream, reply)
}

// each does some work for all items, so many at once. It returns the first failure, which stops no other.
func each[T any](ctx context.Context, items []T, atOnce int, work func(T) error) error {
	var tasks errgroup.Group
	tasks.SetLimit(atOnce)
	for _, item := range items {
		if ctx.Err() == nil {
			tasks.Go(func() error { return work(item) })
		}
	}
	return cmp.Or(tasks.Wait(), ctx.Err())
}
