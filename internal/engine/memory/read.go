package memory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/host/stage"
)

// A source is where pages are read. The mem file of a process reads any, but looks up and copies each twice by itself.
// process_vm_readv is far quicker, and is used where it is safe. See journal/hot-cuts.md.
type source struct {
	mem int
	// live is the address space behind mem, or nil for a twin's.
	live *space
	// alone says that no other address space can share its pages.
	alone bool
	// stopped is the process, if it is stopped. On some kernels only its tracer can read the pages that it may not read itself.
	stopped io.ReaderAt
}

// A reader fills places from a source, with zeros where it cannot.
type reader struct {
	source
	unread page.Ranges
	err    error
}

func (r *reader) read(places []stage.Place) {
	for _, to := range places[r.readQuickly(places):] {
		r.readFile(to.Data, to.Offset)
	}
}

// readQuickly returns how many of the first places it has filled.
func (r *reader) readQuickly(places []stage.Place) (filled int) {
	s := r.live
	// The call pins pages, which gives the process its own copy of one that it shares with a fork.
	if s == nil || s.id == 0 || !r.alone && !s.owns(places) {
		return 0
	}
	local, remote := make([]unix.Iovec, len(places)), make([]unix.RemoteIovec, len(places))
	for i, to := range places {
		local[i], remote[i] = unix.Iovec{Base: &to.Data[0], Len: uint64(len(to.Data))}, unix.RemoteIovec{Base: uintptr(to.Offset), Len: len(to.Data)}
	}
	n, err := unix.ProcessVMReadv(int(s.pid), local, remote, 0)
	// It goes by the pid, which may have another program by now, or be another's. No process returns to an address space.
	if err != nil || spaceID(s.pid) != s.id || s.ownerExited() {
		return 0
	}
	for ; filled < len(places) && n >= len(places[filled].Data); filled++ {
		n -= len(places[filled].Data)
	}
	return filled
}

// owns reports whether no other address space maps the pages, unless they are too scattered for that to be worth a look.
func (s *space) owns(places []stage.Place) bool {
	const sparsest, fewest = 16, 64 << 10
	var size uint64
	for _, to := range places {
		size += uint64(len(to.Data))
	}
	first, last := places[0].Offset, places[len(places)-1]
	span := last.Offset + uint64(len(last.Data)) - first
	if size < fewest || span > sparsest*size {
		return false
	}
	entries := make([]byte, span/page.Size*entrySize)
	if n, err := unix.Pread(s.pagemap, entries, int64(first/page.Size*entrySize)); err != nil || n < len(entries) {
		return false
	}
	for _, to := range places {
		for at := to.Offset; at < to.Offset+uint64(len(to.Data)); at += page.Size {
			if binary.NativeEndian.Uint64(entries[(at-first)/page.Size*entrySize:])&entryExclusive == 0 {
				return false
			}
		}
	}
	return true
}

func (r *reader) readFile(to []byte, off uint64) {
	for len(to) > 0 && r.err == nil {
		n, err := hostproc.ReadMem(r.mem, to, int64(off))
		if errors.Is(err, unix.EIO) && r.stopped != nil {
			n, err = r.stopped.ReadAt(to, int64(off))
		}
		switch {
		case errors.Is(err, unix.EINTR):
		case errors.Is(err, unix.EIO) && n > 0: // The next round meets the page at fault.
		case errors.Is(err, unix.EIO):
			n, r.unread = page.Size, r.unread.Append(page.Range{Start: off, End: off + page.Size})
			clear(to[:n])
		case err != nil:
			r.err = fmt.Errorf("read memory: %w", err)
		case n == 0:
			r.err = errGone
		}
		if n > 0 {
			to, off = to[n:], off+uint64(n)
		}
	}
	clear(to)
}

// findLoners notes the parts that have no lineage in common with another.
func (c *Pending) findLoners() error {
	first := map[uint64]*part{}
	for _, pt := range c.parts {
		pt.alone = true
		for i := 0; i < len(pt.vmas) && len(c.parts) > 1; i++ {
			v := &pt.vmas[i]
			if other := first[v.root]; v.hasPrivate && other == nil {
				first[v.root] = pt
			} else if v.hasPrivate && other != pt { // On a host that shows no lineages, all have the same.
				pt.alone, other.alone = false, false
			}
		}
	}
	return nil
}
