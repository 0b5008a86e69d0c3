package volume

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
)

// A blockFile is the sparse file on the host that holds a volume's blocks. It is
// never synced, since a volume does not outlive a boot. Goroutines may share it.
type blockFile struct {
	file *os.File

	mu   sync.Mutex
	lost error // guarded by mu
}

func openBlockFile(path string, flags int) (*blockFile, error) {
	f, err := os.OpenFile(path, flags, 0o600)
	return &blockFile{file: f}, err
}

func (f *blockFile) write(p []byte, off uint64) error {
	_, err := f.file.WriteAt(p, int64(off))
	return err
}

// read fails once the host has lost any write, because it may then return old bytes.
func (f *blockFile) read(p []byte, off uint64) error {
	if _, err := f.file.ReadAt(p, int64(off)); err != nil {
		return fmt.Errorf("read blocks: %w", err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.lost == nil {
		f.lost = room.WriteBackError(f.file)
	}
	return f.lost
}

// free gives the space of r back to the host, if its file system can do that, and has the room for it.
func (f *blockFile) free(r page.Range) error {
	err := unix.Fallocate(int(f.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(r.Start), int64(r.Len()))
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.ENOSPC) {
		return nil
	}
	return os.NewSyscallError("free blocks", err)
}
