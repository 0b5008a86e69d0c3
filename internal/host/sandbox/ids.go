package sandbox

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// IDs is the number of user and group ids inside a sandbox.
const IDs = 65536

// Host ids come from a part of the range that systemd sets aside for containers,
// far above those that useradd hands out as subordinate ids.
const (
	firstHostID = 0x5700_0000
	lastHostID  = 0x6fff_0000
)

// claimDir holds a link for each range in use on this machine, by any worker. The
// link points at its sandbox's cgroup, and a dangling one is free.
const claimDir = "/run/stet-ids"

// claimIDs returns the first id of a range that is taken until the cgroup is removed.
func claimIDs(cgroupDir string) (first int, err error) {
	err = withClaims(func() error {
		for first = firstHostID; first <= lastHostID; first += IDs {
			link := filepath.Join(claimDir, strconv.Itoa(first))
			if err := removeDangling(link); err != nil {
				return err
			}
			if err := os.Symlink(cgroupDir, link); !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
		return errors.New("every range of host ids is in use")
	})
	return first, err
}

// releaseIDs removes the claims of cgroups that are gone.
func releaseIDs() error {
	return withClaims(func() error {
		links, err := os.ReadDir(claimDir)
		for _, link := range links {
			err = errors.Join(err, removeDangling(filepath.Join(claimDir, link.Name())))
		}
		return err
	})
}

func removeDangling(link string) error {
	_, err := os.Stat(link)
	if errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(link)
	}
	return err
}

func withClaims(f func() error) error {
	if err := os.MkdirAll(claimDir, 0o700); err != nil {
		return err
	}
	dir, err := os.Open(claimDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	// A child that is being forked may share the descriptor, so closing is not enough.
	return errors.Join(f(), unix.Flock(int(dir.Fd()), unix.LOCK_UN))
}
