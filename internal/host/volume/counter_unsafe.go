package volume

import (
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// A counter is the number of bytes that have been written to a disk, plus one for each discard. The server adds
// to it before it answers the kernel, in memory that it shares with the worker. So after a flush, the worker
// knows whether anything has changed without waking the server.
type counter struct{ n *atomic.Uint64 }

// mapCounter maps the counter in f, until the result is garbage.
func mapCounter(f *os.File) (*counter, error) {
	memory, err := unix.Mmap(int(f.Fd()), 0, page.Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("map the counter", err)
	}
	c := &counter{(*atomic.Uint64)(unsafe.Pointer(&memory[0]))}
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
