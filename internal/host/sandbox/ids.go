package sandbox

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// IDs is the number of user and group ids that a sandbox has to itself. See [IDMap] for the others.
const IDs = 65536

// Host ids come from a part of the range that systemd sets aside for containers,
// far above those that useradd hands out as subordinate ids.
const (
	firstHostID = 0x5700_0000
	lastHostID  = 0x6fff_0000
)

// claims is a directory with a link for each range in use. The link points at its sandbox's cgroup, and a dangling one is free.
// A worker can be stopped at any instant, so none waits for another.
type claims string

// machineClaims are those of all workers on this machine.
const machineClaims claims = "/run/stet-ids"

// take returns the first id of a range that is taken until the cgroup is removed.
func (c claims) take(cgroupDir string) (first int, err error) {
	err = c.open(func(locks *os.File) error {
		for first = firstHostID; first <= lastHostID; first += IDs {
			if err := c.removeDangling(locks, first); err != nil {
				return err
			}
			if err := os.Symlink(cgroupDir, c.link(first)); !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
		return errors.New("every range of host ids is in use")
	})
	return first, err
}

// sweep removes the claims of cgroups that are gone.
func (c claims) sweep() error {
	return c.open(func(locks *os.File) error {
		links, err := os.ReadDir(string(c))
		for _, link := range links {
			if first, bad := strconv.Atoi(link.Name()); bad == nil {
				err = errors.Join(err, c.removeDangling(locks, first))
			}
		}
		return err
	})
}

func (c claims) link(first int) string { return filepath.Join(string(c), strconv.Itoa(first)) }

// removeDangling frees a range, unless another is doing so. The lock on its byte keeps the link the same from the look to the removal.
func (c claims) removeDangling(locks *os.File, first int) (err error) {
	if err := lockByte(locks, first, unix.F_WRLCK); errors.Is(err, unix.EAGAIN) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lockByte(locks, first, unix.F_UNLCK)) }()
	if _, err := os.Lstat(c.link(first)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, err = os.Stat(c.link(first)); errors.Is(err, fs.ErrNotExist) {
		return os.Remove(c.link(first))
	}
	return err
}

func lockByte(f *os.File, at int, how int16) error {
	return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: how, Start: int64(at), Len: 1})
}

// open calls f with the file whose bytes are the locks of the ranges.
func (c claims) open(f func(locks *os.File) error) error {
	if err := os.MkdirAll(string(c), 0o700); err != nil {
		return err
	}
	locks, err := os.OpenFile(string(c)+".locks", os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer locks.Close()
	dir, err := os.Open(string(c))
	if err != nil {
		return err
	}
	defer dir.Close()
	// A worker of version 4 knows only this lock, and takes it alone.
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_SH); err != nil {
		return err
	}
	// A child that is being forked may share the descriptor, so closing is not enough.
	return errors.Join(f(locks), unix.Flock(int(dir.Fd()), unix.LOCK_UN))
}
