// Package actor runs actors on one node. An [Instance] has parts (a volume, a sandbox and
// the engine), which a builder makes, and a saver that keeps its actor saved until it ends.
//
// The package decides little. Package life orders an instance's steps, save its cuts and commits, and restore how it is rebuilt.
// Package replica has the copies of other workers' actors, ship what those workers are sent, and capacity the account of the disk.
// Each instance has one goroutine that takes all its cuts and commits, so those never overlap.
//
// Lock order:
//
//	Host.mu
//	  the lock of the sched.Scheduler, and those of package replica
//	    mailbox.mu
//
// parts.mu and watermark.mu are leaves.
package actor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/host/share"
	"github.com/stet-run/stet/internal/host/stage"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/capacity"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/reclaim"
	"github.com/stet-run/stet/internal/node/replica"
	"github.com/stet-run/stet/internal/node/restore"
	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// DefaultBandwidth is that of a node.
const DefaultBandwidth = 100_000_000

// defaultStageMemory holds the cuts of the hot actors of a full worker at once, and on a small one the cut of a burst.
func defaultStageMemory() int64 { return max(4<<30, int64(fair.Memory())/32) }

// gcPercent keeps the garbage of a worker small. Its heap is
// mostly large buffers without pointers, so collecting often costs little.
const gcPercent = 30

// ballastBytes of heap are never touched, and so take no memory. Without them a small
// heap would be collected during most pauses.
const ballastBytes = 64 << 20

// Config describes a node.
type Config struct {
	// Dir holds the private state of the node's actors.
	Dir     string
	Node    string
	Store   blob.Config
	Network *network.Node
	Fence   *fence.Fence
	// Reclaimer may be nil.
	Reclaimer *reclaim.Reclaimer
	// SharedDisk, unless it is empty, is the directory of its [room.Neighbours].
	SharedDisk string
	// Hide lists host paths, besides Dir, that actors must not see.
	Hide []string
	// Show lists what every tenant sees of the host's /etc and /opt, beyond a fixed list.
	Show []string
	// DenySandboxes keeps actors from making sandboxes of their own.
	DenySandboxes bool
	// Bandwidth is the bytes a second that routine checkpoints share, and StageMemory
	// the bytes that hold changed pages before they spill to disk. 0 means the default.
	Bandwidth, StageMemory int64
	// AdmitLabel, if not nil, may refuse a label that an actor asks for by itself.
	AdmitLabel func(ctx context.Context, actor string) error
	// Sweep, if not nil, sweeps an actor where the store does not let this node.
	Sweep func(ctx context.Context, id string) error
	// Version is the cluster's, which says what may be written. Nil stays at the oldest.
	Version *version.Cluster
	// Keys has the rings that the node has been lent. Nil has none.
	Keys *keyring.Cache
}

// A Host is the actors of one node. Goroutines may share it.
type Host struct {
	// unconnectable counts, by manifest, the restores with connections that have failed.
	unconnectable sync.Map

	// ctx ends at Close.
	ctx         context.Context
	cancel      context.CancelFunc
	config      Config
	repo        *snapshot.Repo
	hostFiles   *fileref.Cache
	fileProgram fileProgram
	// usedPaths has the host files that other workers have yet to be told of.
	usedPaths  chan string
	images     *imageCache
	budget     *stage.Budget
	scheduler  *sched.Scheduler
	wave       *restore.Wave
	ledger     *capacity.Ledger
	replicas   *replica.Set
	shares     *share.Table
	recoveries recoveries
	// trying has the turns for trial restores.
	trying  *semaphore.Weighted
	ballast []byte

	// strays has the ids of the actors whose sweeps wait, with true if another is due after that.
	strays sync.Map

	mu        sync.Mutex // guards the fields below
	instances map[string]*Instance
	// savedFiles has, for the hash of a host file, the turn to store it.
	savedFiles map[string]*savedFile
}

// OpenHost prepares a node, and tunes the process's garbage collector for it.
// Call [Host.Recover] before the first Rebuild.
func OpenHost(config Config) (*Host, error) {
	if config.Bandwidth == 0 {
		config.Bandwidth = DefaultBandwidth
	}
	if config.StageMemory == 0 {
		config.StageMemory = defaultStageMemory()
	}
	config.Keys = cmp.Or(config.Keys, &keyring.Cache{})
	debug.SetGCPercent(gcPercent)
	store, err := blob.NewS3(config.Store)
	if err != nil {
		return nil, err
	}
	scheduler := sched.New(sched.Config{Bandwidth: config.Bandwidth, Processors: runtime.GOMAXPROCS(0), Policy: sched.EqualShares})
	h := &Host{
		ballast: make([]byte, ballastBytes), config: config, repo: snapshot.NewRepo(blob.Metered(store)).WithLinks(scheduler.Uploads, scheduler.Fetches).WithSweeper(config.Sweep).WithVersion(config.Version).WithKeys(config.Keys),
		budget: stage.NewBudget(config.StageMemory), scheduler: scheduler,
		wave: restore.NewWave(), trying: semaphore.NewWeighted(trialWidth),
		instances: map[string]*Instance{}, savedFiles: map[string]*savedFile{},
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	const warmDir = "warm"
	if err := errors.Join(os.MkdirAll(h.actorsDir(), 0o700), os.RemoveAll(filepath.Join(config.Dir, warmDir))); err != nil {
		return nil, err
	}
	if h.config.Dir, err = volume.Resolve(config.Dir); err != nil {
		return nil, err
	}
	left, _ := os.ReadDir(h.actorsDir()) // Actors that are here already need a worker to move them away.
	if err := volume.CheckLimits(); err != nil && len(left) == 0 {
		return nil, fmt.Errorf("%w; remove that limit and set the worker's memory instead", err)
	}
	if h.shares, err = share.NewTable(h.ctx); err != nil {
		return nil, err
	}
	go engine.Prepare()
	volume.Warm()
	go func() { _ = devnum.Hold() }() // The first start reports a failure.
	neighbours, err := room.OpenNeighbours(config.SharedDisk, config.Node, h.config.Dir)
	if err != nil {
		return nil, err
	}
	h.ledger = capacity.New(h.config.Dir, neighbours)
	if h.images, err = openImageCache(filepath.Join(config.Dir, "images"), h.repo, h.ledger); err != nil {
		return nil, err
	}
	go h.ledger.Run(h.ctx)
	h.hostFiles, err = fileref.OpenCache(filepath.Join(config.Dir, "hostfiles"), func(ctx context.Context, f fileref.HostFile, w io.Writer) error {
		if err := h.repo.Packs.GetHostFile(ctx, f.Hash, w); err != nil {
			return fmt.Errorf("%w: %w", errHostFile, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	h.usedPaths = make(chan string, 64)
	go h.learnHostFiles()
	h.replicas = replica.New(h.ctx, replica.Config{
		Dir: filepath.Join(h.config.Dir, warmDir), Repo: h.repo, Ledger: h.ledger, Wave: h.wave, Scheduler: scheduler,
		HostFiles: h.hostFiles, Launch: h.launchHelpers, StoreHostFiles: h.putHostFiles,
	})
	go h.replicas.Run()
	go func() { _, _ = h.openFileProgram() }() // The first file call tries again.
	go h.watchRecoveries()
	return h, nil
}

// ActorsDir returns where a worker with that directory keeps its actors. [Host.Recover] clears away whatever does not run there.
func ActorsDir(dir string) string { return filepath.Join(dir, "actors") }

func (h *Host) actorsDir() string { return ActorsDir(h.config.Dir) }

// Recover returns the instances that outlived the last worker, and begins to clear away the
// remains of all others. Each needs Thaw and Open before it commits again.
func (h *Host) Recover(ctx context.Context) ([]*Instance, error) {
	entries, err := os.ReadDir(h.actorsDir())
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var alive []*Instance
	var wg sync.WaitGroup
	for _, entry := range entries {
		wg.Go(func() {
			in := h.newInstance(record{ID: entry.Name()})
			in.markHeard() // No other has a record.
			err := errors.Join(h.claim(ctx, in), builder{in.parts}.attach())
			if err == nil {
				err = in.listen()
			}
			if err != nil {
				slog.Info("actor did not outlive the last worker", "id", entry.Name(), "reason", err)
				in.cancel(err)
				go in.End(err) // That can take longer than the lease of the others has left.
				return
			}
			context.AfterFunc(in.ctx, h.config.Keys.Hold(in.record.Ring))
			go in.watchParts()
			go in.watchProgram()
			in.running.Go(in.resumeWithoutStore)
			in.shareDisk()
			in.claimSpool()
			mu.Lock()
			defer mu.Unlock()
			alive = append(alive, in)
		})
	}
	wg.Wait()
	return alive, ctx.Err()
}

// claim makes in the node's only instance of its actor, once the remains of any other are gone.
func (h *Host) claim(ctx context.Context, in *Instance) error {
	for {
		h.mu.Lock()
		old := h.instances[in.ID()]
		if old == nil {
			h.instances[in.ID()] = in
			h.replicas.SetHere(in.ID(), true)
		}
		h.mu.Unlock()
		if old == nil {
			return nil
		}
		select {
		case <-old.removed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (h *Host) forget(in *Instance) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.instances, in.ID())
	h.replicas.SetHere(in.ID(), false)
}

// ErrDetached is the error of an instance that [Host.Close] left running.
var ErrDetached = errors.New("the worker has stopped")

// Close lets go of every instance, which runs on for the next worker to recover. No step may be under way.
func (h *Host) Close() error {
	h.cancel()
	h.mu.Lock()
	all := slices.Collect(maps.Values(h.instances))
	h.mu.Unlock()
	var wg sync.WaitGroup
	for _, in := range all {
		wg.Go(func() { in.End(ErrDetached) })
	}
	wg.Wait()
	h.fileProgram.close()
	return nil
}
