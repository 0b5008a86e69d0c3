package volume

import (
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
)

// A counter is the number of bytes that have been written to a disk, plus one for each discard. The server adds
// to it before it answers the kernel, in memory that it shares with the worker. So after a flush, the worker
// knows whether anything has changed without waking the server.
type counter struct{ *sharedWords }

// sharedWords is the start of that memory. A server or worker of version 5 uses only n.
type sharedWords struct {
	n atomic.Uint64
	// pressure is a [room.Pressure]. The worker sets it, and so shows that it heeds voided.
	pressure atomic.Uint32
	// voided says that the server has given up the cut of the last mark. It is set before any of the cut's blocks change.
	voided atomic.Bool
	// overflow says that the worker reads [layout.Held].
	overflow atomic.Bool
}

// mapCounter maps the counter in f, until the result is garbage.
func mapCounter(f *os.File) (*counter, error) {
	memory, err := unix.Mmap(int(f.Fd()), 0, page.Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("map the counter", err)
	}
	c := &counter{(*sharedWords)(unsafe.Pointer(&memory[0]))}
	runtime.AddCleanup(c, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	return c, nil
}

func (c *counter) add(n uint64) { c.n.Add(n); runtime.KeepAlive(c) }

// load reports false for the nil counter of an older server.
func (c *counter) load() (n uint64, known bool) {
	if c == nil {
		return 0, false
	}
	defer runtime.KeepAlive(c)
	return c.n.Load(), true
}

// setPressure does nothing for the nil counter.
func (c *counter) setPressure(p room.Pressure) {
	if c != nil {
		c.pressure.Store(uint32(p))
		runtime.KeepAlive(c)
	}
}

func (c *counter) under(p room.Pressure) bool {
	defer runtime.KeepAlive(c)
	return c != nil && room.Pressure(c.pressure.Load()) >= p
}

func (c *counter) setVoided(is bool) { c.voided.Store(is); runtime.KeepAlive(c) }

func (c *counter) isVoided() bool {
	defer runtime.KeepAlive(c)
	return c != nil && c.voided.Load()
}

func (c *counter) setReadsOverflow(does bool) { c.overflow.Store(does); runtime.KeepAlive(c) }

func (c *counter) readsOverflow() bool {
	defer runtime.KeepAlive(c)
	return c.overflow.Load()
}
