package sandbox

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Extract unpacks a tar archive into dir, an absolute path inside the sandbox, which
// it creates if need be. Entries keep their modes and times, and belong to the
// actor's root. One that leads out of dir or into another mount is an error.
func (s *Sandbox) Extract(ctx context.Context, archive io.Reader, dir string) error {
	return s.ExtractAs(ctx, archive, dir, 0, 0)
}

// ExtractAs is Extract, with another of the actor's users and groups as the owner of what is new.
func (s *Sandbox) ExtractAs(ctx context.Context, archive io.Reader, dir string, uid, gid int) error {
	root, err := s.openInProc("root", unix.O_PATH)
	if err != nil {
		return err
	}
	defer root.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const owner = 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_FOWNER | 1<<unix.CAP_FSETID
	return withFileCreds(int(s.IDMap().Outer(uint32(uid))), int(s.IDMap().Outer(uint32(gid))), owner, func() error {
		top, err := makeDirs(root, filepath.Join(".", dir), unix.RESOLVE_IN_ROOT)
		if err != nil {
			return err
		}
		defer top.Close()
		if place, _, err := s.Locate(int(top.Fd())); err != nil || place == Elsewhere {
			return errors.Join(fmt.Errorf("cannot copy into %s: it is not saved", dir), err)
		}
		return extract(ctx, tar.NewReader(bufio.NewReaderSize(archive, 1<<20)), top)
	})
}

const beneath = unix.RESOLVE_BENEATH | unix.RESOLVE_NO_XDEV

func extract(ctx context.Context, r *tar.Reader, top *os.File) error {
	var dirs []*tar.Header
	for buf := make([]byte, 256<<10); ; {
		h, err := r.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("read archive: %w", err)
		}
		if !filepath.IsLocal(h.Name) {
			return fmt.Errorf("archive entry %q leads out of its directory", h.Name)
		}
		h.Name = filepath.Clean(h.Name)
		switch h.Typeflag {
		case tar.TypeXGlobalHeader:
		case tar.TypeDir:
			dirs = append(dirs, h)
		default:
			if err := extractEntry(h, r, top, buf); errors.Is(err, unix.ENOSPC) {
				return fmt.Errorf("extract %q: %w: give the actor a larger disk", h.Name, err)
			} else if err != nil {
				return fmt.Errorf("extract %q: %w", h.Name, err)
			}
		}
	}
	// Directories come last, and parents after children, or their times would not hold.
	for _, h := range slices.Backward(dirs) {
		dir, err := makeDirs(top, h.Name, beneath)
		if err == nil {
			err = errors.Join(unix.Fchmod(int(dir.Fd()), uint32(h.Mode&0o7777)), setTime(dir, ".", h), dir.Close())
		}
		if err != nil {
			return fmt.Errorf("extract %q: %w", h.Name, err)
		}
	}
	return nil
}

// extractEntry replaces whatever has the entry's name, and never writes through it.
func extractEntry(h *tar.Header, content io.Reader, top *os.File, buf []byte) error {
	parent, err := makeDirs(top, filepath.Dir(h.Name), beneath)
	if err != nil {
		return err
	}
	defer parent.Close()
	dir, name := int(parent.Fd()), filepath.Base(h.Name)
	if err := unix.Unlinkat(dir, name, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	mode := uint32(h.Mode & 0o7777)
	switch h.Typeflag {
	case tar.TypeReg, tar.TypeGNUSparse:
		err = writeFile(dir, name, mode, content, buf)
	case tar.TypeSymlink:
		err = unix.Symlinkat(h.Linkname, dir, name)
	case tar.TypeFifo:
		if err = unix.Mkfifoat(dir, name, mode); err == nil {
			err = unix.Fchmodat(dir, name, mode, unix.AT_SYMLINK_NOFOLLOW)
		}
	case tar.TypeLink:
		var from *os.File
		if from, err = openAt(top, filepath.Dir(h.Linkname), unix.O_PATH, beneath); err == nil {
			err = errors.Join(unix.Linkat(int(from.Fd()), filepath.Base(h.Linkname), dir, name, 0), from.Close())
		}
	default:
		err = fmt.Errorf("entries of type %q cannot be copied", h.Typeflag)
	}
	if err != nil {
		return err
	}
	return setTime(parent, name, h)
}

// writeFile creates a file, and returns once a program in it can be executed.
//
// A process that another goroutine is starting holds a copy of the descriptor until
// its own exec, and meanwhile the file is "busy". A lock lasts as long as the last copy.
func writeFile(dir int, name string, mode uint32, content io.Reader, buf []byte) error {
	fd, err := unix.Openat(dir, name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	f := os.NewFile(uintptr(fd), name)
	_, err = io.CopyBuffer(struct{ io.Writer }{f}, content, buf)
	if err != nil || mode&0o111 == 0 {
		return errors.Join(err, unix.Fchmod(fd, mode), f.Close())
	}
	again, err := os.Open(fmt.Sprint("/proc/self/fd/", fd))
	if err != nil {
		return errors.Join(err, f.Close())
	}
	defer again.Close()
	if err := errors.Join(unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB), unix.Fchmod(fd, mode), f.Close()); err != nil {
		return err
	}
	// The wait is bounded, since a running actor could take the lock itself.
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if unix.Flock(int(again.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil {
			return unix.Flock(int(again.Fd()), unix.LOCK_UN)
		}
	}
	return nil
}

func setTime(dir *os.File, name string, h *tar.Header) error {
	t, err := unix.TimeToTimespec(h.ModTime)
	if err != nil {
		return err
	}
	return unix.UtimesNanoAt(int(dir.Fd()), name, []unix.Timespec{t, t}, unix.AT_SYMLINK_NOFOLLOW)
}

// makeDirs opens the directory at the clean, relative path, creating what is missing.
func makeDirs(top *os.File, path string, resolve uint64) (*os.File, error) {
	dir, err := openAt(top, path, unix.O_DIRECTORY, resolve)
	if !errors.Is(err, fs.ErrNotExist) || path == "." {
		return dir, err
	}
	parent, err := makeDirs(top, filepath.Dir(path), resolve)
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	if err := unix.Mkdirat(int(parent.Fd()), filepath.Base(path), 0o755); err != nil {
		return nil, &fs.PathError{Op: "mkdir", Path: path, Err: err}
	}
	if dir, err = openAt(top, path, unix.O_DIRECTORY, resolve); err != nil {
		return nil, err
	}
	if err := unix.Fchmod(int(dir.Fd()), 0o755); err != nil { // whatever the caller's umask
		return nil, errors.Join(err, dir.Close())
	}
	return dir, nil
}
