package mounts

import (
	"errors"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/xattr"
)

// An unread node has more than the kernel's memory readily shows.
type unread struct {
	*Node
	file                    shmem.File
	dentry                  uint64
	xattrs, locks, reserves bool
}

// A reading is an unread node, with a descriptor and the path from there.
type reading struct {
	*unread
	system *system
	dir    int
	path   string
}

// Capture gives the content of the files in each tmpfs to set. Call it last in the pause, before that set is captured.
func (t *Table) Capture(set *shmem.Set) error {
	if t == nil {
		return nil
	}
	defer t.Close()
	var files, dirs []reading
	watched := map[shmem.FileID]bool{}
	for _, s := range t.systems {
		for i := range s.unread {
			r := reading{unread: &s.unread[i], system: s}
			r.dir, r.path = t.wayTo(s, r.dentry)
			for links := s.links[t.entry(r.dentry).inode]; r.dir < 0 && len(links) > 0; links = links[1:] {
				r.dir, r.path = t.wayTo(s, links[0])
			}
			if r.dir < 0 {
				continue
			}
			if files = append(files, r); r.path != "" && !watched[r.file.Directory] {
				watched[r.file.Directory], dirs = true, append(dirs, r)
			}
		}
	}
	if err := t.errLocked(); err != nil {
		return err
	}
	_ = parallel.Each(dirs, 64, func(r reading) error { // Without a watch its files are read.
		if dir, err := openBelow(r.dir, path.Dir(r.path)); err == nil {
			set.Watch(dir)
			unix.Close(dir)
		}
		return nil
	})
	files = slices.DeleteFunc(files, func(r reading) (done bool) {
		if r.Offset, done = set.Archived(r.file); done {
			r.Size = r.file.Size
		}
		return done && !r.xattrs && !r.reserves
	})
	return parallel.Each(files, 64, func(r reading) error {
		if err := t.read(r, set); err != nil {
			return fmt.Errorf("file %q in a tmpfs: %w", r.path, err)
		}
		return nil
	})
}

func (t *Table) read(r reading, set *shmem.Set) error {
	archive := func(fd int, err error) error {
		if err == nil {
			defer unix.Close(fd)
			r.Size = r.file.Size
			r.Offset, err = set.Archive(r.file, fd)
		}
		return err
	}
	if r.is(unix.S_IFREG) && !r.file.Large() && !r.xattrs && !r.locks && !r.reserves && r.path != "" { // Most are so, and take half the calls.
		return archive(openBelowFor(r.dir, r.path, unix.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK))
	}
	handle, err := openBelow(r.dir, r.path)
	if err != nil {
		return err
	}
	defer unix.Close(handle)
	if r.xattrs {
		r.Xattrs, err = xattr.Read(t.sb, handle)
	}
	if err == nil && r.reserves {
		err = t.readReserved(r, handle)
	}
	switch {
	case err != nil || r.file.Size == r.Size:
	case r.is(unix.S_IFLNK):
		r.Target = make([]byte, r.file.Size)
		_, err = unix.Readlinkat(handle, "", r.Target)
	case !set.AddLarge(r.file, handle, r.system.root+r.system.paths[r.dentry]):
		err = archive(shmem.OpenToRead(handle))
	}
	return err
}

func (t *Table) readReserved(r reading, handle int) error {
	_, reserved, err := shmem.Allocation(handle)
	if len(reserved) > 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		r.system.Reserved[r.system.paths[r.dentry]] = reserved
	}
	return err
}

// hold keeps a way to a file that no path may lead to.
func (s *system) hold(dentry uint64, fd int) {
	if _, held := s.held[dentry]; !held && s.Type == "tmpfs" {
		if handle, err := unix.Open(selfLink(fd), unix.O_PATH|unix.O_CLOEXEC, 0); err == nil { // Otherwise a path is tried.
			s.held[dentry] = handle
		}
	}
}

// holdTop keeps a way to the top of a detached tree, from one of its directories.
func (t *Table) holdTop(m *sighting, dir int) {
	if _, held := t.tops[m.top]; held {
		return
	}
	fd, err := openBelow(dir, "")
	for range unix.PathMax {
		if err != nil {
			return
		} else if file := t.File(fd); t.Field("file", file, "f_path.dentry") == m.top.root && t.find(t.Field("file", file, "f_path.mnt")) == m.top {
			t.tops[m.top] = fd
			return
		}
		dir = fd
		fd, err = unix.Openat(dir, "..", unix.O_PATH|unix.O_CLOEXEC, 0)
		unix.Close(dir)
	}
	unix.Close(fd)
}

// wayTo returns a descriptor, and the path from there to an entry of s. It returns -1 if no program can ever reach that.
func (t *Table) wayTo(s *system, dentry uint64) (dir int, path string) {
	if handle, held := s.held[dentry]; held {
		return handle, ""
	}
	var covered *sighting
	for _, m := range s.mounts {
		rest, ok := below(s.paths[dentry], m.Source[len(s.root):])
		if !ok || !m.reachable(rest) || t.entry(dentry).deleted && m.root != dentry || m.Namespace == 0 && !m.top.entered {
			continue
		}
		if covered, path = m, rest; m.top.lookUp(m.fromTop+path, false) == m && m.top.lookUp("", false) == m.top {
			return t.openTop(m.top), m.fromTop + path
		}
	}
	if covered == nil {
		return -1, ""
	}
	for above, handle := range s.held {
		if path, ok := below(s.paths[dentry], s.paths[above]); ok && t.holds(handle, path, dentry) {
			return handle, path
		}
	}
	if covered.top.lookUp("", false) != covered.top {
		t.await("a mount covers the root of a sandbox that has files in a tmpfs")
	} else if dir := t.openUncovered(covered); t.holds(dir, path, dentry) {
		return dir, path
	} else {
		t.refuse("the file %q in a tmpfs, which another mount covers", s.paths[dentry])
	}
	return -1, ""
}

// holds reports whether a path from dir leads to that entry.
func (t *Table) holds(dir int, path string, dentry uint64) bool {
	fd, err := openBelow(dir, path)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	return t.Field("file", t.File(fd), "f_path.dentry") == dentry
}

// openOnce returns known[m], which open finds the first time, from a descriptor for m's namespace. It is -1 after a failure.
func (t *Table) openOnce(known map[*sighting]int, m *sighting, open func(namespace int) (int, error)) int {
	if fd, ok := known[m]; ok {
		return fd
	}
	known[m] = -1
	members := t.survey.Occupied(nest.Mount)[m.Namespace]
	if members == nil {
		t.refuse("a tmpfs in mounts without a process")
		return -1
	}
	namespace, err := members.Namespace(nest.Mount.String())
	if err == nil {
		defer namespace.Close()
		known[m], err = open(int(namespace.Fd()))
	}
	t.Err = errors.Join(t.Err, err)
	return known[m]
}

func (t *Table) openTop(top *sighting) int {
	return t.openOnce(t.tops, top, func(namespace int) (int, error) {
		fd := -1
		err := onMountThread(namespace, func() (err error) {
			fd, err = unix.Open("/", unix.O_PATH|unix.O_CLOEXEC, 0)
			return err
		})
		return fd, err
	})
}

// openUncovered returns the root of m in a copy of its namespace, where all that covers any of it has been unmounted,
// unless locked. A helper makes that copy as the namespace's owner, because in anyone else's every mount would be locked.
func (t *Table) openUncovered(m *sighting) int {
	return t.openOnce(t.uncovered, m, func(namespace int) (int, error) {
		owner, err := unix.IoctlRetInt(namespace, unix.NS_GET_USERNS)
		if err != nil {
			return -1, err
		}
		defer unix.Close(owner)
		fd := -1
		err = nest.WithHelper(t.init, 0, func(h *tracee.Process) error {
			if err := script.Steps(func() error { return nest.Join(h.Caller(), namespace) }, func() error { return nest.Join(h.Caller(), owner) }); err != nil {
				return err
			} else if _, err := h.Call(unix.SYS_UNSHARE, unix.CLONE_NEWNS); err != nil { // A script would go on, in the program's own namespace.
				return err
			}
			var s script.Script
			for _, cover := range m.covers() {
				s.Add("unmount a copy", unix.SYS_UMOUNT2, cover.fromTop, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
			}
			s.Add("open a covered mount", unix.SYS_OPEN, "/."+m.fromTop, unix.O_PATH|unix.O_NOFOLLOW)
			results, err := s.Run(h)
			if err == nil {
				fd, err = h.TakeFD(results[len(results)-1])
			}
			return err
		})
		return fd, err
	})
}

// covers returns the mounts, apart from locked ones, that lie on s or on the way to it. Each one's path leads to it once those before have gone.
func (s *sighting) covers() []*sighting {
	return append(s.inTheWay(), s.unmounts(func(*sighting) bool { return true })...)
}

func (s *sighting) inTheWay() []*sighting {
	if s.above == nil {
		return nil
	}
	return append(s.above.inTheWay(), s.above.unmounts(func(c *sighting) bool {
		_, on := below(s.At, c.At)
		return on && c != s
	})...)
}

// unmounts returns the chosen children of s that are not locked, the outer ones first, and each after those that lie on its root.
func (s *sighting) unmounts(chosen func(*sighting) bool) (order []*sighting) {
	for _, c := range slices.SortedFunc(slices.Values(s.children), func(a, b *sighting) int { return len(a.At) - len(b.At) }) {
		if c.base == c && chosen(c) {
			order = append(append(order, c.unmounts(func(on *sighting) bool { return on.At == "" })...), c)
		}
	}
	return order
}
