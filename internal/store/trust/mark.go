package trust

import (
	"errors"
	"fmt"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/store/blobdir"
)

// MarkFile is made anew by each run. A copy of it is born later, which tells copied files from the disk's own.
// Only the [Anchor] tells a snapshot of the whole volume.
const MarkFile = "mark"

// makeMark makes a new mark and describes it. It returns nothing if it cannot, as on a full disk.
func makeMark(disk vfs.FS, dir string) string {
	f, err := disk.Create(path.Join(dir, MarkFile), vfs.WriteCategoryUnspecified)
	if err != nil || errors.Join(f.Sync(), f.Close(), blobdir.SyncDir(disk, dir)) != nil {
		return ""
	}
	return describeMark(disk, dir)
}

// describeMark prefers the time of birth, which a change of owner leaves alone and no copying can set.
func describeMark(disk vfs.FS, dir string) string {
	f, err := disk.Open(path.Join(dir, MarkFile))
	if err != nil {
		return ""
	}
	defer f.Close()
	var x unix.Statx_t
	if f.Fd() != vfs.InvalidFd && unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME|unix.STATX_CTIME, &x) == nil {
		if x.Mask&unix.STATX_BTIME == 0 {
			x.Btime = x.Ctime
		}
		return fmt.Sprint(x.Btime.Sec, x.Btime.Nsec)
	}
	info, err := f.Stat()
	if err != nil {
		return ""
	}
	return fmt.Sprint(info.ModTime().UnixNano())
}
