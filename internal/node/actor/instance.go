package actor

import (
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
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// ErrKilled is the error of an instance that [Instance.Kill] ended.
var ErrKilled = errors.New("the instance was ended")

// errHandedOver ends an instance whose actor lives on elsewhere.
var errHandedOver = fmt.Errorf("handed over: %w", snapshot.ErrFenced)

// errSuspended is errHandedOver for an actor that nobody has been given.
var errSuspended = fmt.Errorf("suspended: %w", errHandedOver)

// An ExitError says that an actor's program ended by itself, and that its head says so.
type ExitError struct{ Code int }

func (e *ExitError) Error() string { return fmt.Sprintf("exited with code %d", e.Code) }

// A record is what a later worker needs to know of an instance. It never changes.
type record struct {
	ID           string     `json:"id"`
	Epoch        uint64     `json:"epoch"`
	RestoredFrom uint64     `json:"restored_from"`
	Spec         spec.Actor `json:"spec"`
	// Image is zero for an actor on the host's files.
	Image spec.ImageConfig `json:"image,omitzero"`
}

// An Instance is one epoch of an actor, on this node. Goroutines may share it.
type Instance struct {
	host   *Host
	record record
	dir    string

	// ctx ends, with the reason as its cause, when the instance should.
	ctx    context.Context
	cancel context.CancelCauseFunc
	done   chan struct{}

	// The parts are set before the instance is returned, and then do not change.
	warmCopy     *warmCopy
	volume       *volume.Volume
	sandbox      *sandbox.Sandbox
	link         *network.Link
	stage        *stage.Stage
	tree         *engine.Tree
	logs, events *outlog.Log
	commands     *command.Set

	// writer is nil in a recovered instance until its first Rebind.
	writer atomic.Pointer[snapshot.Writer]
	// tasks carries work to the instance's goroutine.
	tasks   chan func()
	horizon horizon
	// loading counts the load of memory on demand, while there is one.
	loading sync.WaitGroup
	saving

	admission sync.Mutex // orders calls on the fence, and guards the two fields below
	lease     string
	leaving   bool

	mu     sync.Mutex // guards status
	status Status
}

// Status is a summary of an instance.
type Status struct {
	Epoch uint64
	// Generation is the last committed generation, and CutAt the instant that it holds.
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
	// Fetching says that some of its files are still only in the store.
	Fetching bool
}

func (h *Host) newInstance(r record) *Instance {
	in := &Instance{
		host: h, record: r, dir: filepath.Join(h.actorsDir(), r.ID),
		done: make(chan struct{}), tasks: make(chan func()),
	}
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

// Done is closed once the instance has ended and nothing of it is left.
func (in *Instance) Done() <-chan struct{} { return in.done }

// Err says why the instance ended: nil after a handover, an [*ExitError],
// [snapshot.ErrFenced], [ErrKilled] or [ErrDetached]. After any other error the
// actor should be restored from its head, under a new epoch.
func (in *Instance) Err() error {
	if err := context.Cause(in.ctx); !errors.Is(err, errHandedOver) {
		return err
	}
	return nil
}

// Kill ends the instance without saving it.
func (in *Instance) Kill() error {
	in.cancel(ErrKilled)
	<-in.done
	return nil
}

// Status never waits for a cut or for the store.
func (in *Instance) Status() Status {
	in.mu.Lock()
	s := in.status
	in.mu.Unlock()
	s.Epoch, s.RestoredFrom = in.record.Epoch, in.record.RestoredFrom
	if in.ctx.Err() == nil {
		// Figures that cannot be read, as the instance ends, stay zero.
		s.Memory, _ = in.sandbox.Cgroup().MemoryUsage()
		s.CPUTime, _ = in.sandbox.Cgroup().CPUTime()
		s.Staged, _ = in.stage.Usage()
		s.Fetching = in.volume.Fetching()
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

// Rebind swaps the head over to the node's present lease, and then lets the actor
// run under it. If the actor was taken over meanwhile, the instance ends and the
// error is [snapshot.ErrFenced].
func (in *Instance) Rebind(ctx context.Context, to snapshot.Owner) error {
	head, err := in.host.repo.Reclaim(ctx, in.ID(), in.record.Epoch, to)
	if err == nil {
		err = in.admit(func() { in.lease = to.Lease })
	}
	if err == nil && in.writer.Load() == nil {
		_, err = in.openWriter(ctx, head)
	}
	if errors.Is(err, snapshot.ErrFenced) {
		in.cancel(err)
	}
	return err
}

// admit applies a change to the lease or to leaving, and tells the fence.
// An instance that is leaving has no lease, so it stays frozen even if the worker dies.
func (in *Instance) admit(change func()) error {
	in.admission.Lock()
	defer in.admission.Unlock()
	if in.ctx.Err() != nil {
		return context.Cause(in.ctx)
	}
	change()
	lease := in.lease
	if in.leaving {
		lease = ""
	}
	return in.host.config.Fence.Admit(in.ID(), in.sandbox.Cgroup().UnifiedPath(), in.link, lease)
}

// end takes the instance apart. Unless it is only detached, nothing of it stays.
func (in *Instance) end(cause error) {
	in.cancel(cause)
	cause = context.Cause(in.ctx)
	in.admission.Lock() // Waits for an admission under way; later ones see the end.
	defer in.admission.Unlock()

	var errs []error
	keep := errors.Is(cause, ErrDetached) && (in.tree == nil || in.finishLoad() == nil)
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
	if errors.Is(cause, errSuspended) {
		in.host.keep(in.ID())
	} else {
		in.dropWarm(false)
	}
	in.host.forget(in)
	close(in.done)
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
