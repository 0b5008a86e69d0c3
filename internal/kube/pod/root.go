package pod

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Check names what the container lacks for a worker whose directory is data.
func Check(data string) error {
	var volume unix.Statfs_t
	if err := unix.Statfs(data, &volume); err != nil {
		return fmt.Errorf("the node's directory must be mounted at %s: %w", data, err)
	}
	switch {
	case os.Getpid() == 1:
		return errors.New("a worker needs hostPID, or its actors end with its container")
	case volume.Type == unix.OVERLAYFS_SUPER_MAGIC || volume.Type == unix.TMPFS_MAGIC:
		return errors.New("the node's directory is not on a disk: set workers.hostPath to one on ext4, XFS or Btrfs")
	case volume.Flags&unix.ST_NOEXEC != 0:
		return errors.New("the node's directory is mounted with noexec: set workers.hostPath to another")
	}
	return nil
}

// copyImage puts the container's root in dir. The original is deleted with the container, and as an overlay it cannot be shown to actors.
func copyImage(ctx context.Context, dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	if out, err := exec.CommandContext(ctx, "cp", "--archive", "--one-file-system", "--no-target-directory", "/", dir).CombinedOutput(); err != nil {
		return fmt.Errorf("copy the system image to the node's directory: %w: %.500s", err, bytes.TrimSpace(out))
	}
	return nil
}

// enterRoot makes dir, which is below data, the root of the caller's mount namespace. The container's volumes keep their places.
func enterRoot(dir, data string) error {
	mounts, err := procfs.GetMounts()
	if err != nil {
		return err
	}
	root := -1
	for _, m := range mounts {
		if m.MountPoint == "/" {
			root = m.MountID
		}
	}
	if err := unix.Mount(dir, dir, "", unix.MS_BIND, ""); err != nil {
		return &os.PathError{Op: "mount", Path: dir, Err: err}
	}
	for _, m := range mounts {
		if info, err := os.Stat(m.MountPoint); m.ParentID != root || m.MountID == root || err != nil || !info.IsDir() {
			continue // A mounted file, such as /etc/resolv.conf, has been copied.
		}
		flags := uintptr(unix.MS_BIND | unix.MS_REC)
		if m.MountPoint == data {
			flags = unix.MS_BIND
		}
		target := filepath.Join(dir, m.MountPoint)
		if err := errors.Join(os.MkdirAll(target, 0o755), unix.Mount(m.MountPoint, target, "", flags, "")); err != nil {
			return fmt.Errorf("mount %s in the system image: %w", m.MountPoint, err)
		}
	}
	for _, step := range []func() error{
		func() error { return os.Chdir(dir) },
		func() error { return unix.PivotRoot(".", ".") },
		func() error { return unix.Unmount(".", unix.MNT_DETACH) },
		func() error { return os.Chdir("/") },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("enter the system image: %w", err)
		}
	}
	return nil
}
