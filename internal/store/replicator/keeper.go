// Package replicator moves and minds objects' data. A blob belongs on every node that holds
// its object's group, so each node can tell by itself what it lacks and what it may delete.
package replicator

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/groups"
	"github.com/stet-run/stet/internal/store/peer"
	"github.com/stet-run/stet/internal/store/roster"
)

// A Store is what a keeper needs to know of the whole store.
type Store interface {
	// Groups returns their number, which never falls.
	Groups() int
	// Parent returns the group that may still keep the blobs of a new one.
	Parent(group int) (parent int, ok bool)
	// Seats returns the newest seats of a group that this node has heard of.
	Seats(group int) groups.Seats
	// Arbiter returns the node that votes in a group without being meant to keep its blobs, or zero.
	Arbiter(group int) roster.NodeID
	// Excused reports whether the placement, knowing this node, puts a group's blobs on others, which it
	// asks: all must answer, have their seats, and have had every blob as of an index or later.
	Excused(group int, index uint64) bool
	// Spare reports whether this node has yet to take a silent one's vote in a group, which has enough sound nodes without either.
	Spare(group int) bool
	// Stuck reports whether a node has said that its disk is full or hangs.
	Stuck(node roster.NodeID) bool
}

// Pace says how eagerly a keeper looks after its blob directory.
type Pace struct {
	// Audit is the least time between comparisons of a group's files with its catalog.
	Audit time.Duration
	// Orphan is how long a file that no object holds may wait for its commit.
	Orphan time.Duration
	// Scrub is the time between readings of all data.
	Scrub time.Duration
}

// DefaultPace suits production.
var DefaultPace = Pace{Audit: 30 * time.Second, Orphan: 15 * time.Minute, Scrub: 24 * time.Hour}

// Config is what a [Keeper] needs.
type Config struct {
	Node    roster.NodeID
	BlobDir *blobdir.Dir
	Ledger  *Ledger
	Host    *groups.Host
	Mesh    *peer.Mesh
	Store   Store
	// Commit runs a command in a group.
	Commit func(ctx context.Context, group int, c catalog.Command) error
	// Lost is told of a group's blobs that have a block which every node lacks. It may modify them.
	Lost func(ctx context.Context, group int, blobs map[catalog.Ticket]bool) error
	Pace Pace
	// UploadMemory bounds the bytes of uploads in progress.
	UploadMemory int64
	Log          *slog.Logger
}

// A Keeper is one node's part in holding data. Goroutines may share it.
type Keeper struct {
	Config
	ctx      context.Context
	outboxes outboxes
	wg       sync.WaitGroup
	memory   *semaphore.Weighted // bytes of uploads in memory
	receives *semaphore.Weighted
	repairs  *semaphore.Weighted
	// fetching is the part of what the node lacks for which its directory has set room aside.
	fetching   atomic.Int64
	takingOver sync.Mutex
}

// New returns a keeper that works until ctx ends.
func New(ctx context.Context, cfg Config) *Keeper {
	return &Keeper{
		ctx:      ctx,
		outboxes: outboxes{waiting: map[roster.NodeID][]smallCopy{}},
		Config:   cfg,
		memory:   semaphore.NewWeighted(cfg.UploadMemory),
		receives: semaphore.NewWeighted(maxReceives),
		repairs:  semaphore.NewWeighted(maxRepairs),
	}
}

// Register adds the calls that other keepers make.
func (k *Keeper) Register(mux *http.ServeMux) {
	mux.Handle(writePath, peer.Stream(k.serveWrite))
	mux.Handle(batchPath, peer.Stream(k.serveBatch))
	mux.Handle(readPath, peer.Stream(k.serveRead))
	mux.Handle(discardPath, peer.Handle(k.serveDiscard))
}

// Start repairs, scrubs and collects.
func (k *Keeper) Start() {
	ctx := k.ctx
	tended := 0
	tendNew := func() {
		for ; tended < k.Store.Groups(); tended++ {
			group := tended
			k.wg.Go(func() { k.tend(ctx, group) })
		}
	}
	tendNew()
	k.wg.Go(func() {
		var due, large []drop
		for timers.Sleep(ctx, lingerSmall) == nil {
			tendNew()
			for _, d := range k.Ledger.due() {
				if k.BlobDir.InSegment(d.group, d.blob) {
					k.collect(d)
				} else {
					large = append(large, d)
				}
			}
			due, large = olderThan(large, linger)
			for _, d := range due {
				k.collect(d)
			}
		}
	})
	k.wg.Go(func() { ScrubForever(ctx, k.Pace, k.Log, k.Scrub) })
}

// Wait waits for all work to end, once its contexts have.
func (k *Keeper) Wait() { k.wg.Wait() }

func (k *Keeper) collect(d drop) {
	if k.remove(d.group, d.blob); d.released {
		k.Ledger.with(d.group, func(a *account) { a.lent-- })
	}
}

// remove leaves a file that it cannot delete to the next audit.
func (k *Keeper) remove(group int, blob catalog.Ticket) {
	if err := k.BlobDir.Remove(group, blob); err != nil {
		k.Log.Warn("cannot delete a blob", "err", err)
	}
}
