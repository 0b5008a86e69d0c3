package mounts

import (
	"cmp"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/shmem"
)

// fill has init make the files of a new tmpfs, whose memory is then the actor's.
func (r *Restorer) fill(fs *FileSystem, root string) error {
	b := fs.build(root)
	if _, err := b.Run(r.init); err != nil {
		return fmt.Errorf("fill a tmpfs: %w", err)
	}
	for i, name := range b.paths {
		r.names[fs.Nodes[i]] = name
	}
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
		fs.reorder(&s, rootOf(i), func(entry int) bool { return fs.Nodes[fs.Entries[entry].Node].is(unix.S_IFSOCK) })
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
