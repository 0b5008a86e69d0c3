package engine

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// CheckDevices reports whether sb, which is new, got another device number than a file had, where that could
// lose data. A POSIX lock is a process's, so libraries such as SQLite keep a process's connections to a file
// apart themselves, and know the file by device and inode. Under another number two of them write at once.
func (n Needs) CheckDevices(sb *sandbox.Sandbox) error {
	now := sb.Devices()
	changed := map[uint64]bool{now.Root: n.Devices.Root != 0 && n.Devices.Root != now.Root}
	some := changed[now.Root]
	for dir, dev := range n.Devices.Overlays {
		changed[now.Overlays[dir]] = dev != now.Overlays[dir]
		some = some || dev != now.Overlays[dir]
	}
	for _, w := range n.Writable {
		if !some {
			break
		}
		f, err := sb.Open(w.Path, unix.O_PATH|unix.O_NOFOLLOW)
		if err != nil {
			continue // The restore makes it, or says why not.
		}
		var st unix.Stat_t
		exposed := unix.Fstat(int(f.Fd()), &st) == nil && changed[st.Dev] && st.Mode&unix.S_IFMT == unix.S_IFREG && (w.Locked || isSQLite(f))
		f.Close()
		if exposed {
			return fmt.Errorf("the device number of %s, which is locked or an open database, is in use on this machine, and under another writes could be lost", w.Path)
		}
	}
	return nil
}

// isSQLite tells a database that holds no lock between its transactions.
func isSQLite(handle *os.File) bool {
	const magic = "SQLite format 3\x00"
	f, err := os.Open(fileref.SelfLink(int(handle.Fd())))
	if err != nil {
		return false
	}
	defer f.Close()
	head, _ := io.ReadAll(io.LimitReader(f, int64(len(magic))))
	return string(head) == magic
}
