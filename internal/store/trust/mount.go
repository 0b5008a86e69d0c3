package trust

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

// This file lets the kernel vouch for a disk in a container, whose next start has no anchors. Ext4 and XFS cannot be put back
// to a snapshot while they are mounted. So an anchor on such a volume is true for as long as it stays mounted, and no file is copied over.

// mountOf returns a name for the present mounting of the file system with dir, or "" if the anchors in place last or the kernel gives none.
// The kernel makes a directory in /sys/fs for each mounting, and gives no two the same number until a reboot.
func mountOf(dir, place string) string {
	var layer unix.Statfs_t
	var volume, entry unix.Stat_t
	if errors.Join(unix.Statfs(place, &layer), unix.Stat(dir, &volume)) != nil || layer.Type != unix.OVERLAYFS_SUPER_MAGIC && layer.Type != unix.TMPFS_MAGIC {
		return ""
	}
	device, err := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(volume.Dev), unix.Minor(volume.Dev)))
	for _, kind := range []string{"ext4", "xfs"} {
		if name := path.Join("/sys/fs", kind, path.Base(device)); err == nil && unix.Stat(name, &entry) == nil {
			return fmt.Sprint(name, " ", entry.Ino)
		}
	}
	return ""
}

// mounting changes if the volume is mounted again, or its mark is written.
func (disk *Disk) mounting() string {
	if disk.cfg.Machine.Mount == "" {
		return ""
	}
	return disk.cfg.Machine.Mount + " " + timesOf(disk.cfg.FS, path.Join(disk.cfg.Dir, MarkFile)).changed
}

// stayedMounted reports whether the disk is as its last run left it, in a new container. It must be called before the run changes the disk's mark or anchors.
func (disk *Disk) stayedMounted() bool {
	last, times := disk.contacts.saved, timesOf(disk.cfg.FS, disk.inner.file)
	_, err := disk.cfg.Machine.FS.Stat(disk.cfg.Machine.Dir)
	return errors.Is(err, fs.ErrNotExist) && last.Mounting != "" && last.Mounting == disk.mounting() && last.Doubt.Why == "" &&
		times.changed == times.modified && disk.inner.Doubt(disk.contacts.stamp.Load(), true).Why == ""
}
