package mounts

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Restorer brings a [State] back. Goroutines may share it.
//
// A proc cannot be mounted before its pid namespace has an init, and that process may need files of other
// mounts before it is forked. So mounts are made when a file is first asked for, as far as they can be by then.
type Restorer struct {
	*State
	// Renumbered says that a tmpfs with files in it has another device number than it had.
	Renumbered bool

	sb         *sandbox.Sandbox
	init       *tracee.Process
	namespaces *nest.Restorer
	// These are the actor's mount namespace, its root, and what it has at Bench.
	home, root, underBench *os.File
	ownPoints              []string         // Where paths lead to its mounts.
	names                  map[*Node]string // A source path of each.
	nameless               map[string]int   // Descriptors, by source path.

	mu      sync.Mutex
	absent  map[string]bool // The roots of the file systems that are yet to be made.
	changed bool            // More mounts may be possible than at the last try.
	done    map[ID]bool
	// These have descriptors: for the roots of the mounts that exist, for the places of those that are next, and for covered files.
	roots, points map[ID]int
	covered       map[coveredFile]int
}

type coveredFile struct {
	mount ID
	path  string
}

// Restore makes the file systems of s, so that source paths lead there. Its namespaces must be in namespaces,
// and have the actor's mounts so far. The caller must close the result.
func Restore(s *State, sb *sandbox.Sandbox, init *tracee.Process, namespaces *nest.Restorer) (*Restorer, error) {
	adaptations, err := s.adaptToHost(sb)
	if err != nil {
		return nil, err
	}
	r := &Restorer{
		State: s, sb: sb, init: init, namespaces: namespaces, changed: true, names: map[*Node]string{}, nameless: map[string]int{},
		absent: map[string]bool{}, done: map[ID]bool{}, roots: map[ID]int{}, points: map[ID]int{}, covered: map[coveredFile]int{},
	}
	var errs [4]error
	var own []*procfs.MountInfo
	own, errs[3] = procfs.GetProcMounts(int(sb.Pid()))
	for _, m := range own {
		if !Private(m.MountPoint) && m.MountPoint != "/" {
			r.ownPoints = append(r.ownPoints, m.MountPoint)
		}
	}
	r.home, errs[0] = sb.Namespace("mnt")
	r.root, errs[1] = sb.Open("/", unix.O_PATH)
	r.underBench, errs[2] = sb.Open(Bench, unix.O_PATH)
	var calls script.Script
	calls.Add("mount the bench", unix.SYS_MOUNT, "stet", Bench, "tmpfs", 0, "mode=755")
	calls.Add("keep the bench out of binds", unix.SYS_MOUNT, nil, Bench, nil, unix.MS_UNBINDABLE, nil)
	for i := range s.FileSystems {
		r.absent[rootOf(i)] = true
		calls.Add("mkdir", unix.SYS_MKDIR, rootOf(i), 0o755)
	}
	err = errors.Join(errs[:]...)
	if err == nil {
		err = r.makeSystems(&calls, init, 0)
	}
	if err == nil {
		err = script.Steps(r.makeNumbered, r.showTmpfsDirs)
	}
	for i, fs := range s.FileSystems {
		if err == nil && fs.Type == "tmpfs" {
			err = r.fill(fs, rootOf(i))
		}
	}
	if err == nil {
		_, err = adaptations.Run(init)
	}
	if err == nil {
		err = r.lendNames()
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// ShowPids has a member of a new pid namespace, which has init's capabilities and mounts, make each proc that shows it.
func (r *Restorer) ShowPids(id nest.ID, member *tracee.Process) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.makeSystems(new(script.Script), member, id)
}

func (r *Restorer) makeSystems(s *script.Script, p *tracee.Process, pids nest.ID) error {
	for i, fs := range r.FileSystems {
		if fs.Pids != pids {
			continue
		}
		if !fs.keepsDevice() {
			fs.mount(s, rootOf(i))
		}
		delete(r.absent, rootOf(i))
		r.changed = true
	}
	if s.Len() == 0 {
		return nil
	}
	return devnum.Guard(func() error {
		_, err := s.Run(p)
		return err
	})
}

func (fs *FileSystem) mount(s *script.Script, root string) {
	options := fs.Options
	if fs.Type == "tmpfs" { // Its limits come last, and one that begins without any cannot get them.
		options = fmt.Sprintf("size=%d,nr_inodes=%d", int64(1)<<50, 1<<30)
	}
	s.Add("mount a "+fs.Type, unix.SYS_MOUNT, fs.Type, root, fs.Type, 0, options)
}

// Unshown returns the pid namespaces for which ShowPids has yet to be called.
func (r *Restorer) Unshown() (ids map[nest.ID]bool) {
	ids = map[nest.ID]bool{}
	for i, fs := range r.FileSystems {
		if r.absent[rootOf(i)] {
			ids[fs.Pids] = true
		}
	}
	return ids
}

// withSource calls f with a descriptor for what a source path leads to.
func (r *Restorer) withSource(path string, f func(fd int) error) error {
	dir, rest := r.root, strings.TrimSuffix(path, "/")
	if path == Bench {
		dir, rest = r.underBench, ""
	}
	fd, err := openBelow(int(dir.Fd()), rest)
	if err != nil {
		return fmt.Errorf("find %q: %w", path, err)
	}
	defer unix.Close(fd)
	return f(fd)
}

// Open returns an O_PATH descriptor, which the caller closes, for the file with that source path on a mount.
// deleted is one for a file of the volume that no path leads to, or -1.
func (r *Restorer) Open(id ID, source string, deleted int) (fd int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.advanceLocked(); err != nil {
		return -1, err
	}
	if deleted < 0 {
		deleted = r.Nameless(source)
	}
	m := r.get(id)
	root, exists := r.roots[id]
	if !exists { // A mount that leads nowhere else gives a regular file the same rights.
		if err := onMountThread(int(r.home.Fd()), func() (err error) { root, err = r.clone(m, m.Flags); return err }); err != nil {
			return -1, err
		}
		defer unix.Close(root)
	}
	if deleted >= 0 {
		if fd, err = reopenOn(root, deleted); errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.ENOTDIR) { // An overlay has no file handles, and a file's mount takes none.
			err = onMountThread(int(r.home.Fd()), func() (err error) { fd, err = cloneOf(deleted, m.Flags); return err })
		}
		return fd, err
	}
	path, inside := below(strings.TrimSuffix(source, "/"), m.Source)
	if !inside { // It was the root of a mount that has another source on this host.
		path = ""
	}
	if fd, ok := r.covered[coveredFile{id, path}]; ok {
		root, path = fd, ""
	}
	return openBelow(root, path)
}

// reopenOn returns a descriptor for the inode behind fd, on the mount of a directory.
func reopenOn(dir, fd int) (reopened int, _ error) {
	handle, _, err := unix.NameToHandleAt(fd, "", unix.AT_EMPTY_PATH)
	if err != nil {
		return -1, fmt.Errorf("name_to_handle_at: %w", err)
	}
	mount, err := unix.Open(selfLink(dir), unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(mount)
	return unix.OpenByHandleAt(mount, handle, unix.O_PATH|unix.O_CLOEXEC)
}

// Complete makes the mounts that no file has needed yet. Every file system must exist.
func (r *Restorer) Complete() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.absent) > 0 {
		return errors.New("a proc has no pid namespace")
	}
	return r.advanceLocked()
}

// Finish ends the time in which source paths lead into the new file systems.
func (r *Restorer) Finish() error {
	var s script.Script
	for i, fs := range r.FileSystems {
		fs.complete(&s, rootOf(i))
	}
	s.Add("remove the bench", unix.SYS_UMOUNT2, Bench, unix.MNT_DETACH)
	_, err := s.Run(r.init)
	return err
}

// Close lets go of the mounts.
func (r *Restorer) Close() {
	closeAll(r.roots)
	closeAll(r.points)
	closeAll(r.covered)
	closeAll(r.nameless)
	for _, f := range []*os.File{r.home, r.root, r.underBench} {
		f.Close()
	}
}
