package sandbox

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/host/cgroup"
	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/host/share"
	"github.com/stet-run/stet/internal/host/volume"
)

// Config describes a sandbox.
type Config struct {
	ID, Hostname string
	// FirstName is a host name under which Root may have run without a note of it, or "".
	FirstName string
	// Dir holds private state on the host, for Attach and Destroy.
	Dir string
	// Root is the directory that becomes /, and holds everything that the actor
	// writes. Files in it have the actor's ids, so keep it from the host's users.
	Root string
	// Image says that Root began as what [PrepareImage] left. It then shows none of the host's files.
	Image bool
	// RunDir is a host directory shown read-only at /run/stet, or "" for none.
	RunDir string
	// Init is the program that becomes pid 1. It starts with every capability in the
	// user namespace, an empty environment, and descriptors 0 to 2 on /dev/null.
	Init []byte
	// Cgroup names the actor's cgroup below the caller's. The default comes from ID and Dir.
	Cgroup string
	// Memory and Pids limit bytes and tasks. Zero is no limit.
	Memory int64
	Pids   int
	// Monotonic and Boottime are what the clocks read at the start. Zero is a new actor.
	Monotonic, Boottime time.Duration
	// Devices are those that a restored program remembers. An overlay gets another if its own is in use.
	Devices Devices
	// Brief says that the sandbox is about to be thrown away. Its overlays take spare device numbers, which no actor is waiting for.
	Brief bool
	// Worker names the caller on this machine. Its sandboxes may take over each other's device numbers at once. The default is ID.
	Worker string
	// HostInodes are the numbers that the host files which it holds had, by path.
	HostInodes map[string]uint32 `json:"-"`
	// ResolvConf is the content of /etc/resolv.conf.
	ResolvConf []byte
	// Hide lists host paths that the actor must not see even if others may read them,
	// such as Stet's own configuration. Dir and Root are always hidden.
	Hide []string
	// Show lists what a new Root sees of the host's /etc and /opt, beyond a fixed list. Hide overrides it.
	Show []string
	// Opt shows all of /opt. A new Root keeps that for good, since its programs may come to use it.
	Opt bool
	// Nests lets programs make namespaces and mounts. The caller must then judge their mounts and netlink sockets, as the engine does.
	Nests bool
	// Landlock lets them use that too.
	Landlock bool
	// Builder, if not nil, has been launched and not used.
	Builder *Builder `json:"-"`
}

// A plan is what the builder and its child are told.
type plan struct {
	Config
	HostID  int
	Offsets clocks
	Paths   cgroup.Paths
	// LegacyDirs has its directory for each of [share.Controllers] that is of version 1.
	LegacyDirs map[string]string
	Origins    map[string]origins // by system directory
	Linked     map[string]string  // as in [clashes]
}

// built is the builder's answer.
type built struct {
	Pid    pidns.HostPID
	Mounts []mount
}

var validHostname = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// Start builds a sandbox and returns once init has been executed.
// It first destroys any sandbox that was started with the same Dir.
func Start(ctx context.Context, c Config) (*Sandbox, error) {
	if err := c.complete(); err != nil {
		return nil, fmt.Errorf("start sandbox: %w", err)
	}
	successors := map[uint64]uint64{}
	s, err := start(ctx, c, true, successors)
	if errors.Is(err, errNoRecopy) {
		c.Builder = nil
		s, err = start(ctx, c, false, successors)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start sandbox: %w", err), Destroy(c.Dir))
	}
	return s, nil
}

// complete checks c, fills in its defaults and resolves its paths.
func (c *Config) complete() error {
	c.Hostname = cmp.Or(c.Hostname, "stet")
	switch {
	case c.Dir == "" || c.Root == "" || len(c.Init) == 0:
		return errors.New("a directory, a root and an init are required")
	case !validHostname.MatchString(c.Hostname):
		return fmt.Errorf("bad host name %q: use up to 64 letters, digits, dots, dashes and underscores", c.Hostname)
	case c.Memory < 0 || c.Pids < 0 || c.Monotonic < 0 || c.Boottime < 0:
		return errors.New("a limit or a clock is negative")
	}
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	var hide, listed []string
	for _, path := range append([]string{c.Dir, c.Root}, c.Hide...) {
		abs, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		resolved, err := filepath.EvalSymlinks(abs)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		hide, listed = append(hide, cmp.Or(resolved, abs)), append(listed, abs)
	}
	c.Root, c.Hide = hide[1], append(hide, listed...) // A file may come to take a link's place.
	sum := sha256.Sum256([]byte(hide[0]))
	c.Cgroup = cmp.Or(c.Cgroup, fmt.Sprintf("stet-%s-%x", c.ID, sum[:6]))
	return nil
}

func start(ctx context.Context, c Config, mayRecopy bool, successors map[uint64]uint64) (_ *Sandbox, err error) {
	if err := Destroy(c.Dir); err != nil {
		return nil, err
	}
	if err := makeStreamsDir(c); err != nil {
		return nil, err
	}
	p := plan{Config: c}
	if !c.Image {
		if err := devnum.Hold(); err != nil {
			return nil, err
		}
		found := findClashes(c.Root, c.Hide)
		p.Hide, p.Linked = slices.Concat(c.Hide, found.closed), found.linked
	}
	p.Devices.Numbering = renumber(c.Root, c.Devices.Numbering, c.HostInodes)
	moved := p.Devices.Numbering != c.Devices.Numbering
	var again []*recopy
	if mayRecopy && !moved {
		again = p.chooseRecopies()
	}
	devices, err := p.numberCopies(ctx, moved)
	var loops []string
	defer func() {
		for _, dev := range devices {
			dev.Close()
		}
		if err != nil {
			err = errors.Join(err, volume.RemoveNumbered(loops))
		}
	}()
	for _, dev := range devices {
		loops = append(loops, dev.Name())
	}
	if err != nil {
		return nil, fmt.Errorf("keep the numbers of changed host files: %w", err)
	}
	st := state{Root: c.Root, Numbering: p.Devices.Numbering, HostLayers: p.Devices.HostLayers, Loops: loops, Limits: cgroup.Limits{Memory: c.Memory, Pids: c.Pids}}
	st.BootID, st.RunDir, st.Nests = bootID(c.ID), c.RunDir, c.Nests
	if err := st.writeBootID(); err != nil {
		return nil, err
	}
	if st.Cgroup, err = cgroup.ForActor(c.Cgroup); err != nil {
		return nil, err
	}
	if st.Cgroup.Populated() { // by another sandbox, which a later Destroy must not kill
		return nil, fmt.Errorf("cgroup %s is in use", st.Cgroup.Unified)
	}
	if err := st.save(c.Dir); err != nil {
		return nil, err
	}
	group, err := cgroup.Create(st.Cgroup, st.Limits)
	if err != nil {
		return nil, err
	}
	defer group.Boost()() // Init loads in it, while a moved actor stands still.
	if st.HostID, err = machineClaims.take(st.Cgroup.Unified); err != nil {
		return nil, fmt.Errorf("claim host ids: %w", err)
	}
	if st.OwnOffsets, err = ownOffsets(); err != nil {
		return nil, err
	}
	want := clocks{cmp.Or(c.Monotonic, freshUptime), cmp.Or(c.Boottime, freshUptime)}
	ahead := want.sub(readClocks())
	ahead.Boottime = (ahead.Boottime + Tick/2).Round(Tick) // Up, since it must not go back.
	st.Offsets = ahead.add(st.OwnOffsets)

	p.HostID, p.Offsets, p.Paths = st.HostID, st.Offsets, st.Cgroup
	p.LegacyDirs = st.Cgroup.LegacyDirs(share.Controllers)
	b, err := runBuilderWithRoom(ctx, p)
	if err != nil {
		return nil, err
	}
	st.Pid, st.Mounts = b.Pid, b.Mounts
	if err := st.save(c.Dir); err != nil {
		return nil, err
	}
	s, err := attach(c.Dir, st)
	if err != nil {
		return nil, err
	}
	s.successors = successors
	if err := s.recopyAll(again); err != nil {
		for _, dev := range devices {
			dev.Close() // or Close could not remove it
		}
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// A Builder is the process that will build one sandbox. Until it is given to [Start] it
// has changed nothing, and it ends with its caller.
type Builder struct {
	cmd    *exec.Cmd
	plan   io.WriteCloser
	out    io.ReadCloser
	stderr bytes.Buffer
	wait   func() error
}

// Launch starts a builder. It does not wait for it to load and to survey the host's
// directories, which takes as long as the rest of Start.
func Launch() (_ *Builder, err error) {
	b := &Builder{cmd: reexec.Command(builderName)}
	b.cmd.Env, b.cmd.Stderr, b.cmd.SysProcAttr = helperEnv, &b.stderr, &syscall.SysProcAttr{Setsid: true}
	b.wait = sync.OnceValue(b.cmd.Wait)
	if b.plan, err = b.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if b.out, err = b.cmd.StdoutPipe(); err != nil {
		b.plan.Close()
		return nil, err
	}
	if err := b.cmd.Start(); err != nil {
		return nil, fmt.Errorf("start builder: %w", err)
	}
	return b, nil
}

// Close lets the builder go. It does nothing to a sandbox that has been built.
func (b *Builder) Close() {
	b.plan.Close()
	// The builder's exit waits for its copy of the host's mounts to be taken down.
	go func() { _ = b.wait() }()
}

// runBuilderWithRoom lends a full volume its reserve. An earlier restore may have made
// a directory grow, which leaves less than nothing for the overlays, ballast or not.
func runBuilderWithRoom(ctx context.Context, p plan) (built, error) {
	var fs unix.Statfs_t
	if p.Image || unix.Statfs(p.Root, &fs) != nil || min(fs.Bavail, fs.Ffree) > ballastDirs {
		return runBuilder(ctx, p)
	}
	room, err := volume.BeginRevival(p.Root)
	if err != nil {
		return built{}, err
	}
	b, err := runBuilder(ctx, p)
	return b, errors.Join(err, room.End())
}

func runBuilder(ctx context.Context, p plan) (result built, err error) {
	b := p.Builder
	if b == nil {
		if b, err = Launch(); err != nil {
			return result, err
		}
	}
	defer b.Close()
	defer context.AfterFunc(ctx, func() { _ = b.cmd.Process.Kill(); b.out.Close() })()
	if err = json.NewEncoder(b.plan).Encode(p); err == nil {
		err = json.NewDecoder(b.out).Decode(&result)
	} else if p.Builder != nil && ctx.Err() == nil { // It has died while it waited, and so has changed nothing.
		p.Builder = nil
		return runBuilder(ctx, p)
	}
	if err == nil || ctx.Err() != nil {
		return result, ctx.Err()
	}
	b.plan.Close()
	if exit := b.wait(); b.stderr.Len() == 0 {
		return result, fmt.Errorf("builder: %w", cmp.Or(exit, err))
	}
	return result, errors.New(strings.TrimSpace(b.stderr.String()))
}
