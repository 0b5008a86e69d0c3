package packstore

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pool"
)

// A memoryFile holds packs outside Go's heap, which would need twice their size, and makes no dirty pages. Goroutines may share it.
// It writes new packs over dead ones, as a [Spool] does, so a late read may find another pack.
type memoryFile struct {
	// allowance counts the slots of live packs, and the spare ones.
	allowance Allowance
	spares    pool.Pool[slot]

	mu     sync.Mutex
	file   *os.File // nil before the first pack
	end    int64
	closed bool
}

// A slot is the place of one pack, and the bytes of it that are filled. The zero value is none.
type slot struct{ offset, size int64 }

// Slots begin slotSpan apart, so that any pack fits any slot. The file has holes between them.
const slotSpan = 1 << 32

func newMemoryFile(allowance Allowance) *memoryFile {
	m := &memoryFile{allowance: allowance}
	m.spares.Drop = m.release
	return m
}

func wholePages(size int64) int64 { return (size + page.Size - 1) / page.Size * page.Size }

// add returns where it has put the pack, or fails if the allowance or the kernel has no memory for that.
func (m *memoryFile) add(pack []byte) (offset int64, _ error) {
	to, size := m.spares.Get(), int64(len(pack))
	m.shrink(to, size)
	if !m.allowance.AddMemory(size - to.size) {
		m.release(to)
		return 0, ErrNoRoom
	}
	to.size = size
	file, err := m.place(to)
	if err == nil {
		_, err = file.WriteAt(pack, to.offset)
	}
	if err != nil {
		m.release(to)
	}
	return to.offset, err
}

// place gives a slot an offset, unless it has one.
func (m *memoryFile) place(s *slot) (*os.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return nil, os.ErrClosed
	}
	if m.file == nil {
		fd, err := unix.MemfdCreate("stet-cuts", unix.MFD_CLOEXEC)
		if err != nil {
			return nil, err
		}
		m.file = os.NewFile(uintptr(fd), "stet-cuts")
	}
	if s.offset == 0 {
		m.end += slotSpan
		s.offset = m.end
	}
	return m.file, nil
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

// free keeps a dead pack's memory for a while, for the next pack to be written over.
func (m *memoryFile) free(offset, size int64) { m.spares.Put(&slot{offset, size}) }

func (m *memoryFile) release(s *slot) { m.shrink(s, 0) }

// shrink gives back what a slot has beyond size. It cannot fail, unless the file has been closed.
func (m *memoryFile) shrink(s *slot, size int64) {
	if s.size <= size {
		return
	}
	if conn, err := m.opened().SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) {
			_ = unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, s.offset+wholePages(size), wholePages(s.size)-wholePages(size))
		})
	}
	m.allowance.AddMemory(size - s.size)
	s.size = size
}

func (m *memoryFile) close() {
	m.mu.Lock()
	file := m.file
	m.closed = true
	m.mu.Unlock()
	_ = file.Close() // There may be none.
}
