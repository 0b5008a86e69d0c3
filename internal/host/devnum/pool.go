package devnum

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// A pool is a mount namespace whose root has a plug mounted on a directory named after each number.
type pool struct{ namespace *os.File }

func newPool() (*pool, error) {
	p := new(pool)
	return p, OnOwnThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return err
		}
		if p.namespace, err = os.Open("/proc/thread-self/ns/mnt"); err != nil {
			return err
		}
		// The namespace must not keep the host's mounts, volumes among them, in use.
		for _, step := range []func() error{
			func() error { return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") },
			func() error { return unix.Mount("stet", dir, "tmpfs", 0, "mode=700") },
			func() error { return unix.Chdir(dir) },
			func() error { return unix.PivotRoot(".", ".") },
			func() error { return unix.Unmount(".", unix.MNT_DETACH) },
		} {
			if err := step(); err != nil {
				p.close()
				return err
			}
		}
		return nil
	})
}

func (p *pool) close() { p.namespace.Close() }

// inode tells one pool from another.
func (p *pool) inode() uint64 {
	var st unix.Stat_t
	_ = unix.Fstat(int(p.namespace.Fd()), &st) // It cannot fail on an open namespace.
	return st.Ino
}

// inside runs f with the pool as its root.
func (p *pool) inside(f func() error) error {
	return OnOwnThread(func() error {
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			return err
		}
		if err := unix.Setns(int(p.namespace.Fd()), unix.CLONE_NEWNS); err != nil {
			return err
		}
		return f()
	})
}

// OnOwnThread runs f on a thread that then ends, which the main thread cannot.
func OnOwnThread(f func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() {
			defer runtime.UnlockOSThread()
			result <- OnOwnThread(f)
			return
		}
		result <- f()
	}()
	return <-result
}

func plugPath(dev uint64) string { return "/" + strconv.Itoa(int(unix.Minor(dev))) }

// plugged reports whether the pool has dev. The caller must be inside it.
func plugged(dev uint64) bool {
	var st unix.Stat_t
	return unix.Stat(plugPath(dev), &st) == nil && st.Dev == dev
}

// refill plugs every free number below end.
func (p *pool) refill() error {
	plug, dev, err := newPlug()
	if err != nil {
		return err
	}
	// Closing a mount that was never attached waits for every processor, and the caller has the lock.
	defer func() { go unix.Close(plug) }()
	if unix.Minor(dev) >= end {
		return nil
	}
	return p.inside(func() error {
		for unix.Minor(dev) < end {
			_ = unix.Mkdir(plugPath(dev), 0o700) // It stays from an earlier plug, or the move fails.
			if err := unix.MoveMount(plug, "", unix.AT_FDCWD, plugPath(dev), unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
				return err
			}
			unix.Close(plug)
			if plug, dev, err = newPlug(); err != nil {
				return err
			}
		}
		return nil
	})
}

// plug refills, and returns those of devs that belong in the pool and are still in use.
func (p *pool) plug(devs []uint64) ([]uint64, error) {
	settled := func(dev uint64) bool { return !InPool(dev) || plugged(dev) }
	err := errors.Join(p.refill(), p.inside(func() error { devs = slices.DeleteFunc(devs, settled); return nil }))
	return devs, err
}

// reclaim repeats plug until it leaves none of devs, or for a moment.
func reclaim(devs []uint64, plug func([]uint64) ([]uint64, error)) (err error) {
	const moment = patience / 2
	for began := time.Now(); len(devs) > 0; time.Sleep(time.Millisecond) {
		if devs, err = plug(devs); err != nil || len(devs) == 0 || time.Since(began) > moment {
			break
		}
	}
	return err
}

// newPlug returns a detached mount that holds the lowest free number.
func newPlug() (plug int, dev uint64, err error) {
	fs, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, 0, err
	}
	defer unix.Close(fs)
	if err := unix.FsconfigCreate(fs); err != nil {
		return -1, 0, err
	}
	if plug, err = unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, 0); err != nil {
		return -1, 0, err
	}
	var st unix.Stat_t
	err = unix.Fstat(plug, &st)
	return plug, st.Dev, err
}

// detach takes the plug of dev out of the pool. Closing it frees the number at once.
// The caller must be inside the pool. Of two callers, one fails.
func detach(dev uint64) (*os.File, error) {
	plug, err := os.OpenFile(plugPath(dev), unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(unix.Fchdir(int(plug.Fd())), unix.Unmount(".", unix.MNT_DETACH), unix.Chdir("/")); err != nil {
		plug.Close()
		return nil, err
	}
	return plug, nil
}
