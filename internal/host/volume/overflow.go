package volume

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
)

// An overflow is a storage that can hold some blocks in memory, for which the host's disk has no room.
// So a volume on a full disk is still flushed, cut and moved. Goroutines may share it, but write, hold and spill take turns.
type overflow struct {
	disk, memory storage
	limit        uint64
	// size is that of held.
	size atomic.Uint64

	// mu is held shared while memory is read.
	mu   sync.RWMutex
	held blockSet
}

// sharedBlocks is the memory of an overflow, which follows the [counter] in the file that the worker has too.
type sharedBlocks struct{ file *os.File }

func (m sharedBlocks) read(p []byte, off uint64) error {
	_, err := m.file.ReadAt(p, int64(page.Size+off))
	return err
}

func (m sharedBlocks) write(p []byte, off uint64) error {
	_, err := m.file.WriteAt(p, int64(page.Size+off))
	return err
}

func (m sharedBlocks) free(r page.Range) error {
	return (&blockFile{file: m.file}).free(page.Range{Start: page.Size + r.Start, End: page.Size + r.End})
}

// readBoth fills p from memory where that has the blocks in held, and otherwise from disk.
func readBoth(disk, memory storage, held page.Ranges, p []byte, off uint64) error {
	want := page.Ranges{span(p, off)}
	for _, r := range held.Intersect(want) {
		if err := memory.read(part(p, off, r), r.Start); err != nil {
			return err
		}
	}
	for _, r := range want.Subtract(held) {
		if err := disk.read(part(p, off, r), r.Start); err != nil {
			return err
		}
	}
	return nil
}

func (o *overflow) read(p []byte, off uint64) error {
	if o.size.Load() == 0 {
		return o.disk.read(p, off)
	}
	o.mu.RLock()
	defer o.mu.RUnlock()
	return readBoth(o.disk, o.memory, o.held.within(span(p, off)), p, off)
}

// write is to the disk alone.
func (o *overflow) write(p []byte, off uint64) error {
	if err := o.disk.write(p, off); err != nil {
		return err
	}
	return o.drop(span(p, off))
}

func (o *overflow) free(r page.Range) error {
	if err := o.drop(r); err != nil {
		return err
	}
	return o.disk.free(r)
}

// hold is a write to memory. It fails with ENOSPC at the limit.
func (o *overflow) hold(p []byte, off uint64) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	r := span(p, off)
	more := r.Len() - o.held.within(r).Len()
	if o.size.Load()+more > o.limit {
		return unix.ENOSPC
	}
	if err := o.memory.write(p, off); err != nil {
		return err
	}
	o.held.add(r)
	o.size.Add(more)
	return nil
}

func (o *overflow) drop(r page.Range) error {
	if o.size.Load() == 0 {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.size.Add(-o.held.within(r).Len())
	o.held.remove(r)
	return o.memory.free(r)
}

func (o *overflow) ranges() page.Ranges {
	if o.size.Load() == 0 {
		return nil
	}
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.held.ranges()
}

// holds returns how many bytes of r are in memory.
func (o *overflow) holds(r page.Range) uint64 {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.held.within(r).Len()
}

// spill moves what it holds of r to the disk.
func (o *overflow) spill(r page.Range) error {
	p := make([]byte, r.Len())
	if err := o.read(p, r.Start); err != nil {
		return err
	}
	return o.write(p, r.Start)
}

// emptyOverflow moves its blocks to the disk once that has room, and returns when none is left.
func (c *control) emptyOverflow() {
	for c.overflow.size.Load() > 0 {
		if c.changes.under(room.NoOverdraft) || room.Of(c.dir).Check(stripeSize) != nil || !c.spillSome() {
			time.Sleep(time.Second)
		}
	}
}

// spillSome reports whether it has moved any blocks. Those of the open cut stay, as the worker reads them where its layout says.
func (c *control) spillSome() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.disk.changing.Lock()
	defer c.disk.changing.Unlock()
	open, _ := c.disk.layout() // There may be none.
	var moved uint64
	for _, r := range c.overflow.ranges().Subtract(open.slots(c.disk.size)) {
		if r.End = min(r.End, r.Start+stripeSize); moved >= stripeSize || c.overflow.spill(r) != nil { // The memory still has them.
			break
		}
		moved += r.Len()
	}
	return moved > 0
}

// slots returns where the blocks of a cut are, in the storage of a disk of that size.
func (l layout) slots(size uint64) page.Ranges {
	var second page.Ranges
	for _, r := range l.Second {
		second = second.Append(page.Range{Start: r.Start + size, End: r.End + size})
	}
	return l.Written.Subtract(l.Second).Union(second)
}

// A cutStorage is the server's overflow, as the worker reads a cut from it.
type cutStorage struct {
	storage
	memory sharedBlocks
	held   page.Ranges
}

func (s cutStorage) read(p []byte, off uint64) error {
	return readBoth(s.storage, s.memory, s.held, p, off)
}
