package shmem

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/host/stage"
)

// chunkSize is the unit in which hashes are kept and work is shared out.
const chunkSize = 1 << 20

// hashes describes the saved pages of one chunk. The zero hash is an absent page.
type hashes [chunkSize / page.Size]xxh3.Uint128

var (
	seed    = rand.Uint64()
	unknown = xxh3.Uint128{Hi: 1} // matches no page, but is not absent
	buffers = sync.Pool{New: func() any { p := stage.Buffer(chunkSize); return &p }}
)

// Hash returns that of a page or more. Its seed is secret, so no actor can prepare a collision.
func Hash(p []byte) xxh3.Uint128 { return xxh3.Hash128Seed(p, seed) }

// A mirror describes a space, as the last commit and the stage have it together.
// Because it knows content alone, it stays right even if its inode number is reused.
type mirror struct {
	space string

	mu     sync.Mutex
	chunks map[uint64]*hashes // by offset / chunkSize

	// recent says that the last Ahead has read all of the object with that inode, and no pause has followed.
	recent bool
	inode  uint64
	// whole says that its last update succeeded.
	whole bool
	// data are the pages that were no holes at the last update.
	data page.Ranges
}

func newMirror(space string) *mirror { return &mirror{space: space, chunks: map[uint64]*hashes{}} }

func (m *mirror) chunk(n uint64) *hashes {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.chunks[n] == nil {
		m.chunks[n] = new(hashes)
	}
	return m.chunks[n]
}

// loaded records pages that a restore has read from the space.
func (m *mirror) loaded(p []byte, off uint64) {
	for one := range slices.Chunk(p, page.Size) {
		m.chunk(off / chunkSize)[off%chunkSize/page.Size] = Hash(one)
		off += page.Size
	}
}

// reclaim returns the pages that the stage no longer has, which then match nothing.
func (m *mirror) reclaim(st *stage.Stage) page.Ranges {
	lost := st.Reclaim(m.space)
	for _, r := range lost {
		for off := r.Start; off < r.End; off += page.Size {
			m.chunk(off / chunkSize)[off%chunkSize/page.Size] = unknown
		}
	}
	return lost
}

// update stages the difference between the mirror and the object behind fd.
// If the object changes meanwhile, the mirror still describes what was staged.
// Of the pages that it knows, it looks only at the suspects.
func (m *mirror) update(st *stage.Stage, fd int, size uint64, suspects page.Ranges) error {
	lost := m.reclaim(st)
	data, err := allocated(fd, page.Ceil(size))
	if err != nil {
		return err
	}
	suspects = suspects.Union(lost).Union(data.Subtract(m.data)).Union(m.data.Subtract(data))
	m.data = data
	for _, r := range data {
		for n := r.Start / chunkSize; n*chunkSize < r.End; n++ {
			m.chunk(n)
		}
	}
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for n, known := range m.chunks {
		chunk := page.Range{Start: n * chunkSize, End: (n + 1) * chunkSize}
		if !data.Meets(chunk) {
			st.Discard(m.space, chunk)
			delete(m.chunks, n)
		} else if suspects.Meets(chunk) {
			g.Go(func() error {
				return m.updateChunk(st, fd, chunk.Start, known, data.Intersect(page.Ranges{chunk}), suspects)
			})
		}
	}
	return g.Wait()
}

var errShrunk = errors.New("object shrank while it was read")

func (m *mirror) updateChunk(st *stage.Stage, fd int, base uint64, known *hashes, data, suspects page.Ranges) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if r := recover(); r != nil {
			if _, fault := r.(interface{ Addr() uintptr }); !fault {
				panic(r)
			}
			err = errShrunk
		}
	}()
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	source, err := read(fd, base, data[len(data)-1].End, *buf)
	if err != nil {
		return err
	}
	// Changed pages gather at the front of the buffer, which is the source too.
	next, content := *known, (*buf)[:0]
	var changed, gone page.Ranges
	for i := range known {
		r := page.Range{Start: base + uint64(i)*page.Size, End: base + uint64(i+1)*page.Size}
		switch {
		case !data.Contains(r.Start):
			if next[i] = (xxh3.Uint128{}); next[i] != known[i] {
				gone = gone.Append(r)
			}
		case known[i] != (xxh3.Uint128{}) && known[i] != unknown && !suspects.Contains(r.Start):
		case known[i] != Hash(source[r.Start-base:r.End-base]):
			content = append(content, source[r.Start-base:r.End-base]...)
			next[i], known[i] = Hash(content[len(content)-page.Size:]), unknown
			changed = changed.Append(r)
		}
	}
	st.Discard(m.space, gone...)
	if len(changed) > 0 {
		err = st.WritePages(m.space, changed, content)
	}
	for _, r := range gone {
		clear(known[(r.Start-base)/page.Size : (r.End-base)/page.Size])
	}
	if err == nil {
		*known = next
	}
	return err
}

// read returns the object from start to end, in buf. Unlike a mapping, it fills no hole.
func read(fd int, start, end uint64, buf []byte) ([]byte, error) {
	buf = buf[:end-start]
	for rest := buf; len(rest) > 0; {
		n, err := unix.Pread(fd, rest, int64(end)-int64(len(rest)))
		if n == 0 {
			clear(rest)
			return buf, readTail(fd, end-uint64(len(rest)), rest)
		} else if err != nil && err != unix.EINTR {
			return nil, fmt.Errorf("read: %w", err)
		}
		rest = rest[max(n, 0):]
	}
	return buf, nil
}

// readTail copies what follows an object's size in its last page. Only a mapping shows that, and the kernel keeps it.
func readTail(fd int, size uint64, buf []byte) error {
	if size%page.Size == 0 {
		return nil
	}
	last, err := unix.Mmap(fd, int64(page.Floor(size)), page.Size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("mmap: %w", err)
	}
	defer unix.Munmap(last) //nolint:errcheck // cannot fail for a whole mapping
	copy(buf, last[size%page.Size:])
	return nil
}

// allocated lists the pages that are not holes.
func allocated(fd int, size uint64) (page.Ranges, error) {
	const leastPiece = 32 * chunkSize
	piece := max(leastPiece, size/uint64(2*runtime.GOMAXPROCS(0))/chunkSize*chunkSize)
	found := make([]page.Ranges, (size+piece-1)/piece)
	err := parallel.All(len(found), func(i int) (err error) {
		found[i], err = allocatedIn(fd, uint64(i)*piece, min(size, uint64(i+1)*piece))
		return err
	})
	return page.Normalize(slices.Concat(found...)), err
}

func allocatedIn(fd int, from, end uint64) (data page.Ranges, err error) {
	for off := int64(from); uint64(off) < end; {
		start, err := unix.Seek(fd, off, unix.SEEK_DATA)
		if err == nil && uint64(start) < end {
			off, err = nextHole(fd, start, end)
		}
		if errors.Is(err, unix.ENXIO) || err == nil && uint64(start) >= end {
			break
		} else if err != nil {
			return nil, fmt.Errorf("lseek: %w", err)
		}
		data = data.Append(page.Range{Start: page.Floor(uint64(start)), End: min(page.Ceil(uint64(off)), end)})
	}
	return data, nil
}

// nextHole is SEEK_HOLE, which locks every page on its way. Counting pages is much
// quicker, so it first skips the chunks that are wholly in memory, until it is past the end.
func nextHole(fd int, off int64, end uint64) (int64, error) {
	for ; uint64(off) < end; off += chunkSize {
		var count unix.Cachestat_t
		if unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(off), Len: chunkSize}, &count, 0) != nil || count.Cache < chunkSize/page.Size {
			hole, err := unix.Seek(fd, off, unix.SEEK_HOLE)
			if errors.Is(err, unix.ENXIO) { // The file ends with the chunks before.
				return off, nil
			}
			return hole, err
		}
	}
	return off, nil
}
