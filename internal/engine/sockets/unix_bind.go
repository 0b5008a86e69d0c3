package sockets

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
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
	putBack, err := r.keepTimes(dir)
	if err != nil {
		return -1, err
	}
	var inner int
	err = lend(r.init(), []int{fd}, func(given []int) error {
		s := bindScript(given[0], name, dir, f)
		results, err := r.init().Batch(s.calls)
		if err != nil {
			return err
		}
		for i, result := range results {
			if result.Err != nil && !s.optional[i] {
				return fmt.Errorf("system call %d: %w", s.calls[i].Nr, result.Err)
			}
		}
		inner = int(results[s.result].Value)
		return nil
	})
	if err = errors.Join(err, putBack()); err == nil && f != nil {
		err = r.relink(f)
	}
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

// relink puts the new file in the place of the old one at each of its other paths.
func (r *Restored) relink(f *File) error {
	for _, link := range f.Links {
		dir := path.Dir(string(link))
		putBack, err := r.keepTimes(dir)
		if err != nil {
			return err
		}
		err = r.init().Run(tracee.NewCall(unix.SYS_UNLINK, string(link)), tracee.NewCall(unix.SYS_LINK, string(f.Path), string(link)))
		if err := errors.Join(err, putBack()); err != nil {
			return fmt.Errorf("link %q: %w", link, err)
		}
	}
	return nil
}

// A script is a batch of calls, some of which may fail.
type script struct {
	calls    []tracee.Call
	optional []bool
	result   tracee.ResultOf
}

func (s *script) do(nr uintptr, args ...any) tracee.ResultOf {
	s.calls, s.optional = append(s.calls, tracee.NewCall(nr, args...)), append(s.optional, false)
	return tracee.ResultOf(len(s.calls) - 1)
}

func (s *script) try(nr uintptr, args ...any) { s.optional[s.do(nr, args...)] = true }

func bindScript(fd int, name, dir string, f *File) *script {
	var parents []string
	for i := 1; i < len(name); i++ {
		if name[i] == '/' {
			parents = append(parents, name[:i])
		}
	}
	s, scratch, address := &script{}, ".stet-"+rand.Text(), encodeUnix([]byte(name))
	root, cwd := s.do(unix.SYS_OPEN, "/", unix.O_PATH), s.do(unix.SYS_OPEN, ".", unix.O_PATH)
	home := s.do(unix.SYS_OPEN, dir, unix.O_PATH)
	s.do(unix.SYS_FCHDIR, home)
	s.do(unix.SYS_MKDIR, scratch, 0o700)
	s.do(unix.SYS_CHROOT, scratch)
	s.do(unix.SYS_CHDIR, "/")
	for _, p := range parents {
		s.try(unix.SYS_MKDIR, p, 0o700)
	}
	s.do(unix.SYS_BIND, fd, address, len(address))
	s.result = s.do(unix.SYS_OPEN, name, unix.O_PATH)
	if f != nil {
		s.do(unix.SYS_CHOWN, name, f.UID, f.GID)
		s.do(unix.SYS_CHMOD, name, f.Mode)
		if t := f.Times; len(t) == 2 {
			s.do(unix.SYS_UTIMENSAT, unix.AT_FDCWD, name, tracee.Words(uint64(t[0].Sec), uint64(t[0].Nsec), uint64(t[1].Sec), uint64(t[1].Nsec)), 0)
		}
		s.do(unix.SYS_RENAMEAT, unix.AT_FDCWD, name, home, path.Base(string(f.Path)))
	} else {
		s.do(unix.SYS_UNLINK, name)
	}
	for _, p := range slices.Backward(parents) {
		s.try(unix.SYS_RMDIR, p)
	}
	s.do(unix.SYS_FCHDIR, root)
	s.do(unix.SYS_CHROOT, ".")
	s.do(unix.SYS_FCHDIR, cwd)
	s.do(unix.SYS_UNLINKAT, home, scratch, unix.AT_REMOVEDIR)
	for _, fd := range []tracee.ResultOf{root, cwd, home} {
		s.do(unix.SYS_CLOSE, fd)
	}
	return s
}

// keepTimes returns a function that gives a directory its present times again.
func (r *Restored) keepTimes(dir string) (func() error, error) {
	const statSize, timesAt = 144, 72 // in struct stat, the access time and then the modification time
	st := make([]byte, statSize)
	if _, err := r.init().Call(unix.SYS_STAT, dir, st); err != nil {
		return nil, fmt.Errorf("stat directory: %w", err)
	}
	return func() error {
		_, err := r.init().Call(unix.SYS_UTIMENSAT, unix.AT_FDCWD, dir, st[timesAt:], 0)
		return err
	}, nil
}
