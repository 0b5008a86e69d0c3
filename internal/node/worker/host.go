package worker

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/actor"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/network"
	"github.com/stet-run/stet/internal/node/selftest"
	"github.com/stet-run/stet/internal/node/ship"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// A Host is what a worker needs of [actor.Host] and of the node's [fence.Fence].
type Host interface {
	Recover(ctx context.Context) ([]Instance, error)
	Rebuild(ctx context.Context, plan life.Plan) (Instance, error)
	Warm(ctx context.Context, id string) error
	Follow(ids []string)
	AddPack(id, key string, pack []byte) error
	Extend(lease string, deadline time.Duration) error
	Deadline(id string) time.Duration
	Reprieve(id string, deadline time.Duration) error
	Note() string
	SetNote(note string) error
	Admitted(id, lease string) bool
	CPU() engine.Features
	Disk() (size, spare int64)
	// DiskForRestores returns how large the files of an actor that is restored here may be.
	DiskForRestores() int64
	// Detach lets go of every instance, for the next worker to recover. It may take many seconds.
	Detach() error
}

// An Instance is what a worker needs of [actor.Instance].
type Instance interface {
	ID() string
	Spec() spec.Actor
	Ring() *keyring.Ring
	Status() actor.Status
	Checkpoint(ctx context.Context, name string) (uint64, error)
	Resize(ctx context.Context) error
	TryProgram(ctx context.Context, args []string) error
	Now() actor.Moment
	Save(ctx context.Context, m actor.Moment) error
	Settle(ctx context.Context)
	// Hurry does not block.
	Hurry(on bool)
	Activity() (actor.Activity, error)
	Commands() *command.Set
	Dial(ctx context.Context, port int) (net.Conn, error)
	Carry(*sockets.Carry)
	Arrived() []sockets.End
	// NetNS returns errors.ErrUnsupported if the instance has no network of its own.
	NetNS() (*os.File, error)
	Logs() *outlog.Log
	Events() *outlog.Log
	Steps
}

// Steps are what package life has an instance do, one at a time, and what it hears from it.
type Steps interface {
	Rehearsal() bool
	Thaw(ctx context.Context, head heads.Head) error
	ThawUnheard(ctx context.Context, head heads.Head, from heads.Kept, waits func()) error
	Hear(head heads.Head, connect func()) error
	Open(ctx context.Context, head heads.Head) error
	Round(ctx context.Context, slowed bool, beside ship.Beside) (carried uint64, _ error)
	Depart(ctx context.Context) (left uint64, _ error)
	Cut(ctx context.Context, quiet func(), beside ship.Beside) (heads.Kept, error)
	Fence(ctx context.Context) error
	Commit(ctx context.Context, to heads.Owner, accepts bool) (heads.Head, error)
	Exit(ctx context.Context, code int) error
	Terminate(ctx context.Context) error
	End(cause error)
	Exited() <-chan int
	Done() <-chan struct{}
	Err() error
}

// A realHost is this machine.
type realHost struct {
	*fence.Fence
	actors   *actor.Host
	network  *network.Node
	lock     *os.File
	detached sync.Once
}

// lockPatience is how long a worker waits for its directory. A child of the last worker has
// copies of its lock and its sockets until it has executed its program.
const lockPatience = 10 * time.Second

// lockDir returns a file that keeps other workers out of dir while it is open.
func lockDir(dir string, patience time.Duration) (*os.File, error) {
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		switch err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); {
		case err == nil:
			return lock, nil
		case !errors.Is(err, unix.EWOULDBLOCK) || time.Since(began) > patience:
			lock.Close()
			return nil, &os.PathError{Op: "another worker uses the directory: lock", Path: dir, Err: err}
		}
	}
}

func openHost(ctx context.Context, c Config) (_ *realHost, err error) {
	h := &realHost{}
	defer func() {
		if err != nil {
			err = errors.Join(err, h.close())
		}
	}()
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return nil, err
	}
	if h.lock, err = lockDir(c.Dir, lockPatience); err != nil {
		return nil, err
	}
	c.Network.Nodes, _ = statefile.Load[[]netip.Addr](addressFile(c.Dir)) // Without it, a leader tells.
	if h.network, err = network.Open(c.Network); err != nil {
		return nil, err
	}
	if h.Fence, err = fence.Open(filepath.Join(c.Dir, "fence")); err != nil {
		return nil, err
	}
	// A note says that a worker has run since the boot, and its actors must not wait. A full disk may hold the remains of a former boot's.
	if h.Note() == "" && room.Of(c.Dir).Check(selftest.Room) == nil {
		if err := selftest.Run(ctx, actor.ActorsDir(c.Dir)); err != nil {
			return nil, fmt.Errorf("this host cannot %w; see 'stet doctor'", err)
		}
	}
	h.actors, err = actor.OpenHost(actor.Config{
		Dir: c.Dir, Node: c.Name, Store: c.Store, Network: h.network, Fence: h.Fence, Reclaimer: c.reclaimer, Hide: c.Hide, Show: c.Show, DenySandboxes: c.DenySandboxes,
		SharedDisk: c.SharedDisk, Bandwidth: c.Bandwidth, StageMemory: c.StageMemory, AdmitLabel: c.leader.admitLabel, Sweep: c.leader.sweep, Version: c.cluster, Keys: c.keys,
	})
	return h, err
}

func (h *realHost) close() (err error) {
	err = h.Detach()
	if h.Fence != nil {
		err = errors.Join(err, h.Close())
	}
	if h.network != nil {
		err = errors.Join(err, h.network.Close())
	}
	if h.lock != nil {
		h.lock.Close()
	}
	return err
}

func (h *realHost) Detach() (err error) {
	h.detached.Do(func() {
		if h.actors != nil {
			err = h.actors.Close()
		}
	})
	return err
}

func (h *realHost) Disk() (size, spare int64) { return h.actors.Disk() }

func (h *realHost) DiskForRestores() int64 { return h.actors.DiskForRestores() }

func (h *realHost) CPU() engine.Features { return h.actors.Features() }

func (h *realHost) AddPack(id, key string, pack []byte) error {
	return h.actors.Replicas().AddPack(id, key, pack)
}

func (h *realHost) Warm(ctx context.Context, id string) error {
	return h.actors.Replicas().Warm(ctx, id)
}

func (h *realHost) Follow(ids []string) { h.actors.Replicas().Follow(ids) }

func (h *realHost) Recover(ctx context.Context) (instances []Instance, _ error) {
	found, err := h.actors.Recover(ctx)
	for _, in := range found {
		instances = append(instances, in)
	}
	return instances, err
}

func (h *realHost) Rebuild(ctx context.Context, plan life.Plan) (Instance, error) {
	return h.actors.Rebuild(ctx, plan)
}
