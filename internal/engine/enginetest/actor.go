// Package enginetest runs programs in a real sandbox on a real volume, cuts them, and
// restores them in another, with no cluster. Its tests need root.
//
// A package that uses it calls [Main] from TestMain. Most tests are a C program that
// sets up some state, calls checkpoint(), and checks the state: see [RunC].
package enginetest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/moby/sys/reexec"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/stub"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/stage"
	"github.com/stet-run/stet/internal/host/volume"
)

// Timeout bounds every wait. Only a failing test comes near it.
const Timeout = time.Minute

// hostFiles is the one cache of host files of the test process.
var hostFiles *fileref.Cache

// Main runs the tests, or the child process that the binary was started as.
func Main(m *testing.M) {
	if reexec.Init() {
		return
	}
	if flag.Parse(); *unforced {
		stopForcing()
	}
	alive, janitorErr := startJanitor()
	dir, err := os.MkdirTemp("", dirPrefix)
	if err = errors.Join(err, janitorErr); err == nil {
		hostFiles, err = fileref.OpenCache(dir, func(_ context.Context, h fileref.HostFile, _ io.Writer) error {
			return fmt.Errorf("%s has changed during the test", h.Path)
		})
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	code := m.Run()
	os.RemoveAll(dir)
	alive.Close()
	os.Exit(code)
}

// An Actor is a sandbox with its volume, engine and last committed cut. Its methods fail
// the test on any error. The exported parts are new after each restore.
type Actor struct {
	// Version is the cluster's from the next sandbox on, or 0 for this build's.
	Version version.Version
	Tree    *engine.Tree
	Sandbox *sandbox.Sandbox
	Volume  *volume.Volume
	Stage   *stage.Stage
	// Budget, if not nil, is that of the next stage.
	Budget *stage.Budget
	// Store and Last are the last committed cut, and Written the bytes that it added.
	Store   *Store
	Last    *engine.Cut
	Written uint64
	// Method is used for every cut.
	Method memory.Method
	// Later says that the monotonic clock runs on between a cut and its restore.
	Later bool
	// Repeat says that each restore is of a cut from which the actor may have run on.
	Repeat bool
	// Away is added to the time since the boot at each restore.
	Away time.Duration
	// Memory, if not zero, is the limit of each later sandbox.
	Memory int64
	// Tasks, if not zero, is the limit on the processes and threads of each later sandbox.
	Tasks int
	// Flat keeps the programs in each later sandbox from making their own.
	Flat bool
	// Swaps lets the pages of each later engine's sandbox go to swap.
	Swaps bool
	// ComparesDevices has a restore turned away, as by a worker, while another mount of the machine has taken an overlay's number.
	ComparesDevices bool
	// Timeout begins as [Timeout]. A test whose steps take seconds on an idle host raises it.
	Timeout time.Duration
	// HostFiles may be replaced before a restore.
	HostFiles *fileref.Cache
	// Source, if not nil, is where each restore loads memory from, on demand.
	Source *Slow

	t       testing.TB
	id, dir string
	disk    int64
	hosts   int
	spawned int
	pumps   sync.WaitGroup

	mu      sync.Mutex
	outputs map[string]*Output
	saved   map[string][]byte // The outputs at the last committed cut.
}

// New starts an actor with nothing in it but init. The test's cleanup removes it.
func New(t testing.TB) *Actor {
	t.Helper()
	return NewOnDisk(t, 4<<30)
}

// NewOnDisk is like New, with a volume of that size.
func NewOnDisk(t testing.TB, size int64) *Actor {
	t.Helper()
	// The path of a test's own directory can be too long for a socket.
	dir, err := os.MkdirTemp("", dirPrefix)
	a := &Actor{t: t, id: newID(t), disk: size, dir: dir, HostFiles: hostFiles, Timeout: Timeout, outputs: map[string]*Output{}}
	a.must(err)
	t.Cleanup(func() {
		a.Kill()
		a.must(os.RemoveAll(dir))
	})
	a.Store = NewStore(filepath.Join(dir, "store"))
	if *onDemand > 0 {
		a.Source = &Slow{Store: a.Store, Delay: *onDemand}
	}
	a.boot(engine.Needs{}, nil, nil)
	return a
}

func (a *Actor) must(err error) {
	a.t.Helper()
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w%s", err, a.whereThreadsAre())
	}
	if err != nil {
		a.t.Fatalf("%v%s", err, a.transcript())
	}
}

func (a *Actor) context() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), a.Timeout)
}

// SandboxDir returns the directory from which another process can attach to the sandbox.
func (a *Actor) SandboxDir() string { return a.hostPath("sandbox") }

func (a *Actor) hostPath(name string) string {
	return filepath.Join(a.dir, fmt.Sprint("host", a.hosts), name)
}

func (a *Actor) boot(needs engine.Needs, base volume.Opener, unlinked []byte) {
	a.t.Helper()
	ctx, cancel := a.context()
	defer cancel()
	a.hosts++
	var err error
	a.Volume, err = volume.Open(ctx, volume.Config{ID: a.id, Dir: a.hostPath("volume"), Size: a.disk, Base: base, Unlinked: unlinked, Revive: needs.Revive, Device: needs.Devices.Root, Older: volume.Await})
	a.must(err)
	a.must(os.MkdirAll(a.hostPath("run"), 0o755))
	a.Sandbox, err = sandbox.Start(ctx, sandbox.Config{
		ID: a.id, Hostname: "test", Dir: a.SandboxDir(), Root: a.Volume.Path(), RunDir: a.hostPath("run"), Init: stub.ELF(),
		Memory: cmp.Or(a.Memory, memoryLimit), Pids: cmp.Or(a.Tasks, 4096), Monotonic: needs.Monotonic, Boottime: needs.Boottime, Devices: needs.Devices, HostInodes: needs.HostInodes,
		Nests: !a.Flat && engine.CanNest() == nil, Landlock: engine.CanLandlock() == nil,
	})
	a.must(err)
	a.Attach()
}

// Attach joins the sandbox with a new engine and an empty stage, as a worker does that
// has restarted. It follows Detach.
func (a *Actor) Attach() {
	a.t.Helper()
	var err error
	a.Stage, err = stage.Open(a.hostPath(""), cmp.Or(a.Budget, stage.NewBudget(2<<30)))
	a.must(err)
	a.must(a.Sandbox.Cgroup().AllowSwap(a.Swaps))
	cluster := new(version.Cluster)
	cluster.Raise(cmp.Or(a.Version, version.Current))
	a.Tree, err = engine.Attach(engine.Config{Sandbox: a.Sandbox, Stage: a.Stage, HostFiles: a.HostFiles, Version: cluster})
	a.must(err)
	a.pumpAll()
}

// Detach closes the engine and leaves the actor running.
func (a *Actor) Detach() {
	a.t.Helper()
	if a.Tree != nil {
		err := errors.Join(a.Tree.Close(), a.Stage.Close())
		a.pumps.Wait()
		a.Tree = nil
		a.must(err)
	}
}

// Kill ends the actor at once, as its host's death does.
func (a *Actor) Kill() {
	a.t.Helper()
	var err error
	if a.Sandbox != nil {
		err = a.Sandbox.Kill()
	}
	if a.Volume != nil {
		a.Volume.Abort()
	}
	defer func() {
		if a.Sandbox != nil {
			err = errors.Join(err, a.Sandbox.Close())
		}
		if a.Volume != nil {
			err = errors.Join(err, a.Volume.Close())
		}
		a.Sandbox, a.Volume = nil, nil
		a.must(err)
	}()
	a.Detach()
}

// TryCut takes a cut, retrying passing obstacles as a worker does, and commits it if
// commit is true. It sets the options' Stopped, After and Method, and keeps the caller's Stopped.
func (a *Actor) TryCut(o engine.CutOptions, commit bool) (*engine.Cut, error) {
	ctx, cancel := a.context()
	defer cancel()
	var files *volume.Cut
	var outputs map[string][]byte
	stopped := o.Stopped
	o.Method, o.Stopped = a.Method, func(limit time.Duration) (err error) {
		outputs = a.snapshotOutputs()
		if files, err = a.Volume.Cut(); err == nil && stopped != nil {
			err = stopped(limit)
		}
		return err
	}
	o.After = func(err error) error {
		if err != nil && files != nil {
			err, files = errors.Join(err, files.Close(false)), nil
		}
		return err
	}
	cut, err := a.Tree.Cut(ctx, o)
	if err != nil {
		return nil, err
	}
	if commit {
		err = a.commit(cut, files, outputs)
	}
	return cut, errors.Join(err, files.Close(err == nil && commit))
}

func (a *Actor) commit(cut *engine.Cut, files *volume.Cut, outputs map[string][]byte) error {
	if saved, err := engine.ShapeOf(cut.State); err != nil || !maps.Equal(saved, cut.Shape()) {
		return errors.Join(errors.New("the cut's state has another shape once it is decoded"), err)
	}
	blocks, err := files.Change()
	if err != nil {
		return err
	}
	if a.Written, err = a.Store.Commit(append(a.Stage.Changes(cut.Spaces), blocks, files.Unlinked())); err != nil {
		return err
	}
	a.Stage.Committed()
	a.Last, a.saved = cut, outputs
	return nil
}

// Cut takes a cut and commits it. The actor runs on.
func (a *Actor) Cut() *engine.Cut {
	a.t.Helper()
	cut, err := a.TryCut(engine.CutOptions{}, true)
	a.must(err)
	return cut
}

// Hold is like Cut, but the actor stays stopped until Tree.Resume.
func (a *Actor) Hold() *engine.Cut {
	a.t.Helper()
	cut, err := a.TryCut(engine.CutOptions{Hold: true}, true)
	a.must(err)
	return cut
}

// Reboot kills the actor, and gives it a new sandbox on a new volume that are ready for
// its last committed cut. The outputs go back to that cut.
func (a *Actor) Reboot() {
	a.t.Helper()
	a.Kill()
	a.rewindOutputs()
	needs, err := engine.Describe(a.Last.State)
	a.must(err)
	if needs.Boottime += a.Away; a.Later {
		needs = needs.Later()
	}
	base := a.Store.Space(volume.Space)
	unlinked := make([]byte, a.Store.Space(volume.UnlinkedSpace).Present().Len())
	a.must(a.Store.Space(volume.UnlinkedSpace).Read(context.Background(), unlinked, 0))
	for began := time.Now(); ; a.Kill() {
		a.boot(needs, func(context.Context) (page.Space, error) { return base, nil }, unlinked)
		got := a.Sandbox.Devices().Overlays
		if !a.ComparesDevices || maps.Equal(got, needs.Devices.Overlays) || time.Since(began) > a.Timeout {
			return
		}
		a.t.Logf("turned away with the device numbers %v in place of %v", got, needs.Devices.Overlays)
		time.Sleep(time.Since(began) / 2)
	}
}

// TryRestore reboots the actor and restores its last committed cut, which stays stopped until Tree.Resume.
func (a *Actor) TryRestore() error {
	a.t.Helper()
	a.Reboot()
	ctx, cancel := a.context()
	defer cancel()
	defer a.pumpAll()
	if a.Repeat {
		a.Tree.Repeat()
	}
	if a.Source == nil {
		return a.Tree.Restore(ctx, bytes.Clone(a.Last.State), a.Store)
	}
	return a.Tree.RestoreOnDemand(ctx, bytes.Clone(a.Last.State), a.Source, &engine.Demand{
		Passing: func(err error) bool { return errors.Is(err, ErrOutage) }, Ended: func(error) {},
	})
}

// Failover kills the actor, and has it carry on from the last committed cut.
func (a *Actor) Failover() {
	a.t.Helper()
	a.must(a.TryRestore())
	a.must(a.Tree.Resume())
}

// Fork is like Failover, but what carries on is another actor.
func (a *Actor) Fork() {
	a.t.Helper()
	a.Kill()
	a.id = newID(a.t)
	a.Failover()
}

// Move has the actor carry on in a new sandbox, losing nothing.
func (a *Actor) Move() {
	a.t.Helper()
	a.Hold()
	a.Failover()
}
