package mounts

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/host/volume"
)

// The kernel mounts no deleted name, and other packages open files by their paths.
// So a restore lends each deleted file a name, until [Restorer.DeleteNames].

// keepOnVolume gives s a lent source path, and reports true, if its root is a regular file of the volume.
func (t *Table) keepOnVolume(s *sighting) bool {
	if t.device(s.super) != t.sb.Devices().Root || t.typeOf(s.root) != unix.S_IFREG {
		return false
	}
	address := t.entry(s.root).inode
	inode := t.onVolume(address)
	if t.state.Deleted == nil {
		t.state.Deleted = map[string]Inode{}
	}
	s.origin, s.Source = t.ownMounts().root, fmt.Sprint("/.stet-deleted-", inode.Number, "-", inode.Generation)
	if t.state.Deleted[s.Source] = inode; t.Field("inode", address, "i_nlink") == 0 {
		t.unlinked = append(t.unlinked, uint64(inode.Number))
	}
	return true
}

// Unlinked returns the numbers of the volume's inodes that have no name, and that a restore needs for mounts.
func (t *Table) Unlinked() []uint64 {
	if t == nil {
		return nil
	}
	return t.unlinked
}

// inRoot has init run the calls that add makes for each lent name on the volume. The root directory keeps its times.
func (r *Restorer) inRoot(add func(s *script.Script, name string, inode Inode) error) error {
	var st unix.Stat_t
	if err := unix.Fstat(int(r.root.Fd()), &st); err != nil || len(r.Deleted) == 0 {
		return err
	}
	var s script.Script
	for name, inode := range r.Deleted {
		if err := add(&s, name, inode); err != nil {
			return fmt.Errorf("a mounted file that was deleted: %w", err)
		}
	}
	s.Add("set times", unix.SYS_UTIMENSAT, unix.AT_FDCWD, "/", script.Struct([2]unix.Timespec{st.Atim, st.Mtim}), 0)
	_, err := s.Run(r.init)
	return err
}

// lendNames gives the volume's deleted files their source paths, even if it is full.
func (r *Restorer) lendNames() (err error) {
	if len(r.Deleted) == 0 {
		return nil
	}
	room, err := volume.BeginRevival(r.sb.Root())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, room.End()) }()
	return r.inRoot(func(s *script.Script, name string, inode Inode) error {
		fd, err := inode.Open(r.sb, r.init)
		s.Add("link a deleted file", unix.SYS_LINKAT, unix.AT_FDCWD, selfLink(fd), unix.AT_FDCWD, name, unix.AT_SYMLINK_FOLLOW)
		s.Add("close", unix.SYS_CLOSE, fd)
		return err
	})
}

// MakeLinkable moves the content of each file from O_TMPFILE to a new one, since an inode that has had a name can get no other.
// Call it once package shmem has filled the large files, and before any is opened.
func (r *Restorer) MakeLinkable() error {
	for i, fs := range r.FileSystems {
		for _, e := range fs.Entries {
			if !e.Deleted || !slices.Contains(fs.Linkable, e.Path) {
				continue
			}
			name := rootOf(i) + e.Path
			if err := r.withSource(name, func(fd int) error { return r.makeLinkable(name, fs.Nodes[e.Node], fd) }); err != nil {
				return fmt.Errorf("a file without a name in a tmpfs: %w", err)
			}
		}
	}
	return nil
}

func (r *Restorer) makeLinkable(name string, n *Node, handle int) error {
	const atOnce = 1 << 20 // So much is there twice for a moment.
	var st unix.Stat_t
	data, _, err := shmem.Allocation(handle)
	if err := errors.Join(err, unix.Fstat(handle, &st)); err != nil {
		return err
	}
	to, err := r.init.Call(unix.SYS_OPEN, path.Dir(name), unix.O_TMPFILE|unix.O_WRONLY, 0)
	if err != nil {
		return err
	}
	var s script.Script
	held, from := s.Add("open", unix.SYS_OPEN, selfLink(int(to)), unix.O_PATH), s.Add("open", unix.SYS_OPEN, name, unix.O_RDWR)
	s.Add("truncate", unix.SYS_FTRUNCATE, to, st.Size)
	short := false
	for _, run := range data {
		for at := run.Start; at < run.End; at += atOnce {
			size := min(atOnce, run.End-at)
			s.Add("seek", unix.SYS_LSEEK, to, at, unix.SEEK_SET)
			s.Get("copy", func(n uint64) { short = short || n < min(size, uint64(st.Size)-at) }, unix.SYS_SENDFILE, to, from, amd64.Words(at), size)
			s.Add("punch a hole", unix.SYS_FALLOCATE, from, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, size)
		}
	}
	s.Add("chown", unix.SYS_FCHOWN, to, n.UID, n.GID)
	s.Add("chmod", unix.SYS_FCHMOD, to, n.Mode&^unix.S_IFMT)
	s.Add("close", unix.SYS_CLOSE, to)
	s.Add("close", unix.SYS_CLOSE, from)
	results, err := s.Run(r.init)
	if err != nil {
		return err
	} else if short {
		return io.ErrShortWrite
	}
	fd, err := r.init.TakeFD(results[held])
	if err != nil {
		return err
	}
	r.nameless[name] = fd
	return errors.Join(script.Close(r.init, []int{results[held]}), n.Xattrs.Write(r.sb, fd), unix.UtimesNano(selfLink(fd), n.times()))
}

// Nameless returns a descriptor, which stays open until Close, for the file from O_TMPFILE that a source path stands for, or -1.
func (r *Restorer) Nameless(source string) int {
	if fd, ok := r.nameless[source]; ok {
		return fd
	}
	return -1
}

// DeletedNames returns the source paths in each tmpfs that DeleteNames takes away.
func (s *State) DeletedNames() map[string]bool {
	names := map[string]bool{}
	for i, fs := range s.FileSystems {
		for _, e := range fs.Entries {
			if e.Deleted {
				names[rootOf(i)+e.Path] = true
			}
		}
	}
	return names
}

// DeleteNames takes the lent names back. Call it once every file has been opened, and before any is watched.
func (r *Restorer) DeleteNames() error {
	for i, fs := range r.FileSystems {
		if err := r.deleteNamesIn(fs, rootOf(i)); err != nil {
			return fmt.Errorf("delete a name in a tmpfs: %w", err)
		}
	}
	return r.inRoot(func(s *script.Script, name string, _ Inode) error {
		s.Add("unlink", unix.SYS_UNLINK, name)
		return nil
	})
}

func (r *Restorer) deleteNamesIn(fs *FileSystem, root string) error {
	var s script.Script
	changed, renamed := map[string]bool{}, map[string]bool{}
	for _, e := range slices.Backward(fs.Entries) {
		if !e.Deleted {
			continue
		}
		name, remove := root+e.Path, uintptr(unix.SYS_UNLINK)
		if changed[path.Dir(name)] = true; fs.Nodes[e.Node].is(unix.S_IFDIR) {
			remove = unix.SYS_RMDIR
		}
		if own, taken := fs.Names[e.Path]; taken {
			// It is deleted under its own name, unless the holder of that is a mount point, which cannot step aside.
			if _, err := s.Run(r.init); err != nil {
				return err
			}
			own = path.Dir(name) + "/" + own
			if _, err := r.init.Call(unix.SYS_RENAMEAT2, unix.AT_FDCWD, name, unix.AT_FDCWD, own, unix.RENAME_EXCHANGE); err == nil {
				// An empty file of its kind replaces it, which keeps the name's place for the holder.
				empty := root + "/" + rand.Text()
				(&Node{Mode: fs.Nodes[e.Node].Mode}).create(&s, empty)
				s.Add("replace a deleted file", unix.SYS_RENAME, empty, own)
				exchange(&s, name, own)
				changed[root], renamed[own] = true, true
			}
		}
		s.Add("remove", remove, name)
	}
	fs.reorder(&s, root, func(entry int) bool { return renamed[root+fs.Entries[entry].Path] })
	for _, e := range fs.Entries {
		if !e.Deleted && changed[root+e.Path] {
			fs.Nodes[e.Node].setTimes(&s, root+e.Path)
		}
	}
	_, err := s.Run(r.init)
	return err
}
