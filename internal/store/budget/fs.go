package budget

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// compaction is how Pebble labels the tables that a compaction writes. Unlike a log's, their failure only makes it try again.
	compaction vfs.DiskWriteCategory = "pebble-compaction"
	// logRoom is the free space that a compaction leaves to logs and flushes.
	logRoom = 12 << 20
	// retryPause delays the failure of a compaction, which Pebble repeats at once.
	retryPause = time.Second
)

// FS returns the file system for the database. Patient is the budget's disk, but waits for room.
// A compaction fails instead: waiting, it would keep the room that it has taken.
func (b *Budget) FS(patient vfs.FS) vfs.FS { return budgetFS{patient, b} }

type budgetFS struct {
	vfs.FS
	budget *Budget
}

func (b budgetFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != compaction {
		return b.FS.Create(name, category)
	}
	f, err := b.budget.disk.Create(name, category)
	if err != nil {
		time.Sleep(retryPause)
		return nil, err
	}
	return compactionFile{f, b.budget}, nil
}

// ReuseForWrite gives back the room of an old log on a tight disk.
func (b budgetFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !b.budget.tight.Load() {
		return b.FS.ReuseForWrite(old, name, category)
	}
	if err := b.Remove(old); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return b.FS.Create(name, category)
}

type compactionFile struct {
	vfs.File
	budget *Budget
}

var errLogRoom = fmt.Errorf("a compaction would take the last room: %w", unix.ENOSPC)

func (f compactionFile) Write(p []byte) (n int, err error) {
	if err = errLogRoom; !f.budget.tight.Load() || f.budget.has(logRoom) {
		n, err = f.File.Write(p)
	}
	if err != nil {
		time.Sleep(retryPause)
	}
	return n, err
}
