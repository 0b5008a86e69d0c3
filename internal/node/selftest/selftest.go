// Package selftest starts, saves and restores one real actor, with no store or network.
// It finds what no check of a single facility does, such as a kernel's new restriction.
package selftest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/stub"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/stage"
	"github.com/stet-run/stet/internal/host/volume"
)

const (
	// Room is the size of its volumes, of which it writes little.
	Room = 64 << 20
	// patience is far more than it takes on a busy host.
	patience = 2 * time.Minute
	session  = "test"
	// volumeDir and sandboxDir have the names under which a worker looks for remains.
	volumeDir, sandboxDir = "volume", "sandbox"
	// program keeps its argument in memory and in a file, and shows both once it gets a line.
	program = `kept=$1; echo "$1" >/kept; echo; read -r line; read -r stored </kept; echo "$kept $stored $line"`
)

// Run makes two directories in parent, which are laid out as a worker's actors are, and removes them.
func Run(ctx context.Context, parent string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	id := rand.Text()
	first, second := &actor{id: id, dir: filepath.Join(parent, id+"-first")}, &actor{id: id, dir: filepath.Join(parent, id+"-second")}
	defer func() { err = errors.Join(err, second.close(), first.close()) }()
	if err := first.start(ctx); err != nil {
		return fmt.Errorf("start an actor: %w", err)
	}
	state, pages, release, err := first.save(ctx)
	if err != nil {
		return fmt.Errorf("save an actor: %w", err)
	}
	defer func() { err = errors.Join(err, second.close(), release()) }()
	if err := second.restore(ctx, state, pages); err != nil {
		return fmt.Errorf("restore an actor: %w", err)
	}
	if err := second.finish(ctx); err != nil {
		return fmt.Errorf("run a restored actor: %w", err)
	}
	return nil
}

// An actor has those of its parts that have been opened.
type actor struct {
	id, dir string
	volume  *volume.Volume
	sandbox *sandbox.Sandbox
	stage   *stage.Stage
	tree    *engine.Tree
}

func (a *actor) open(ctx context.Context, needs engine.Needs, base volume.Opener) error {
	if err := os.MkdirAll(a.dir, 0o700); err != nil {
		return err
	}
	hostFiles, err := fileref.OpenCache(filepath.Join(a.dir, "hostfiles"), func(_ context.Context, f fileref.HostFile, _ io.Writer) error {
		return fmt.Errorf("%s has changed meanwhile", f.Path)
	})
	if err != nil {
		return err
	}
	if a.volume, err = volume.Open(ctx, volume.Config{ID: a.id, Dir: filepath.Join(a.dir, volumeDir), Size: Room, Base: base, Brief: true}); err != nil {
		return err
	}
	// With cgroup v2 only limits bring the controllers that a cut reads. For those the caller's cgroup is vacated, as for any actor.
	a.sandbox, err = sandbox.Start(ctx, sandbox.Config{
		ID: a.id, Hostname: session, Dir: filepath.Join(a.dir, sandboxDir), Root: a.volume.Path(), Init: stub.ELF(), Brief: true, Memory: 256 << 20, Pids: 64,
		Monotonic: needs.Monotonic, Boottime: needs.Boottime, Devices: needs.Devices, HostInodes: needs.HostInodes,
		Nests: engine.CanNest() == nil, Landlock: engine.CanLandlock() == nil,
	})
	if err != nil {
		return err
	}
	if a.stage, err = stage.Open(a.dir, stage.NewBudget(Room)); err != nil {
		return err
	}
	cluster := new(version.Cluster)
	cluster.Raise(version.Current)
	a.tree, err = engine.Attach(engine.Config{Sandbox: a.sandbox, Stage: a.stage, HostFiles: hostFiles, Version: cluster})
	return err
}

// start returns once the program has written its file.
func (a *actor) start(ctx context.Context) error {
	if err := a.open(ctx, engine.Needs{}, nil); err != nil {
		return err
	}
	s, err := a.tree.Spawn(ctx, session, engine.Command{Args: []string{"/bin/sh", "-c", program, "sh", a.id}, Dir: "/", Stdin: true})
	if err != nil {
		return err
	}
	return s.ReadOutput(ctx, make([]byte, 1), func(int, bool) error { return nil })
}

// save leaves the actor stopped. The pages can be read until release.
func (a *actor) save(ctx context.Context) (state []byte, pages page.Source, release func() error, err error) {
	var files *volume.Cut
	cut, err := a.tree.Cut(ctx, engine.CutOptions{
		Hold:    true,
		Stopped: func(time.Duration) (err error) { files, err = a.volume.Cut(); return err },
		After: func(err error) error {
			if err != nil && files != nil {
				err, files = errors.Join(err, files.Close(false)), nil
			}
			return err
		},
	})
	if err != nil {
		return nil, nil, nil, err
	}
	blocks, err := files.Change()
	if err != nil {
		return nil, nil, nil, errors.Join(err, files.Close(false))
	}
	nothing := page.NewOverlay(nil, nil)
	return cut.State, page.NewOverlay(nothing, append(a.stage.Changes(cut.Spaces), blocks)), func() error { return files.Close(false) }, nil
}

func (a *actor) restore(ctx context.Context, state []byte, pages page.Source) error {
	needs, err := engine.Describe(state)
	if err != nil {
		return err
	}
	if err := a.open(ctx, needs, func(context.Context) (page.Space, error) { return pages.Space(volume.Space), nil }); err != nil {
		return err
	}
	if err := a.tree.Restore(ctx, state, pages); err != nil {
		return err
	}
	return a.tree.Resume()
}

// finish has the program show what it has kept.
func (a *actor) finish(ctx context.Context) error {
	s := a.tree.Session(session)
	if s == nil {
		return errors.New("its program is gone")
	}
	if _, err := s.WriteInput(ctx, []byte("line\n")); err != nil {
		return err
	}
	var out strings.Builder
	if err := s.Copy(ctx, &out, io.Discard); err != nil {
		return err
	}
	if want := a.id + " " + a.id + " line\n"; out.String() != want {
		return fmt.Errorf("it wrote %q, not %q", out.String(), want)
	}
	return nil
}

// close may be repeated.
func (a *actor) close() (err error) {
	if a.sandbox != nil {
		err = a.sandbox.Kill()
	}
	if a.volume != nil {
		a.volume.Abort()
	}
	if a.tree != nil {
		err = errors.Join(err, a.tree.Close())
	}
	if a.stage != nil {
		err = errors.Join(err, a.stage.Close())
	}
	if a.sandbox != nil {
		err = errors.Join(err, a.sandbox.Close())
	}
	if a.volume != nil {
		err = errors.Join(err, a.volume.Close())
	}
	*a = actor{dir: a.dir}
	if err != nil {
		return err // Something may still be mounted there.
	}
	return os.RemoveAll(a.dir)
}
