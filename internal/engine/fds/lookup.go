package fds

import (
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/parallel"
)

// lookUpAhead keeps the opening of many handles from taking quadratic time. To open a directory that it has
// not seen, the kernel searches the parent for its name, and so on upwards. So a parent that this has
// happened to a few times is read once, and all its directories are looked up by name.
// Failures are left for whoever opens the handles.
func lookUpAhead(root int, handles []fileref.Handle) {
	const searches = 8
	var top unix.Stat_t
	if len(handles) <= searches || unix.Fstatat(root, "", &top, unix.AT_EMPTY_PATH) != nil {
		return
	}
	children := map[uint64]int{}
	for _, h := range handles {
		fd, err := h.Open(root)
		for first := true; err == nil; first = false {
			var st unix.Stat_t
			_ = unix.Fstat(fd, &st)
			n, seen := children[st.Ino]
			if !first {
				n++
			}
			if children[st.Ino] = n; n == searches && !first {
				lookUpDirectories(fd)
			}
			child := fd
			if err = unix.EEXIST; !seen && st.Ino != top.Ino {
				fd, err = unix.Openat(child, "..", unix.O_PATH|unix.O_CLOEXEC, 0) // A file has none, and needs none.
			}
			unix.Close(child)
		}
	}
}

// listSearched returns the entries of a directory that the kernel has searched, and so has mostly read already.
func listSearched(dir int) []entry {
	defer HoldForks()() // A child that inherited it would close it once it is watched.
	fd, err := unix.Openat(dir, ".", unix.O_RDONLY|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	entries, _ := readEntries(fd)
	return entries
}

func lookUpDirectories(parent int) {
	_ = parallel.Each(listSearched(parent), 256, func(e entry) error {
		if e.isDir {
			_ = unix.Fstatat(parent, e.name, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW)
		}
		return nil
	})
}
