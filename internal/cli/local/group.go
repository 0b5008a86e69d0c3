package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/reexec"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/cgroup"
	"github.com/stet-run/stet/internal/node/network"
)

const (
	// hubFD is where the hub and every keeper hold the hub's namespace, which
	// thus lasts as long as any of them.
	hubFD       = 3
	killTimeout = time.Minute
)

// unbounded never binds, but makes the controllers available to actors further down.
var unbounded = cgroup.Limits{Memory: cgroup.Unbounded, Pids: 1 << 22}

// A group is the cgroup of the cluster, the hub or a node.
type group struct{ cgroup.Paths }

func (c *cluster) group(name string) group {
	p := c.Cgroup
	return group{cgroup.Paths{Unified: filepath.Join(p.Unified, name), Memory: filepath.Join(p.Memory, name), Pids: filepath.Join(p.Pids, name)}}
}

func (g group) create() error {
	_, err := cgroup.Create(g.Paths, unbounded)
	return err
}

func (g group) write(file, value string) error {
	return os.WriteFile(filepath.Join(g.Unified, file), []byte(value), 0)
}

func (g group) shows(event string) bool {
	events, _ := os.ReadFile(filepath.Join(g.Unified, "cgroup.events"))
	return strings.Contains(string(events), event)
}

// find returns the group's own process whose arguments begin with args, or 0.
// It never looks among actors, which choose their arguments.
func (g group) find(args ...string) int {
	found := map[int]int{} // parents, by pid
	for _, dir := range []string{g.Unified, filepath.Join(g.Unified, cgroup.Leaf)} {
		pids, _ := os.ReadFile(filepath.Join(dir, "cgroup.procs"))
		for field := range strings.FieldsSeq(string(pids)) {
			pid, _ := strconv.Atoi(field)
			proc, err := procfs.NewProc(pid)
			if err != nil {
				continue
			}
			if has, _ := proc.CmdLine(); len(has) >= len(args) && slices.Equal(has[:len(args)], args) {
				stat, _ := proc.Stat()
				found[pid] = stat.PPID
			}
		}
	}
	// Between fork and exec, a child looks like its parent.
	for pid, parent := range found {
		if _, child := found[parent]; !child {
			return pid
		}
	}
	return 0
}

// A launch describes the first process of a group.
type launch struct {
	binary string // empty for the caller's
	args   []string
	log    string
	netns  *os.File // nil for the caller's
	files  []*os.File
	// resident keeps the whole group out of swap.
	resident bool
}

// start creates the group and runs a process in it, in a mount namespace of its
// own, that depends on nothing of the caller's.
func (g group) start(l launch) error {
	if err := errors.Join(g.create(), os.MkdirAll(filepath.Dir(l.log), 0o700)); err != nil {
		return err
	}
	if l.resident {
		_ = g.KeepResident() // A kernel without swap lacks the setting.
	}
	dir, err := os.Open(g.Unified)
	if err != nil {
		return err
	}
	defer dir.Close()
	log, err := os.OpenFile(l.log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	// Whoever ran us may be waiting for a pipe that we inherited to close.
	if err := unix.CloseRange(3, ^uint(0)>>32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return err
	}
	cmd := reexec.Command(l.args...)
	cmd.Path = cmp.Or(l.binary, cmd.Path)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = "/", log, log, l.files
	// The caller's proxy and AWS settings would be wrong inside. Egress nodes verify servers as the caller would.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(e string) bool {
		return !strings.HasPrefix(e, "PATH=") && !strings.HasPrefix(e, "GO") && !strings.HasPrefix(e, "STET_") && !strings.HasPrefix(e, "SSL_CERT_")
	})
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Cloneflags: unix.CLONE_NEWNS, UseCgroupFD: true, CgroupFD: int(dir.Fd())}
	if err := network.Enter(l.netns, cmd.Start); err != nil {
		return err
	}
	go cmd.Wait() //nolint:errcheck // only reaps, should the caller outlive it
	return nil
}

// settle is the first step of a process that start made.
func (g group) settle() error {
	unix.CloseOnExec(hubFD)
	unix.Umask(0o022)
	for _, dir := range g.Legacy() {
		if err := os.WriteFile(filepath.Join(dir, "cgroup.procs"), []byte("0"), 0); err != nil {
			return err
		}
	}
	return unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")
}

// destroy kills everything in the group at once, calls each of dying, and removes the group.
func (g group) destroy(dying ...func()) error {
	ctx, cancel := context.WithTimeout(context.Background(), killTimeout)
	defer cancel()
	// Unmounting a volume talks to its block server. Holding the mounts until all
	// are dead keeps that from falling to a dying block server itself.
	if mounts, err := os.Open(fmt.Sprintf("/proc/%d/ns/mnt", g.find(keeperName))); err == nil {
		defer mounts.Close()
	}
	if err := g.write("cgroup.kill", "1"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, f := range dying {
		f()
	}
	var last error
	err := poll(ctx, func() (bool, error) {
		last = removeTree(g.Unified)
		for _, dir := range g.Legacy() {
			last = errors.Join(last, removeTree(dir))
		}
		return last == nil, nil
	})
	if err != nil {
		return fmt.Errorf("killed processes do not end: %w", last)
	}
	return nil
}

// removeTree removes a cgroup and those below it.
func removeTree(dir string) error {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if e.IsDir() {
			if err := removeTree(filepath.Join(dir, e.Name())); err != nil {
				return err
			}
		}
	}
	// An actor's processor cgroup is outside its node's, and the disk that names it may have failed.
	for _, dir := range []string{cgroup.LegacyCPU(dir), dir} {
		if err := os.Remove(dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
