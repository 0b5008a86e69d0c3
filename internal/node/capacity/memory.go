package capacity

import (
	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/room"
)

// trialSpareMemory is what a trial restore leaves available on the host.
const trialSpareMemory = 256 << 20

// MayPreload reports whether so many more bytes of an arriving actor's memory may be loaded ahead. They leave as much available.
func (l *Ledger) MayPreload(bytes uint64) bool { return 2*bytes <= availableMemory() }

// MayTry reports whether a trial restore may take more, and so many bytes of memory for certain. Most take little of either.
func (l *Ledger) MayTry(memory int64) bool {
	disk := room.Of(l.dir)
	return disk.Free > disk.Floor()/4 && availableMemory() > uint64(memory)+trialSpareMemory
}

func availableMemory() uint64 {
	fs, _ := procfs.NewDefaultFS()
	if info, err := fs.Meminfo(); err == nil && info.MemAvailableBytes != nil {
		return *info.MemAvailableBytes
	}
	return 0
}
