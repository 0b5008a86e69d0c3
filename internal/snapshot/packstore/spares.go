package packstore

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// This file has a [Spool] write new packs over the files of dead ones, whose pages are still cached. Fresh pages take
// four times as long to fill, and up to thirty where a virtual machine has handed them back to its host. See journal/a-hot-cuts-processor-time.md.

// A spareFile is the file of a dead pack, under a name of its own. The zero value is none.
type spareFile struct {
	path string
	size int64
}

// remove leaves what it cannot remove to go with the directory.
func (f *spareFile) remove() { _ = os.Remove(f.path) }

// retireLocked keeps the file of a pack for a while, for the next pack to be written over.
func (s *Spool) retireLocked(key string) {
	spare := &spareFile{filepath.Join(s.dir, "spare-"+format.NewID()), int64(s.packs[key].Length)}
	delete(s.packs, key)
	if os.Rename(cachePath(s.dir, key), spare.path) != nil {
		_ = os.Remove(cachePath(s.dir, key)) // Otherwise it goes with the directory.
		return
	}
	s.spares.Put(spare)
}

// write makes the file of a pack.
func (s *Spool) write(key string, pack []byte) error {
	spare := s.spares.Get()
	f, err := spare.take(cachePath(s.dir, key))
	if err != nil {
		return writePack(s.dir, key, pack, 0)
	}
	size := int64(len(pack))
	err = room.Of(s.dir).CheckCache(size - spare.size)
	if err == nil {
		err = writeInPieces(f, pack, 0)
	}
	if err == nil {
		err = f.Truncate(size)
	}
	return errors.Join(err, f.Close())
}

// take moves the file to path, and opens it for writing. It fails, and removes the file, while anyone reads the dead pack through [Spool.Open].
func (f *spareFile) take(path string) (*os.File, error) {
	if f.path == "" {
		return nil, os.ErrNotExist
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY, 0)
	if err == nil {
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	if err == nil { // A child that is being started shares the descriptor, and would keep the lock from the new pack's readers.
		err = unix.Flock(int(file.Fd()), unix.LOCK_UN)
	}
	if err == nil {
		err = os.Rename(f.path, path)
	}
	if err != nil {
		_ = file.Close() // There may be none.
		f.remove()
		return nil, err
	}
	return file, nil
}
