package mounts

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/shmem"
)

// mostSkipped bounds the inode numbers that a restore uses up in one tmpfs, which takes about 3 µs each.
const mostSkipped = 1 << 18

// fill has init make the files of a new tmpfs, whose memory is then the actor's. A tmpfs numbers its
// inodes and lists its names in the order in which they came, so the first are made in one order and renamed in another.
func (r *Restorer) fill(fs *FileSystem, root string) error {
	var s script.Script
	prefix := root + "/" + rand.Text()
	names := map[*Node]string{fs.Nodes[0]: root}
	next, skipped := uint64(2), uint64(0)
	for i, n := range slices.SortedStableFunc(slices.Values(fs.Nodes[1:]), func(a, b *Node) int { return cmp.Compare(a.Number, b.Number) }) {
		for ; next < n.Number && skipped+n.Number-next <= mostSkipped; next, skipped = next+1, skipped+1 {
			s.Add("use up a number", unix.SYS_MKNOD, prefix, unix.S_IFREG, 0)
			s.Add("use up a number", unix.SYS_UNLINK, prefix)
		}
		names[n], next = prefix+strconv.Itoa(i), next+1
		n.create(&s, names[n])
	}
	placed := map[*Node]bool{}
	for _, e := range fs.Entries[1:] {
		if n := fs.Nodes[e.Node]; placed[n] {
			s.Add("link", unix.SYS_LINK, names[n], root+e.Path)
		} else {
			s.Add("rename", unix.SYS_RENAME, names[n], root+e.Path)
			names[n], placed[n] = root+e.Path, true
		}
	}
	if _, err := s.Run(r.init); err != nil {
		return fmt.Errorf("fill a tmpfs: %w", err)
	}
	maps.Copy(r.names, names)
	return nil
}

// Archived returns the files that package shmem has to extract.
func (r *Restorer) Archived() (files []shmem.RestoredFile, _ error) {
	for n, name := range r.names {
		if n.Size == 0 {
			continue
		}
		var st unix.Stat_t
		if err := r.withSource(name, func(fd int) error { return unix.Fstat(fd, &st) }); err != nil {
			return nil, err
		}
		files = append(files, shmem.RestoredFile{ID: shmem.FileID{Device: st.Dev, Inode: st.Ino}, Path: name, Offset: n.Offset, Size: n.Size})
	}
	return files, nil
}

// SetRights gives the files in each tmpfs their owners, modes and attributes. It follows the extraction, as a write clears some.
func (r *Restorer) SetRights() error {
	var s script.Script
	for n, name := range r.names {
		if s.Add("chown", unix.SYS_LCHOWN, name, n.UID, n.GID); !n.is(unix.S_IFLNK) {
			s.Add("chmod", unix.SYS_CHMOD, name, n.Mode&^unix.S_IFMT)
		}
	}
	if _, err := s.Run(r.init); err != nil {
		return fmt.Errorf("fill a tmpfs: %w", err)
	}
	for n, name := range r.names {
		if len(n.Xattrs) > 0 {
			if err := r.withSource(name, func(fd int) error { return n.Xattrs.Write(r.sb, fd) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *Node) create(s *script.Script, name string) {
	switch {
	case n.is(unix.S_IFDIR):
		s.Add("mkdir", unix.SYS_MKDIR, name, 0o700)
	case n.is(unix.S_IFLNK):
		s.Add("symlink", unix.SYS_SYMLINK, cmp.Or(string(n.Target), "."), name) // One that nothing can reach was not read.
	case n.Size > 0:
		s.Add("mknod", unix.SYS_MKNOD, name, n.Mode, 0)
		s.Add("truncate", unix.SYS_TRUNCATE, name, n.Size)
	default:
		s.Add("mknod", unix.SYS_MKNOD, name, n.Mode, 0)
	}
}

func (n *Node) times() []unix.Timespec {
	return []unix.Timespec{{Sec: n.Atime[0], Nsec: n.Atime[1]}, {Sec: n.Mtime[0], Nsec: n.Mtime[1]}}
}

func (n *Node) setTimes(s *script.Script, name string) {
	s.Add("set times", unix.SYS_UTIMENSAT, unix.AT_FDCWD, name, script.Struct(n.times()), unix.AT_SYMLINK_NOFOLLOW)
}

// SetTimes gives the files in each tmpfs theirs. Call it once package shmem has filled the large ones.
func (r *Restorer) SetTimes() error {
	var s script.Script
	for i, fs := range r.FileSystems {
		for _, e := range fs.Entries {
			fs.Nodes[e.Node].setTimes(&s, rootOf(i)+e.Path)
		}
	}
	_, err := s.Run(r.init)
	return err
}

// Reserve has init set aside again what fallocate had in each tmpfs. Call it once memory is restored, which may punch holes there.
func (r *Restorer) Reserve() error {
	for i, fs := range r.FileSystems {
		for name, pages := range fs.Reserved {
			reserve := func(fd int) error { return shmem.ReserveFile(r.init, fd, pages) }
			var err error
			if fd := r.Nameless(rootOf(i) + name); fd >= 0 {
				err = reserve(fd)
			} else {
				err = r.withSource(rootOf(i)+name, reserve)
			}
			if err != nil {
				return fmt.Errorf("reserve room for %q in a tmpfs: %w", name, err)
			}
		}
	}
	return nil
}

// Reorder gives each directory of a tmpfs its order again once its sockets have been bound, which puts them first. No mount may exist yet.
func (r *Restorer) Reorder() error {
	var s script.Script
	for i, fs := range r.FileSystems {
		disturbed, aside := map[string]bool{}, "/"+rand.Text()
		for _, e := range fs.Entries {
			name := rootOf(i) + e.Path
			if dir := path.Dir(name); disturbed[dir] {
				s.Add("rename", unix.SYS_RENAME, name, rootOf(i)+aside)
				s.Add("rename", unix.SYS_RENAME, rootOf(i)+aside, name)
			} else if fs.Nodes[e.Node].is(unix.S_IFSOCK) {
				disturbed[dir] = true
			}
		}
	}
	_, err := s.Run(r.init)
	return err
}

// complete adds the call that sets the limits, which would have stood in the restore's way.
func (fs *FileSystem) complete(s *script.Script, root string) {
	flags := unix.MS_REMOUNT
	if fs.ReadOnly {
		flags |= unix.MS_RDONLY
	}
	if fs.ReadOnly || fs.Type == "tmpfs" {
		s.Add("set the options of a "+fs.Type, unix.SYS_MOUNT, nil, root, nil, flags, fs.Options)
	}
}
