package sandbox

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// A program that mounts a tmpfs gets a bind of a new directory of the volume, whose files keep their numbers and
// times through a restore and cost a pause nothing. See journal/tmpfs-on-the-volume.md.

// TmpfsDirs holds those directories. The cover of its parent keeps every program out of it, but [Sandbox.Open] finds what is there.
const TmpfsDirs = privateDir + "/tmpfs"

// InTmpfsDirs reports whether a path is TmpfsDirs or lies below it.
func InTmpfsDirs(path string) bool { return strings.HasPrefix(path+"/", TmpfsDirs+"/") }

// openUncovered opens a path of the volume through the worker's own mount, which shows the ids as stored.
func (s *Sandbox) openUncovered(path string, flags int) (*os.File, error) {
	root, err := os.OpenFile(s.Root(), unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	return openAt(root, "."+path, flags, unix.RESOLVE_BENEATH|unix.RESOLVE_NO_SYMLINKS)
}

// HasRoomForTmpfs reports whether the volume could take the files that a sandbox makes as it starts.
func (s *Sandbox) HasRoomForTmpfs() bool {
	const leastBytes, leastFiles = 16 << 20, 1024
	var fs unix.Statfs_t
	return unix.Statfs(s.Root(), &fs) == nil && fs.Bavail*uint64(fs.Bsize) >= leastBytes && fs.Ffree >= leastFiles
}

// NewTmpfsDir makes a directory with that mode and those ids of the actor's. It returns a detached mount of the
// directory, which has the given attributes and no locked ones.
func (s *Sandbox) NewTmpfsDir(mode uint32, uid, gid int, attributes uint64) (mount int, _ error) {
	private, err := s.openUncovered(privateDir, unix.O_PATH)
	if err != nil {
		return -1, err
	}
	defer private.Close()
	_ = unix.Mkdirat(int(private.Fd()), TmpfsDirs[len(privateDir)+1:], 0o755) // It exists, or the next call fails.
	dirs, err := s.openUncovered(TmpfsDirs, unix.O_PATH)
	if err != nil {
		return -1, err
	}
	defer dirs.Close()
	at, name := int(dirs.Fd()), rand.Text()
	if err := errors.Join(unix.Mkdirat(at, name, 0), unix.Fchownat(at, name, uid, gid, 0), unix.Fchmodat(at, name, mode, 0)); err != nil {
		return -1, err
	}
	return s.mountWithIDs(dirs, name, attributes)
}

// MountTmpfsDirs returns a detached mount of TmpfsDirs, for a restore.
func (s *Sandbox) MountTmpfsDirs() (mount int, _ error) {
	dirs, err := s.openUncovered(TmpfsDirs, unix.O_PATH)
	if err != nil {
		return -1, err
	}
	defer dirs.Close()
	return s.mountWithIDs(dirs, ".", unix.MOUNT_ATTR_NOATIME)
}

func (s *Sandbox) mountWithIDs(dir *os.File, name string, attributes uint64) (mount int, _ error) {
	users, err := s.Namespace("user")
	if err != nil {
		return -1, err
	}
	defer users.Close()
	return cloneMount(linkTo(dir)+"/"+name, unix.MountAttr{
		Attr_set:    attributes | unix.MOUNT_ATTR_IDMAP,
		Attr_clr:    unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV | unix.MOUNT_ATTR__ATIME,
		Propagation: unix.MS_PRIVATE, // The worker's mount is shared on most hosts.
		Userns_fd:   uint64(users.Fd()),
	})
}

// ListTmpfsDirs returns the names in TmpfsDirs.
func (s *Sandbox) ListTmpfsDirs() ([]string, error) {
	dirs, err := s.openUncovered(TmpfsDirs, unix.O_DIRECTORY)
	if errors.Is(err, unix.ENOENT) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer dirs.Close()
	return dirs.Readdirnames(-1)
}

// ShrinkTmpfsDir removes a few hundred of the files under a name in TmpfsDirs, and reports whether that was all.
// A very deep part of the tree becomes another name there.
func (s *Sandbox) ShrinkTmpfsDir(name string) (gone bool, _ error) {
	dirs, err := s.openUncovered(TmpfsDirs, unix.O_PATH)
	if err != nil {
		return false, err
	}
	defer dirs.Close()
	r := remover{top: int(dirs.Fd()), left: 256}
	return r.remove(dirs, name, 0)
}

// A remover may remove so many more names below the directory top.
type remover struct{ top, left int }

func (r *remover) remove(parent *os.File, name string, depth int) (gone bool, _ error) {
	const deepest = 32 // Each level takes a descriptor.
	err := unix.Unlinkat(int(parent.Fd()), name, 0)
	if errors.Is(err, unix.EISDIR) && depth == deepest {
		err = unix.Renameat(int(parent.Fd()), name, r.top, rand.Text())
	} else if errors.Is(err, unix.EISDIR) {
		if empty, err := r.empty(parent, name, depth); !empty {
			return false, err
		}
		err = unix.Unlinkat(int(parent.Fd()), name, unix.AT_REMOVEDIR)
	}
	r.left--
	return err == nil, err
}

func (r *remover) empty(parent *os.File, name string, depth int) (empty bool, _ error) {
	dir, err := openAt(parent, name, unix.O_DIRECTORY, unix.RESOLVE_NO_SYMLINKS)
	if err != nil {
		return false, err
	}
	defer dir.Close()
	for r.left > 0 {
		names, err := dir.Readdirnames(1)
		if errors.Is(err, io.EOF) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		if gone, err := r.remove(dir, names[0], depth+1); !gone {
			return false, err
		}
	}
	return false, nil
}
