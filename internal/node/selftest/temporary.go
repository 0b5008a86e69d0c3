package selftest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/volume"
)

// temporaryPrefix begins the name of a temporary directory. Its maker locks the directory before it puts anything there.
const temporaryPrefix = "stet-doctor-"

// RunInTemp is [Run] in a temporary directory. Sandboxes and volumes outlive a caller that is killed,
// and no worker looks there, so it first clears away what such callers have left.
func RunInTemp(ctx context.Context) error {
	entries, err := os.ReadDir(os.TempDir())
	if err != nil {
		return err
	}
	for _, e := range entries {
		if e.IsDir() && strings.HasPrefix(e.Name(), temporaryPrefix) {
			if err := clearAbandoned(filepath.Join(os.TempDir(), e.Name())); err != nil {
				return fmt.Errorf("clear away an earlier run: %w", err)
			}
		}
	}
	dir, err := os.MkdirTemp("", temporaryPrefix)
	if err != nil {
		return err
	}
	lock, err := lockOwn(dir, unix.LOCK_EX)
	if err == nil {
		defer lock.Close()
		err = Run(ctx, dir)
	}
	return errors.Join(err, os.Remove(dir))
}

// lockOwn locks a directory that only this user can have filled.
func lockOwn(dir string, how int) (*os.File, error) {
	f, err := os.OpenFile(dir, unix.O_DIRECTORY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	var st unix.Stat_t
	err = unix.Fstat(int(f.Fd()), &st)
	if err == nil && (int(st.Uid) != os.Geteuid() || st.Mode&0o022 != 0) {
		err = fmt.Errorf("another user can write to %s", dir)
	}
	if err == nil {
		err = unix.Flock(int(f.Fd()), how)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// clearAbandoned leaves a directory that is in use, gone, another user's, or empty and so perhaps about to be locked.
func clearAbandoned(dir string) error {
	lock, err := lockOwn(dir, unix.LOCK_EX|unix.LOCK_NB)
	if err != nil {
		return nil //nolint:nilerr // The directory is not an abandoned one.
	}
	defer lock.Close()
	actors, _ := lock.Readdirnames(0) // A directory that has just been removed cannot be read.
	if len(actors) == 0 {
		return nil
	}
	// Each volume goes beside its sandbox: a process that waits for a block cannot die, and one that lives holds the loop device.
	var parts errgroup.Group
	for _, name := range actors {
		parts.Go(func() error { return volume.Destroy(filepath.Join(dir, name, volumeDir)) })
		parts.Go(func() error { return sandbox.Destroy(filepath.Join(dir, name, sandboxDir)) })
	}
	if err := parts.Wait(); err != nil {
		return err // Something may still be mounted there.
	}
	return os.RemoveAll(dir)
}
