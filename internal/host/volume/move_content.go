package volume

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// MoveContent gives to a size, and the bytes, holes and reserved blocks of from. It frees each piece
// before it takes it again, so that it needs no more room than from has.
func MoveContent(to, from *os.File, size int64) error {
	if err := moveBytes(to, from); err != nil {
		return err
	}
	reserved, err := unwrittenExtents(from)
	if err := errors.Join(err, from.Truncate(0), to.Truncate(size)); err != nil {
		return err
	}
	for _, e := range reserved {
		// The new file may need a block more for its index.
		if err := unix.Fallocate(int(to.Fd()), unix.FALLOC_FL_KEEP_SIZE, e.at, e.length); err != nil && !errors.Is(err, unix.ENOSPC) {
			return err
		}
	}
	return nil
}

func moveBytes(to, from *os.File) error {
	buf := make([]byte, 1<<20)
	for at := int64(0); ; {
		data, err := from.Seek(at, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return nil
		} else if err != nil {
			return err
		}
		hole, err := from.Seek(data, unix.SEEK_HOLE)
		if err != nil {
			return err
		}
		for at = data; at < hole; {
			piece := buf[:min(int64(len(buf)), hole-at)]
			if _, err := from.ReadAt(piece, at); err != nil {
				return err
			}
			if err := unix.Fallocate(int(from.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, int64(len(piece))); err != nil {
				return err
			}
			if _, err := to.WriteAt(piece, at); err != nil {
				return err
			}
			at += int64(len(piece))
		}
	}
}
