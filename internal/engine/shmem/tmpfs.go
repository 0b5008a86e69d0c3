package shmem

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// Unlike a memfd, a file of a tmpfs mostly lies at rest, and no pause should hash it then. It can change only by
// a truncation, or through a description that is open for writing, which a mapping keeps open. The kernel
// counts those, and tells a watcher of a truncation or of a description's end before it counts that off.

// A large file has a watch of its own. The others share their directory's, and their change times show a truncation.
const (
	largeFile     = 1 << 20
	maxLargeFiles = MaxObjects / 2
	// maxWatched bounds the directories, as all actors of a host draw on root's supply of watches.
	maxWatched = 8192
	// These bound the entries that Ahead looks at, and how deep they lie.
	mostAhead, deepestAhead = 1 << 18, 64
)

// keepWatch has the next of some events end a watch on fd, and reports whether that existed already.
func keepWatch(fd int, events uint32) (existed bool, _ error) {
	watcher, err := hostproc.Watcher()
	if err == nil {
		_, err = unix.InotifyAddWatch(watcher, selfLink(fd), events|unix.IN_ONESHOT|unix.IN_MASK_CREATE)
	}
	if errors.Is(err, unix.EEXIST) {
		return true, nil
	}
	return false, err
}

func writable(inode uint64) bool {
	var r kernel.Reader
	return int32(r.Field("inode", inode, "i_writecount")) > 0 || r.Err != nil
}

// rests reports whether the file behind fd has not changed since the last call for it.
func rests(fd int, inode uint64) bool {
	open := writable(inode)
	existed, _ := keepWatch(fd, unix.IN_MODIFY|unix.IN_CLOSE_WRITE) // Without one it is hashed.
	return existed && !open
}

// Watch lets later cuts know which archived files of a directory are at rest. It comes before they are archived.
func (s *Set) Watch(dir int) (id FileID) {
	a := &s.tracker.archive
	var st unix.Stat_t
	if unix.Fstat(dir, &st) != nil {
		return id
	}
	id = FileID{st.Dev, st.Ino}
	a.mu.Lock()
	w, known := a.watches[id]
	full := len(a.watches) >= maxWatched
	a.mu.Unlock()
	if full && !known {
		return id
	}
	existed, err := keepWatch(dir, unix.IN_CLOSE_WRITE)
	if w.seen = a.pass; err != nil {
		w = watch{}
	} else if !existed || w.number == 0 {
		w.number = a.made.Add(1)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.watches[id] = w
	return id
}

// Large reports whether [Set.AddLarge] may take it.
func (f File) Large() bool { return f.Size > largeFile }

// AddLarge tries to make an object of a file, which a restore finds empty at path. fd may be O_PATH. One that it does not take must be archived.
func (s *Set) AddLarge(f File, fd int, path string) bool {
	var st unix.Stat_t
	if !s.takesLarge(f) || unix.Fstat(fd, &st) != nil {
		return false
	}
	_, err := s.add(fd, &st, key{address: inodeAddress(fd)}, Object{Path: path})
	return err == nil
}

// takesLarge reports whether a file is to be an object of its own, and counts it.
func (s *Set) takesLarge(f File) bool {
	a := &s.tracker.archive
	a.mu.Lock()
	defer a.mu.Unlock()
	archived := a.slots[f.ID] != nil && a.slots[f.ID].Len() >= f.Size
	return !archived && f.Large() && s.large.Add(1) <= maxLargeFiles
}

// addMounts adds the tmpfs mounts of running processes. It opens none, as umount would then fail.
func (s *search) addMounts(pids []pidns.HostPID) {
	seen := map[string]bool{}
	for i, pid := range append([]pidns.HostPID{s.tracker.sandbox.Pid()}, pids...) {
		namespace, _ := os.Readlink(hostproc.Path(pid, "ns/mnt")) // One that has gone has no mounts.
		known := seen[namespace]
		if seen[namespace] = true; known || i == 0 {
			continue
		}
		mounts, _ := procfs.GetProcMounts(int(pid))
		for _, m := range mounts {
			if m.FSType == "tmpfs" && !seen[m.MajorMinorVer+m.Root] {
				seen[m.MajorMinorVer+m.Root] = true
				s.directories = append(s.directories, &directory{route: route{hostproc.Path(pid, "root"), m.MountPoint}, device: m.MajorMinorVer})
			}
		}
	}
}

// A directory is one of a tmpfs that a search has yet to go through.
type directory struct {
	route
	device string // As in mountinfo.
	depth  int
	listed bool
	left   []os.DirEntry
}

// visit adds entries of a directory until the deadline, and reports whether any are left. The pause finds those that it misses.
func (s *search) visit(d *directory, deadline time.Time) (more bool) {
	handle, err := d.open()
	if err != nil {
		return false
	}
	defer unix.Close(handle)
	var st unix.Statx_t
	if unix.Statx(handle, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &st) != nil || fmt.Sprint(st.Dev_major, ":", st.Dev_minor) != d.device {
		return false
	}
	fd, err := unix.Openat(handle, ".", unix.O_DIRECTORY|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	dir := os.NewFile(uintptr(fd), d.path)
	defer dir.Close()
	if !d.listed && s.entries < mostAhead {
		d.left, _ = dir.ReadDir(mostAhead - s.entries)
		d.listed, s.entries = true, s.entries+len(d.left)
	}
	watch := sync.OnceValue(func() FileID { return s.Watch(fd) })
	for first := true; len(d.left) > 0 && (first || time.Now().Before(deadline)); first, d.left = false, d.left[1:] {
		if e := d.left[0]; e.IsDir() && d.depth < deepestAhead {
			s.directories = append(s.directories, &directory{route: d.child(e.Name()), device: d.device, depth: d.depth + 1})
		} else if e.Type().IsRegular() {
			s.addFile(fd, d.route, watch(), e.Name())
		}
	}
	return len(d.left) > 0
}

func (s *search) addFile(dir int, to route, id FileID, name string) {
	var st unix.Stat_t
	file := func() File {
		return File{ID: FileID{st.Dev, st.Ino}, Directory: id, Size: uint64(st.Size), Links: st.Nlink, Changed: st.Ctim}
	}
	if unix.Fstatat(dir, name, &st, unix.AT_SYMLINK_NOFOLLOW) != nil || st.Size == 0 {
		return
	} else if _, done := s.Archived(file()); done {
		return
	}
	handle, err := unix.Openat2(dir, name, &unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV})
	if err != nil {
		return
	}
	defer unix.Close(handle)
	if unix.Fstat(handle, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFREG || st.Size == 0 {
		return
	}
	if s.takesLarge(file()) {
		s.note(handle, key{address: inodeAddress(handle)}, to.child(name))
		return
	}
	if fd, err := OpenToRead(handle); err == nil {
		f := file()
		f.Writable = writable(inodeAddress(fd))
		_, _ = s.Archive(f, fd) // The pause repeats any lasting error.
		unix.Close(fd)
	}
}
