package sandbox

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/devnum"
)

// CheckOverlays stacks two overlays on each of [HostDirs], as a start does. The kernel
// refuses that on a file system that is itself stacked. It leaves the host as it was.
func CheckOverlays() error {
	return devnum.Guard(func() error { return devnum.OnOwnThread(stackTwice) })
}

func stackTwice() error {
	if err := unshareMounts(); err != nil {
		return err
	}
	if err := mountAt("stet", workbench, "tmpfs", 0, "mode=755"); err != nil {
		return err
	}
	for _, dir := range HostDirs() {
		below := benchPath("host", dir)
		err := bind(dir, below, unix.MountAttr{})
		for _, role := range []string{"inner", "outer"} {
			path := benchPath(role, dir)
			if err = errors.Join(err, os.Mkdir(path, 0o755)); err == nil {
				err = mountAt("overlay", path, "overlay", unix.MS_RDONLY, "lowerdir="+below+":"+path)
			}
			below = path
		}
		if err != nil {
			return fmt.Errorf("stack two overlays on %s: %w", dir, err)
		}
	}
	return nil
}

// unshareMounts gives the calling thread a mount namespace whose changes stay in it.
func unshareMounts() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("create a mount namespace: %w", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make the mounts private: %w", err)
	}
	return nil
}
