package volume

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// MoveContent frees each piece of from before it writes it, so that it needs no more room than from has. It keeps holes, but not the size.
func MoveContent(to, from *os.File) error {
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
