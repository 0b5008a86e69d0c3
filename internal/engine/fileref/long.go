package fileref

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A program can reach any depth by relative paths, as find and rm do, but /proc shows no path of PATH_MAX bytes or more.
// Such a path is read from the kernel's memory, and a restore opens it for the program.

// longPathsRoom bounds the bytes of all such paths in one cut.
const longPathsRoom = 4 << 20

var errLongPath = tracee.Unsupported("a file whose path is longer than 4095 bytes")

// longLink returns the path of the caller's descriptor, if that is for a regular file or a directory that has its name on the volume.
func (t *Table) longLink(fd int) (string, error) {
	var st unix.Stat_t
	if err := Stat(fd, &st); err != nil {
		return "", err
	}
	if kind := st.Mode & unix.S_IFMT; st.Dev != t.sb.Devices().Root || kind != unix.S_IFREG && kind != unix.S_IFDIR || kernel.Load() != nil {
		return "", errLongPath
	}
	var r kernel.Reader
	file, path := r.File(fd), ""
	dentry, mount := r.Field("file", file, "f_path.dentry"), r.Container("mount", "mnt", r.Field("file", file, "f_path.mnt"))
	for below := uint64(0); mount != below && r.Err == nil; {
		path = pathBelow(&r, r.Field("mount", mount, "mnt.mnt_root"), dentry, longPathsRoom-int(t.longPaths.Load())) + path
		below, dentry, mount = mount, r.Field("mount", mount, "mnt_mountpoint"), r.Field("mount", mount, "mnt_parent")
	}
	if t.longPaths.Add(int64(len(path))) >= longPathsRoom {
		return "", fmt.Errorf("%w, among over %d MiB of such paths", errLongPath, longPathsRoom>>20)
	} else if r.Err != nil || !t.leadsTo(path, &st) {
		return "", fmt.Errorf("%w, and that has lost its name", errLongPath)
	}
	return path, nil
}

// HasLongPaths reports whether the table has a file with such a path.
func (t *Table) HasLongPaths() bool { return t.longPaths.Load() > 0 }
