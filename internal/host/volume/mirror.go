package volume

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
)

// A Mirror is a block file that is filled before there is a volume for it, so that a restore has little to write.
// It is only a cache: the volume checks each block when it first reads it, and takes one that is wrong from its base.
// One goroutine at a time may use it. See journal/mirrors.md.
type Mirror struct {
	file *blockFile

	mu sync.Mutex // guards the rest during a Fill
	// held is the blocks that are as in the base, and taken those that may take room.
	held  blockSet
	taken page.Ranges
	sums  blockSums
}

// NewMirror makes an empty one at a path on the volumes' file system.
func NewMirror(path string) (*Mirror, error) {
	file, err := openBlockFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return nil, err
	}
	return &Mirror{file: file, sums: blockSums{}}, nil
}

// Forget says that the base has changed in some blocks.
func (m *Mirror) Forget(changed page.Ranges) {
	for _, r := range changed {
		m.held.remove(r)
	}
}

// Held returns how many bytes of the base it has.
func (m *Mirror) Held() uint64 { return m.held.ranges().Len() }

// Fill copies what the mirror lacks of base. After an error it has some of that.
func (m *Mirror) Fill(ctx context.Context, base page.Space) error {
	present := base.Present()
	for _, r := range m.taken.Subtract(present) {
		if err := m.file.free(r); err != nil {
			return err
		}
	}
	m.taken = present
	want := present.Subtract(m.held.ranges())
	if err := room.Of(m.file.file.Name()).CheckCache(int64(want.Len())); err != nil {
		return err
	}
	write := m.file.write
	if want.Len() > bulkFill {
		write = m.writeThrough()
	}
	return base.Load(ctx, want, func(p []byte, off uint64) error {
		m.mu.Lock() // A file takes one write at a time, and others would spin.
		defer m.mu.Unlock()
		err := write(p, off)
		if err == nil {
			m.sums.note(p, off)
			m.held.add(span(p, off))
		}
		return err
	})
}

// A Fill of over bulkFill bytes leaves at most fillBehind of them dirty. With gigabytes the kernel would throttle every writer to the disk.
const bulkFill, fillBehind = 256 << 20, 8 << 20

// writeThrough returns a write for such a Fill.
func (m *Mirror) writeThrough() func([]byte, uint64) error {
	cache, _ := newHostCache(m.file) // Only its advice on reads can fail.
	dirty := 0
	return func(p []byte, off uint64) error {
		err := cache.write(p, off)
		if dirty += len(p); err == nil && dirty >= fillBehind {
			if dirty, err = 0, cache.writeBack(); err != nil {
				m.held = blockSet{} // The disk may have lost any of them, and will not say so again.
			}
		}
		return err
	}
}

// Close removes the mirror, unless a volume has taken its file. M may be nil.
func (m *Mirror) Close() {
	if m != nil && m.file.file.Close() == nil {
		_ = os.Remove(m.file.file.Name()) // Otherwise it goes with its directory.
	}
}

// handOver makes the mirror the block file of the volume in dir. M may be nil.
func (m *Mirror) handOver(dir string) (page.Ranges, blockSums) {
	if m == nil || os.Rename(m.file.file.Name(), filepath.Join(dir, blocksFile)) != nil {
		return nil, nil
	}
	m.file.file.Close() // So that no Fill can reach a volume.
	return m.held.ranges(), m.sums
}

// blockSums has a CRC of each block, by the offset of each sumSpan of them.
type blockSums map[uint64][]byte

const sumSpan = 4 << 20

var castagnoli = sync.OnceValue(func() *crc32.Table { return crc32.MakeTable(crc32.Castagnoli) })

func (s blockSums) at(off uint64) []byte {
	first := off - off%sumSpan
	if s[first] == nil {
		s[first] = make([]byte, sumSpan/page.Size*crc32.Size)
	}
	return s[first][(off-first)/page.Size*crc32.Size:]
}

func (s blockSums) note(p []byte, off uint64) {
	for i := uint64(0); i < uint64(len(p)); i += page.Size {
		binary.NativeEndian.PutUint32(s.at(off+i), crc32.Checksum(p[i:][:page.Size], castagnoli()))
	}
}

// match reports whether p is as it was noted. Precondition: all of it was.
func (s blockSums) match(p []byte, off uint64) bool {
	for i := uint64(0); i < uint64(len(p)); i += page.Size {
		if binary.NativeEndian.Uint32(s.at(off+i)) != crc32.Checksum(p[i:][:page.Size], castagnoli()) {
			return false
		}
	}
	return true
}

// useMirror says that the storage should have some of the base's blocks already.
func (d *disk) useMirror(held page.Ranges, sums blockSums) {
	d.sums = sums
	for _, r := range held {
		d.mirrored.add(r)
	}
}

// readMirrored fills some mirrored blocks of p, which starts at off, and returns those that are right.
// They are local from then on, and the others are to be fetched.
func (d *disk) readMirrored(p []byte, off uint64, blocks page.Ranges, sums blockSums) (right page.Ranges) {
	for _, r := range blocks {
		if content := part(p, off, r); d.store.read(content, r.Start) == nil && sums.match(content, r.Start) {
			right = append(right, r)
		}
	}
	d.changing.Lock()
	defer d.changing.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, all := range right {
		for _, r := range d.remote.within(all) {
			d.local.add(r)
			d.remote.remove(r)
		}
	}
	for _, r := range blocks {
		d.mirrored.remove(r)
	}
	return right
}

// checkMirror reads the mirrored blocks that nobody else has. It mostly rests, as on a slow disk readers would wait behind it.
func (d *disk) checkMirror() error {
	const step, restFactor = 128 << 10, 15
	d.mu.Lock()
	left := d.mirrored.ranges().Intersect(d.remote.ranges())
	d.mu.Unlock()
	buffer := make([]byte, min(left.Len(), step))
	began := time.Now()
	for _, r := range left {
		for off := r.Start; off < r.End; off += step {
			if err := d.read(buffer[:min(step, r.End-off)], off); err != nil && !errors.Is(err, errRemote) {
				return err
			}
			if worked := time.Since(began); worked > time.Millisecond {
				time.Sleep(min(restFactor*worked, longestRest))
				began = time.Now()
			}
		}
	}
	for _, r := range d.leaveMirror() {
		if err := d.freeUnused(r); err != nil {
			return err
		}
	}
	return nil
}

// leaveMirror returns where a mirror may have left blocks that have been discarded since.
func (d *disk) leaveMirror() (unused page.Ranges) {
	d.changing.Lock()
	defer d.changing.Unlock()
	if d.sums != nil {
		unused = d.unused(page.Range{End: d.size})
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.mirrored, d.sums = blockSet{}, nil
	return unused
}

// unused returns the runs of r that neither the disk nor its open cut has, where they are worth freeing. Precondition: changing is held.
func (d *disk) unused(r page.Range) page.Ranges {
	runs := page.Ranges{r}.Subtract(d.local.within(r)).Subtract(d.remote.within(r))
	if d.cut != nil {
		runs = runs.Subtract(d.cut.written.within(r))
	}
	return slices.DeleteFunc(runs, func(run page.Range) bool { return run.Len() < minFree })
}

func (d *disk) freeUnused(r page.Range) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	return d.free(d.unused(r))
}

// unchecked returns how many bytes of the mirror have not been read.
func (d *disk) unchecked() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.mirrored.ranges().Len()
}

// awaitReaders returns once the mirror is no longer being read in bulk, which checks it for nothing.
func (d *disk) awaitReaders() {
	const period, bulk = 2 * time.Second, 64 << 20
	for before, left := ^uint64(0), d.unchecked(); left > bulk && before-left > bulk; before, left = left, d.unchecked() {
		time.Sleep(period)
	}
}
