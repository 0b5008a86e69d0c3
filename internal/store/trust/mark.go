package trust

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/store/blobdir"
)

// MarkFile is made anew by each run, and holds its number. A copy of it is born later, which tells copied files from the disk's own.
// Only the [Anchor] tells a snapshot of the whole volume.
const MarkFile = "mark"

// ErrOverlaid refuses a directory with the files of two runs. Pebble would take the later run's, and so restore nothing.
var ErrOverlaid = errors.New("a backup has been copied over later files: empty the directory and copy it again, or to go on from the later ones, delete the file " + MarkFile)

// makeMark makes a new mark, and returns its description and the run that it holds. On a full disk either may be missing.
func makeMark(disk vfs.FS, dir string, run uint64) (string, uint64) {
	f, err := disk.Create(path.Join(dir, MarkFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", 0
	}
	if _, err := f.Write(markText(run)); err != nil {
		run = 0
	}
	if errors.Join(f.Sync(), f.Close(), blobdir.SyncDir(disk, dir)) != nil {
		return "", 0
	}
	return describeMark(disk, dir), run
}

// markPrecedes reports whether there is a mark, and it is of an earlier run.
func markPrecedes(disk vfs.FS, dir string, run uint64) bool {
	f, err := disk.Open(path.Join(dir, MarkFile))
	if err != nil {
		return false
	}
	defer f.Close()
	text, err := io.ReadAll(f)
	var its uint64
	_, _ = fmt.Sscan(string(text), &its)                                                   // The comparison tells.
	return err == nil && its < run && (len(text) == 0 || bytes.Equal(text, markText(its))) // That of version 5 is empty.
}

// markText has the run twice, so that damage passes for no other.
func markText(run uint64) []byte { return fmt.Appendln(nil, run, run) }

// describeMark prefers the time of birth, which a change of owner leaves alone and no copying can set.
func describeMark(disk vfs.FS, dir string) string {
	return timesOf(disk, path.Join(dir, MarkFile)).born
}

// fileTimes are empty for a file that cannot be opened. One that the file system lacks is the same as the next.
type fileTimes struct{ born, changed, modified string }

func timesOf(disk vfs.FS, name string) (none fileTimes) {
	f, err := disk.Open(name)
	if err != nil {
		return none
	}
	defer f.Close()
	var x unix.Statx_t
	if f.Fd() != vfs.InvalidFd && unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME|unix.STATX_CTIME|unix.STATX_MTIME, &x) == nil {
		if x.Mask&unix.STATX_BTIME == 0 {
			x.Btime = x.Ctime
		}
		return fileTimes{fmt.Sprint(x.Btime.Sec, x.Btime.Nsec), fmt.Sprint(x.Ctime.Sec, x.Ctime.Nsec), fmt.Sprint(x.Mtime.Sec, x.Mtime.Nsec)}
	}
	info, err := f.Stat()
	if err != nil {
		return none
	}
	only := fmt.Sprint(info.ModTime().UnixNano())
	return fileTimes{only, only, only}
}
