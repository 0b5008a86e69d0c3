package shmem

import (
	"errors"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
)

// Unlike a memfd, a file of a tmpfs mostly lies at rest, and no pause should hash it then. It can change only by
// a truncation, or through a description that is open for writing, which a mapping keeps open. The kernel
// counts those, and tells a watcher of a truncation or of a description's end before it counts that off.

// rests reports whether the file behind fd has not changed since the last call for it.
func rests(fd int, inode uint64) bool {
	watcher, err := hostproc.Watcher()
	if err != nil {
		return false
	}
	var r kernel.Reader
	writers := int32(r.Field("inode", inode, "i_writecount"))
	const once = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_ONESHOT | unix.IN_MASK_CREATE
	_, err = unix.InotifyAddWatch(watcher, selfLink(fd), once)
	return errors.Is(err, unix.EEXIST) && writers <= 0 && r.Err == nil
}

// LargestInline is the size above which a file of a tmpfs should be given to [Set.AddFile].
const LargestInline = 16 << 10

// addLargeFiles adds those in the tmpfs mounts of running processes, as far as paths lead to them.
func (s *Set) addLargeFiles(pids []pidns.HostPID) {
	seen, left := map[string]bool{}, 8*MaxObjects
	for i, pid := range append([]pidns.HostPID{s.tracker.sandbox.Pid()}, pids...) {
		namespace, _ := os.Readlink(hostproc.Path(pid, "ns/mnt")) // One that has gone has no mounts.
		known := seen[namespace]
		if seen[namespace] = true; known || i == 0 {
			continue
		}
		mounts, _ := procfs.GetProcMounts(int(pid))
		root, err := os.OpenFile(hostproc.Path(pid, "root"), unix.O_PATH, 0)
		for _, m := range mounts {
			if err == nil && m.FSType == "tmpfs" && !seen[m.MajorMinorVer+m.Root] {
				seen[m.MajorMinorVer+m.Root] = true
				s.addLargeFilesIn(root, m.MountPoint, unix.RESOLVE_IN_ROOT, &left)
			}
		}
		root.Close()
	}
}

// addLargeFilesIn looks at up to left entries, and counts those off.
func (s *Set) addLargeFilesIn(parent *os.File, name string, resolve uint64, left *int) {
	how := unix.OpenHow{Flags: unix.O_DIRECTORY | unix.O_NOATIME | unix.O_CLOEXEC, Resolve: resolve | unix.RESOLVE_NO_SYMLINKS}
	fd, err := unix.Openat2(int(parent.Fd()), name, &how)
	if err != nil {
		return
	}
	dir := os.NewFile(uintptr(fd), name)
	defer dir.Close()
	if fs := new(unix.Statfs_t); unix.Fstatfs(fd, fs) != nil || fs.Type != unix.TMPFS_MAGIC || *left <= 0 {
		return
	}
	entries, _ := dir.ReadDir(*left) // The pause finds the rest.
	*left -= len(entries)
	for _, e := range entries {
		var st unix.Stat_t
		if e.IsDir() {
			s.addLargeFilesIn(dir, e.Name(), unix.RESOLVE_NO_XDEV, left)
		} else if unix.Fstatat(fd, e.Name(), &st, unix.AT_SYMLINK_NOFOLLOW) != nil || st.Size <= LargestInline {
			continue
		} else if file, err := unix.Openat2(fd, e.Name(), &unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV}); err == nil {
			_ = s.AddFile(file, e.Name())
			unix.Close(file)
		}
	}
}
