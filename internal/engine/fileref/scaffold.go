package fileref

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A scaffold frees a path for a moment, and then puts the file system back as it was.
// All changes are init's, so they cannot leave the sandbox.
type scaffold struct {
	sb   *sandbox.Sandbox
	init *tracee.Process
	undo []inject.Call
}

// do makes a call now, and has dismantle make the opposite one.
func (sc *scaffold) do(call, opposite inject.Call) error {
	if err := sc.init.Run(call); err != nil {
		return err
	}
	sc.undo = append(sc.undo, opposite)
	return nil
}

func (sc *scaffold) dismantle() error {
	var s script.Script
	for _, call := range slices.Backward(sc.undo) {
		s.Add("put a name back", call.Nr, call.Args...)
	}
	_, err := s.Run(sc.init)
	return err
}

// ensureDir makes dir and its parents directories, which they may no longer be.
func (sc *scaffold) ensureDir(dir string) error {
	if dir == "/" {
		return nil
	}
	if err := sc.ensureDir(path.Dir(dir)); err != nil {
		return err
	}
	if st, err := lstat(sc.sb, dir); err == nil && st.Mode&unix.S_IFMT == unix.S_IFDIR {
		return nil
	}
	if err := sc.vacate(dir); err != nil {
		return err
	}
	return sc.do(inject.NewCall(unix.SYS_MKDIR, dir, 0o755), inject.NewCall(unix.SYS_RMDIR, dir))
}

// keepTimes has dismantle give dir the times that it has now.
func (sc *scaffold) keepTimes(dir string) error {
	st, err := lstat(sc.sb, dir)
	if err == nil {
		sc.undo = append(sc.undo, inject.NewCall(unix.SYS_UTIMENSAT, unix.AT_FDCWD, dir, script.Struct([2]unix.Timespec{st.Atim, st.Mtim}), 0))
	}
	return err
}

// vacate moves aside whatever has the name now. Its directory must exist.
func (sc *scaffold) vacate(name string) error {
	dir := path.Dir(name)
	if err := sc.keepTimes(dir); err != nil {
		return err
	}
	if _, err := lstat(sc.sb, name); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	aside := path.Join(dir, ".stet-"+rand.Text())
	aside = aside[:min(len(aside), unix.PathMax-1)] // The cut read the name with deletedSuffix, which leaves room enough.
	return sc.do(inject.NewCall(unix.SYS_RENAME, name, aside), inject.NewCall(unix.SYS_RENAME, aside, name))
}

// plant puts g at name, in a directory that exists, and returns a handle on it. inode is a handle on g under an earlier name, or -1.
func (sc *scaffold) plant(g Ghost, name string, inode int) (handle int, err error) {
	dir, kind := path.Dir(name), g.Mode&unix.S_IFMT
	if g.Linkable && inode < 0 {
		return sc.tmpfile(dir)
	}
	if g.Linkable {
		return unix.FcntlInt(uintptr(inode), unix.F_DUPFD_CLOEXEC, 0) // a link would use up its one chance
	}
	if err := sc.vacate(name); err != nil {
		return -1, err
	}
	unlink := inject.NewCall(unix.SYS_UNLINK, name)
	switch {
	case kind == unix.S_IFDIR:
		err = sc.do(inject.NewCall(unix.SYS_MKDIR, name, 0o700), inject.NewCall(unix.SYS_RMDIR, name))
	case g.Handle != nil:
		err = sc.linkHandle(*g.Handle, name)
	case inode >= 0:
		err = sc.link(inode, name)
	case kind == unix.S_IFLNK:
		err = sc.do(inject.NewCall(unix.SYS_SYMLINK, string(g.Target), name), unlink)
	default:
		err = sc.do(inject.NewCall(unix.SYS_MKNOD, name, kind|0o600, 0), unlink)
	}
	if err != nil {
		return -1, err
	}
	fd, err := sc.init.Call(unix.SYS_OPEN, name, unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return -1, err
	}
	return takeAndClose(sc.init, int(fd))
}

func (sc *scaffold) tmpfile(dir string) (handle int, err error) {
	file, err := sc.init.Call(unix.SYS_OPEN, dir, unix.O_TMPFILE|unix.O_RDWR, 0o600)
	if err != nil {
		return -1, err
	}
	// A handle that could write would keep the file from being executed or leased.
	fd, err := sc.init.Call(unix.SYS_OPEN, SelfLink(int(file)), unix.O_PATH)
	if err := errors.Join(err, script.Close(sc.init, []int{int(file)})); err != nil {
		return -1, err
	}
	return takeAndClose(sc.init, int(fd))
}

func (sc *scaffold) linkHandle(h Handle, name string) error {
	// A child that inherited these would close them later, which a watcher of the actor's would see.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	// A link must stay within one mount, and the volume has several.
	dir, err := sc.sb.Open(path.Dir(name), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer dir.Close()
	inode, err := h.Open(int(dir.Fd()))
	if err != nil {
		return fmt.Errorf("find its inode: %w", err)
	}
	defer unix.Close(inode)
	return sc.link(inode, name)
}

func (sc *scaffold) link(inode int, name string) error {
	lent, err := sc.init.GiveFDs([]int{inode})
	if err != nil {
		return err
	}
	link := inject.NewCall(unix.SYS_LINKAT, unix.AT_FDCWD, SelfLink(lent[0]), unix.AT_FDCWD, name, unix.AT_SYMLINK_FOLLOW)
	return errors.Join(sc.do(link, inject.NewCall(unix.SYS_UNLINK, name)), script.Close(sc.init, lent))
}
