package capacity

import (
	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/room"
)

// trialSpareMemory is what a trial restore leaves available on the host.
const trialSpareMemory = 256 << 20

// MayPreload reports whether so many more bytes of an arriving actor's memory may be loaded ahead. They leave as much available.
func (l *Ledger) MayPreload(bytes uint64) bool { return 2*bytes <= uint64(l.memory().available) }

// MayTry reports whether a trial restore may take more, and so many bytes of memory for certain. Most take little of either.
func (l *Ledger) MayTry(memory int64) bool {
	disk := room.Of(l.dir)
	return disk.Free > disk.Floor()/4 && l.memory().available > memory+trialSpareMemory
}

// A memory is the host's, in bytes.
type memory struct{ total, available int64 }

func hostMemory() memory {
	fs, _ := procfs.NewDefaultFS()
	if info, err := fs.Meminfo(); err == nil && info.MemTotalBytes != nil && info.MemAvailableBytes != nil {
		return memory{int64(*info.MemTotalBytes), int64(*info.MemAvailableBytes)}
	}
	return memory{}
}
