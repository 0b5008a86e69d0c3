package packstore

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// A memoryFile holds packs outside Go's heap, which would need twice their size, and makes no dirty pages.
// No offset is used twice, so a late read finds zeros, which fail its checksum. The zero value is empty, and goroutines may share it.
type memoryFile struct {
	mu     sync.Mutex
	file   *os.File // nil before the first pack
	end    int64
	closed bool
}

func wholePages(size int64) int64 { return (size + page.Size - 1) / page.Size * page.Size }

// add returns where it has put the pack.
func (m *memoryFile) add(pack []byte) (offset int64, _ error) {
	file, offset, err := m.reserve(int64(len(pack)))
	if err != nil {
		return 0, err
	}
	if _, err = file.WriteAt(pack, offset); err != nil {
		m.free(offset, int64(len(pack)))
	}
	return offset, err
}

func (m *memoryFile) reserve(size int64) (_ *os.File, offset int64, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return nil, 0, os.ErrClosed
	}
	if m.file == nil {
		fd, err := unix.MemfdCreate("stet-cuts", unix.MFD_CLOEXEC)
		if err != nil {
			return nil, 0, err
		}
		m.file = os.NewFile(uintptr(fd), "stet-cuts")
	}
	offset, m.end = m.end, m.end+wholePages(size)
	return m.file, offset, nil
}

func (m *memoryFile) opened() *os.File {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.file
}

func (m *memoryFile) readAt(p []byte, offset int64) bool {
	_, err := m.opened().ReadAt(p, offset)
	return err == nil
}

// free cannot fail, unless the file has been closed.
func (m *memoryFile) free(offset, size int64) {
	if conn, err := m.opened().SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) {
			_ = unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, wholePages(size))
		})
	}
}

func (m *memoryFile) close() {
	m.mu.Lock()
	file := m.file
	m.closed = true
	m.mu.Unlock()
	_ = file.Close() // There may be none.
}
