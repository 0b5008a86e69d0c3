package actor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/stage"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// A record is what a later worker needs to know of an instance. It never changes.
type record struct {
	ID           string     `json:"id"`
	Epoch        uint64     `json:"epoch"`
	RestoredFrom uint64     `json:"restored_from"`
	Spec         spec.Actor `json:"spec"`
	// Started is when it first ran.
	Started time.Time `json:"started"`
	// Manifest is that of RestoredFrom, and ImageManifest that of the image. The release before kept neither.
	Manifest      snapshot.Ref `json:"manifest,omitzero"`
	ImageManifest snapshot.Ref `json:"image_manifest,omitzero"`
	// ImageSize is how much of its volume the image takes.
	ImageSize int64 `json:"image_size,omitempty"`
	// Image is zero for an actor on the host's files.
	Image spec.ImageConfig `json:"image,omitzero"`
}

// An Instance is one epoch of an actor, on this node. Goroutines may share it, but the steps of its
// life (Thaw, Open, Round, Cut, Fence, Commit, Exit and End) take turns, in an order that package life decides.
type Instance struct {
	host   *Host
	record record
	dir    string

	// ctx ends, with the reason as its cause, when the instance should.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// removed is closed once nothing of it is left.
	removed chan struct{}
	ending  sync.Once
	exited  chan int
	// running counts the instance's goroutine.
	running sync.WaitGroup
	// begin, if not nil, is what its first Thaw has yet to do. Only steps use it and departure.
	begin     func(context.Context, snapshot.Head) error
	departure *departure

	// The parts are set before the instance is returned, and then do not change.
	warmCopy     *warmCopy
	volume       *volume.Volume
	sandbox      *sandbox.Sandbox
	link         *network.Link
	stage        *stage.Stage
	tree         *engine.Tree
	logs, events *outlog.Log
	commands     *command.Set
	// confined applies its limits, once.
	confined func() error

	// writer is nil until Open.
	writer atomic.Pointer[snapshot.Writer]
	// tasks carries work to the instance's goroutine.
	tasks   chan func()
	horizon horizon
	// loading counts the load of memory on demand, while there is one.
	loading sync.WaitGroup
	saving
	// short says that it has run out of room because the worker has.
	short atomic.Bool

	mu     sync.Mutex // guards status
	status Status
}

// Status is a summary of an instance.
type Status struct {
	Epoch uint64
	// Generation is the last committed generation, and CutAt the last instant that it is known to hold, or before any the start.
	Generation uint64
	CutAt      time.Time
	// RestoredFrom is the generation that the instance began from.
	RestoredFrom uint64
	// LastError is why the last checkpoint failed or the present one is stalled.
	LastError           string
	Checkpoints, Failed uint64
	LastPause, MaxPause time.Duration
	// ChangedBytes and StoredBytes add up all commits, before and after compression.
	ChangedBytes, StoredBytes uint64
	// Memory is the bytes charged to the actor, and Staged those that its cut holds in the worker.
	Memory, Staged int64
	CPUTime        time.Duration
	// Disk is the bytes that its files take of the worker's disk, or will.
	Disk int64
	// Fetching says that some of its files are still only in the store.
	Fetching bool
	// Waiting says that it waits for blocks, or that its memory is still being loaded.
	Waiting bool
}

func (h *Host) newInstance(r record) *Instance {
	in := &Instance{
		host: h, record: r, dir: filepath.Join(h.actorsDir(), r.ID),
		removed: make(chan struct{}), exited: make(chan int, 1), tasks: make(chan func()),
	}
	in.confined = sync.OnceValue(in.confine)
	in.ctx, in.cancel = context.WithCancelCause(context.Background())
	in.initSaving()
	return in
}

func (in *Instance) path(name string) string { return filepath.Join(in.dir, name) }

// ID returns the actor's ID.
func (in *Instance) ID() string { return in.record.ID }

// Spec returns what the actor was asked to be.
func (in *Instance) Spec() spec.Actor { return in.record.Spec }

// Logs returns the output of the actor's program. A System record marks each restore.
func (in *Instance) Logs() *outlog.Log { return in.logs }

// Events returns the actor's [outlog.Event] records.
func (in *Instance) Events() *outlog.Log { return in.events }

// Done is closed once the instance cannot go on, or End has been called. Err then says why.
func (in *Instance) Done() <-chan struct{} { return in.ctx.Done() }

// Err is nil until Done is closed.
func (in *Instance) Err() error { return context.Cause(in.ctx) }

// Exited delivers the exit code of the actor's program, once its output is kept.
func (in *Instance) Exited() <-chan int { return in.exited }

// Status never waits for a cut or for the store.
func (in *Instance) Status() Status {
	if in.ctx.Err() == nil {
		in.resting()
	}
	in.mu.Lock()
	s := in.status
	in.mu.Unlock()
	if in.short.Load() {
		s.LastError = cmp.Or(s.LastError, shortOfDisk)
	}
	s.Epoch, s.RestoredFrom = in.record.Epoch, in.record.RestoredFrom
	if in.ctx.Err() == nil {
		// Figures that cannot be read, as the instance ends, stay zero.
		s.Memory, _ = in.sandbox.Cgroup().MemoryUsage()
		s.CPUTime, _ = in.sandbox.Cgroup().CPUTime()
		s.Staged, _ = in.stage.Usage()
		s.Fetching, s.Waiting = in.volume.Fetching(), s.Waiting || in.volume.Waiting()
	}
	return s
}

func (in *Instance) updateStatus(change func(*Status)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	change(&in.status)
}

func (in *Instance) event(kind, format string, args ...any) {
	if err := in.events.AppendEvent(outlog.Event{Kind: kind, Message: fmt.Sprintf(format, args...)}); err != nil {
		slog.Warn("record an event", "actor", in.record.Spec.Name, "error", err)
	}
}

// admit lets the actor run and talk while a lease lasts, and under "" not at all.
func (in *Instance) admit(lease string) error {
	if err := in.confined(); err != nil {
		return err
	}
	return in.host.config.Fence.Admit(in.ID(), in.sandbox.Cgroup().UnifiedPath(), in.link, lease)
}

// Thaw lets the actor run under the lease that head names: for the first time, after a change
// of lease, or after a handover that was never committed. If it fails, the instance must end.
func (in *Instance) Thaw(ctx context.Context, head snapshot.Head) error {
	ctx, cancel := in.bound(ctx)
	defer cancel()
	if err := errors.Join(in.Err(), in.admit(head.Owner.Lease)); err != nil {
		return err
	}
	if begin := in.begin; begin != nil {
		in.begin = nil
		if err := begin(ctx, head); err != nil {
			return err
		}
	}
	if in.writer.Load() == nil {
		latest := head.Latest()
		in.updateStatus(func(s *Status) { s.Generation, s.CutAt = latest.Generation, cmp.Or(latest.CutAt, in.record.Started) })
	}
	if in.departure == nil {
		return nil
	}
	// It is resumed before any other cut can begin.
	return in.endDeparture(in.tree.Resume)
}

// End takes the instance apart. Unless the cause is [ErrDetached], nothing of it stays.
func (in *Instance) End(cause error) { in.ending.Do(func() { in.end(cause) }) }

func (in *Instance) end(cause error) {
	in.cancel(cause)
	errs := []error{in.endDeparture(func() error { return nil })}
	in.running.Wait()

	_, noRecord := os.Stat(in.path(recordFile))
	keep := errors.Is(in.Err(), ErrDetached) && noRecord == nil && in.finishLoad() == nil
	if !keep {
		// The record goes first, so that no later worker takes the remains for an actor.
		errs = append(errs, os.RemoveAll(in.path(recordFile)))
		if in.sandbox != nil {
			errs = append(errs, in.sandbox.Kill())
		}
	}
	if in.tree != nil {
		errs = append(errs, in.tree.Close())
	}
	if in.stage != nil {
		errs = append(errs, in.stage.Close())
	}
	if in.commands != nil {
		in.commands.Close()
	}
	for _, t := range []*outlog.Log{in.logs, in.events} {
		if t != nil {
			t.Close()
		}
	}
	if !keep {
		errs = append(errs, in.destroy())
	}
	if err := errors.Join(errs...); err != nil {
		slog.Error("clean up an actor", "id", in.ID(), "error", err)
	}
	switch {
	case errors.Is(cause, life.ErrSuspended):
		in.host.keep(in.ID())
	case errors.Is(cause, life.ErrUnused): // The next copy may want most of it. Otherwise it expires.
	default:
		in.dropWarm(false)
	}
	in.host.forget(in)
	close(in.removed)
}

// destroy removes whatever exists of the instance on this node.
func (in *Instance) destroy() error {
	config := in.host.config
	closeSandbox := func() error { return sandbox.Destroy(in.path(sandboxDir)) }
	if in.sandbox != nil {
		closeSandbox = in.sandbox.Close
	}
	closeVolume := func() error { return volume.Destroy(in.path(volumeDir)) }
	if in.volume != nil {
		closeVolume = in.volume.Close
	}
	// The volume goes beside the sandbox, because a process that waits for a block cannot die.
	volumeClosed := make(chan error, 1)
	go func() { volumeClosed <- closeVolume() }()
	err := errors.Join(closeSandbox(), <-volumeClosed, config.Network.Disconnect(in.ID()), config.Fence.Release(in.ID()))
	if err != nil {
		return err // Removing a directory that still holds a mount would write to the volume.
	}
	return os.RemoveAll(in.dir)
}
