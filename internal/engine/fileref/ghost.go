package fileref

import (
	"fmt"
	"io"
	"os"
	"path"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/xattr"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// addGhost saves the inode behind fd, whose name was deleted, and returns its
// number among the ghosts. ino is its number on the volume, if it is there.
func (t *Table) addGhost(id ID, fd int, st *unix.Stat_t, name string, place sandbox.Place, ino uint64) (int, error) {
	t.ghostMu.Lock()
	defer t.ghostMu.Unlock()
	if place != sandbox.Elsewhere {
		for _, parent := range removedParents(fd) {
			t.above[id] = append(t.above[id], inode{st.Dev, parent})
		}
		dir := name
		for i, parent := range t.above[id] {
			dir = path.Dir(dir)
			t.removed[parent] = removedDir{dir, t.above[id][i+1:]}
			if place == sandbox.OnVolume {
				t.orphans = append(t.orphans, parent.ino)
			}
		}
	}
	if n := t.byInode[inodeOf(st)].n; n != 0 {
		return n, nil
	}
	ids := t.sb.IDMap()
	g := Ghost{Mode: st.Mode, UID: ids.Inner(st.Uid), GID: ids.Inner(st.Gid), Atime: st.Atim, Mtime: st.Mtim, Size: st.Size}
	if g.UID > sandbox.MaxID || g.GID > sandbox.MaxID {
		g.UID, g.GID = 0, 0 // an owner from the host has no id inside
	}
	if st.Nlink == 0 {
		g.Revive = ino
	}
	kind := st.Mode & unix.S_IFMT
	g.Linkable = kind == unix.S_IFREG && g.Revive != 0 && path.Base(name) == "#"+strconv.FormatUint(ino, 10) && mayBeLinked(fd)
	var err error
	switch {
	case kind == unix.S_IFDIR, g.Linkable:
		g.Xattrs, err = xattr.Read(t.sb, fd)
		g.Xattrs = g.Xattrs.Exactly()
	case place == sandbox.OnVolume:
		g.Handle, err = handleOf(fd)
	case place == sandbox.OnOverlay && st.Nlink > 0 && ino != 0:
		g.Linked = ino
	case place == sandbox.OnOverlay && st.Nlink > 0:
		err = tracee.Unsupported("a deleted name of a changed host file that has one in another directory")
	case place == sandbox.OnOverlay && kind == unix.S_IFREG && ino == 0:
		g.Content, err = t.readContent(fd, st.Size)
	case place == sandbox.OnOverlay && kind == unix.S_IFREG:
	case kind == unix.S_IFLNK:
		var buf [unix.PathMax]byte
		var n int
		if n, err = unix.Readlinkat(fd, "", buf[:]); err == nil {
			g.Target = Path(buf[:n])
		}
	case kind != unix.S_IFIFO && kind != unix.S_IFSOCK:
		err = tracee.Unsupported("a deleted file that the volume does not hold")
	}
	if err != nil {
		return 0, err
	}
	t.ghosts = append(t.ghosts, g)
	t.byInode[inodeOf(st)] = ghostRef{len(t.ghosts), id}
	return len(t.ghosts), nil
}

// AddOrphan has a restore free the deleted inode behind fd, which something holds that is not saved as a file.
func (t *Table) AddOrphan(fd int) error {
	link, err := t.Readlink(fd)
	if err != nil {
		return err
	}
	place, ino, err := t.locate(fd, nil, link, false)
	if err != nil || place != sandbox.OnVolume {
		return err
	}
	t.ghostMu.Lock()
	defer t.ghostMu.Unlock()
	t.orphans = append(append(t.orphans, ino), removedParents(fd)...)
	return nil
}

func mayBeLinked(fd int) bool {
	var r kernel.Reader
	return r.MayBeLinked(r.Field("file", r.File(fd), "f_inode"))
}

// removedParents returns the inode numbers of the removed directories above fd, if the host shows them.
func removedParents(fd int) (inodes []uint64) {
	var r kernel.Reader
	dentry := r.Field("file", r.File(fd), "f_path.dentry")
	for r.Err == nil && len(inodes) < unix.PathMax {
		child := dentry
		dentry = r.Field("dentry", child, "d_parent")
		inode := r.Field("dentry", dentry, "d_inode")
		ino := r.Field("inode", inode, "i_ino")
		if r.Field("inode", inode, "i_nlink") != 0 || dentry == child || r.Err != nil {
			break
		}
		inodes = append(inodes, ino)
	}
	return inodes
}

func handleOf(fd int) (*Handle, error) {
	h, _, err := unix.NameToHandleAt(fd, "", unix.AT_EMPTY_PATH)
	if err != nil {
		return nil, fmt.Errorf("name_to_handle_at: %w", err)
	}
	return &Handle{Type: h.Type(), Bytes: h.Bytes()}, nil
}

// readContent copies a file that cannot be revived, because the host does not show its number on the volume.
func (t *Table) readContent(handle int, size int64) ([]byte, error) {
	const largest = 16 << 20 // which a pause can afford
	if t.copied += size; t.copied > largest {
		return nil, tracee.Unsupported("over %d MiB of host files that were changed and then deleted, on a kernel without BTF", largest>>20)
	}
	f, err := reopen(handle, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	content := make([]byte, size)
	_, err = io.ReadFull(f, content)
	return content, err
}

func lstat(sb *sandbox.Sandbox, name string) (st unix.Stat_t, err error) {
	f, err := sb.Open(name, unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return st, err
	}
	defer f.Close()
	err = unix.Fstat(int(f.Fd()), &st)
	return st, err
}
