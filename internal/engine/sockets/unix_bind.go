package sockets

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/volume"
)

// bindUnix gives a socket its name. For a path it returns the new file, by which
// the socket can be reached even if it has been deleted, and otherwise -1.
func (r *Restored) bindUnix(fd int, name []byte, f *File) (file int, err error) {
	if abstract(name) {
		// A socket that we closed lives on for a moment if the worker was forking then.
		err = until(unix.EADDRINUSE, func() error { return putAddress(unix.SYS_BIND, fd, encodeUnix(name)) })
		file = -1
	} else {
		file, err = r.bindPath(fd, string(name), f)
	}
	if err != nil {
		return -1, fmt.Errorf("bind %q: %w", name, err)
	}
	return file, nil
}

// bindPath binds to a name that need no longer lead to f, or anywhere: it may be
// relative to any directory, and the file may have been renamed or deleted. So
// init binds it under a root of its own, and then moves the file into place.
func (r *Restored) bindPath(fd int, name string, f *File) (int, error) {
	dir := "/run" // a mount point, which the actor cannot remove
	if f != nil {
		dir = path.Dir(string(f.Path))
	}
	dirs := []string{dir}
	for _, link := range f.links() {
		dirs = append(dirs, path.Dir(link))
	}
	putBack, err := r.keepTimes(dirs)
	if err != nil {
		return -1, err
	}
	var inner int
	err = lend(r.init(), []int{fd}, func(given []int) (err error) {
		inner, err = r.bindAside(given[0], name, dir, f)
		return err
	})
	for _, link := range f.links() {
		if err != nil {
			break
		}
		if err = r.link(f, link); err != nil {
			err = fmt.Errorf("link %q: %w", link, err)
		}
	}
	err = errors.Join(err, putBack())
	if err != nil {
		return -1, err
	}
	files, err := take(r.init(), inner)
	if err == nil && f != nil {
		err = f.Xattrs.Write(r.sb, files[0])
	}
	if err != nil {
		closeAll(files)
		return -1, err
	}
	return files[0], nil
}

// inTmpfs reports whether f is in one of a sandbox's. Its old names are then replaced and not removed, so that they keep their places.
func (f *File) inTmpfs() bool { return mounts.Private(string(f.Path)) }

// link gives f another of its names.
func (r *Restored) link(f *File, name string) error {
	if !f.inTmpfs() {
		return r.init().Run(inject.NewCall(unix.SYS_LINK, string(f.Path), name))
	}
	root, _ := mounts.Split(name)
	aside := root + "/" + rand.Text()
	return r.init().Run(inject.NewCall(unix.SYS_LINK, string(f.Path), aside), inject.NewCall(unix.SYS_RENAME, aside, name))
}

// links returns the other paths of f, which may be nil.
func (f *File) links() (paths []string) {
	if f != nil {
		for _, link := range f.Links {
			paths = append(paths, string(link))
		}
	}
	return paths
}

// oldFile describes the file that the volume has in f's place, to which no socket is bound any more.
func (r *Restored) oldFile(f *File) (unix.Stat_t, error) {
	if f == nil {
		return unix.Stat_t{}, unix.ENOENT
	}
	return r.lstat(string(f.Path))
}

func (r *Restored) lstat(name string) (st unix.Stat_t, err error) {
	raw := make([]byte, binary.Size(st))
	if _, err := r.init().Call(unix.SYS_LSTAT, name, raw); err != nil {
		return st, fmt.Errorf("stat %q: %w", name, err)
	}
	_, err = binary.Decode(raw, binary.NativeEndian, &st)
	return st, err
}

// A script is a batch of calls, some of which may fail.
type script struct {
	calls    []inject.Call
	optional []bool
}

func (s *script) do(nr uintptr, args ...any) inject.ResultOf {
	s.calls, s.optional = append(s.calls, inject.NewCall(nr, args...)), append(s.optional, false)
	return inject.ResultOf(len(s.calls) - 1)
}

func (s *script) try(nr uintptr, args ...any) { s.optional[s.do(nr, args...)] = true }

// run returns the results of all calls.
func (s *script) run(p *tracee.Process) ([]inject.Result, error) {
	results, err := p.Batch(s.calls)
	if err != nil {
		return nil, err
	}
	for i, result := range results {
		if result.Err != nil && !s.optional[i] {
			return nil, fmt.Errorf("system call %d: %w", s.calls[i].Nr, result.Err)
		}
	}
	return results, nil
}

// bindAside binds init's descriptor fd under a root of its own, and returns one for the file.
func (r *Restored) bindAside(fd int, name, dir string, f *File) (int, error) {
	old, errOld := r.oldFile(f)
	var parents []string
	for i := 1; i < len(name); i++ {
		if name[i] == '/' {
			parents = append(parents, name[:i])
		}
	}
	s, scratch, address := &script{}, ".stet-"+rand.Text(), encodeUnix([]byte(name))
	s.do(unix.SYS_OPEN, "/", unix.O_PATH)
	s.do(unix.SYS_OPEN, ".", unix.O_PATH)
	s.do(unix.SYS_FCHDIR, s.do(unix.SYS_OPEN, dir, unix.O_PATH))
	for _, link := range f.links() {
		if !f.inTmpfs() {
			s.try(unix.SYS_UNLINK, link)
		}
	}
	s.do(unix.SYS_MKDIR, scratch, 0o700)
	s.do(unix.SYS_CHROOT, scratch)
	s.do(unix.SYS_CHDIR, "/")
	for _, p := range parents {
		s.try(unix.SYS_MKDIR, p, 0o700)
	}
	opened, err := s.run(r.init())
	if err != nil {
		return 0, err
	}
	root, cwd, home := int(opened[0].Value), int(opened[1].Value), int(opened[2].Value)
	bind := func() (unix.Stat_t, error) {
		var s script
		if f != nil && !f.inTmpfs() { // This frees its number, just before that is needed.
			s.try(unix.SYS_UNLINKAT, home, path.Base(string(f.Path)), 0)
		}
		s.do(unix.SYS_BIND, fd, address, len(address))
		if _, err := s.run(r.init()); err != nil {
			return unix.Stat_t{}, err
		}
		return r.lstat(name)
	}
	if errOld == nil {
		err = volume.KeepNumber(&old, bind)
	}
	if errOld != nil || errors.Is(err, unix.ENOSPC) { // Something still holds the old inode.
		_, err = bind()
	}
	if err != nil {
		return 0, err
	}
	s = &script{}
	file := s.do(unix.SYS_OPEN, name, unix.O_PATH)
	if f != nil {
		s.do(unix.SYS_CHOWN, name, f.UID, f.GID)
		s.do(unix.SYS_CHMOD, name, f.Mode)
		if t := f.Times; len(t) == 2 {
			s.do(unix.SYS_UTIMENSAT, unix.AT_FDCWD, name, amd64.Words(uint64(t[0].Sec), uint64(t[0].Nsec), uint64(t[1].Sec), uint64(t[1].Nsec)), 0)
		}
		s.do(unix.SYS_RENAMEAT, unix.AT_FDCWD, name, home, path.Base(string(f.Path)))
	} else {
		s.do(unix.SYS_CHMOD, name, 0o777) // A confined process may have to connect to it.
		s.do(unix.SYS_UNLINK, name)
	}
	for _, p := range slices.Backward(parents) {
		s.try(unix.SYS_RMDIR, p)
	}
	s.do(unix.SYS_FCHDIR, root)
	s.do(unix.SYS_CHROOT, ".")
	s.do(unix.SYS_FCHDIR, cwd)
	s.do(unix.SYS_UNLINKAT, home, scratch, unix.AT_REMOVEDIR)
	for _, fd := range []int{root, cwd, home} {
		s.do(unix.SYS_CLOSE, fd)
	}
	results, err := s.run(r.init())
	if err != nil {
		return 0, err
	}
	return int(results[file].Value), nil
}

// keepTimes returns a function that gives directories their present times again.
func (r *Restored) keepTimes(dirs []string) (func() error, error) {
	const statSize, timesAt = 144, 72 // in struct stat, the access time and then the modification time
	var calls []inject.Call
	for _, dir := range dirs {
		st := make([]byte, statSize)
		if _, err := r.init().Call(unix.SYS_STAT, dir, st); err != nil {
			return nil, fmt.Errorf("stat directory: %w", err)
		}
		calls = append(calls, inject.NewCall(unix.SYS_UTIMENSAT, unix.AT_FDCWD, dir, st[timesAt:], 0))
	}
	return func() error { return r.init().Run(calls...) }, nil
}
