package stage

import (
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/page"
)

// A Budget bounds the memory of all stages of a node. Goroutines may share it.
type Budget struct {
	total int64
	used  atomic.Int64
}

// NewBudget returns a budget of so many bytes. With zero, every page spills.
func NewBudget(bytes int64) *Budget { return &Budget{total: bytes} }

// Used returns the bytes that stages hold now.
func (b *Budget) Used() int64 { return b.used.Load() }

func (b *Budget) take(n int64) bool {
	for {
		used := b.used.Load()
		if used+n > b.total {
			return false
		}
		if b.used.CompareAndSwap(used, used+n) {
			return true
		}
	}
}

const (
	blockSize  = 2 << 20 // one huge page
	blockPages = blockSize / page.Size
)

// ram hands out pages from blocks outside the Go heap, where garbage would double their cost.
type ram struct {
	budget *Budget
	blocks [][]byte
	free   []int
}

func (r *ram) size() int64   { return int64(len(r.blocks)) * blockSize }
func (r *ram) hasFree() bool { return len(r.free) > 0 }
func (r *ram) release(i int) { r.free = append(r.free, i) }

func (r *ram) page(i int) []byte {
	return r.blocks[i/blockPages][i%blockPages*page.Size:][:page.Size]
}

func (r *ram) take() int {
	i := r.free[len(r.free)-1]
	r.free = r.free[:len(r.free)-1]
	return i
}

// grow adds a block, and reports whether the budget and the kernel allowed it.
func (r *ram) grow() bool {
	if !r.budget.take(blockSize) {
		return false
	}
	block, err := unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		r.budget.used.Add(-blockSize)
		return false
	}
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // only for speed
	r.blocks = append(r.blocks, block)
	for i := range blockPages {
		r.release(len(r.blocks)*blockPages - 1 - i)
	}
	return true
}

func (r *ram) empty() {
	for _, block := range r.blocks {
		_ = unix.Munmap(block) // cannot fail for a whole mapping
	}
	r.budget.used.Add(-r.size())
	r.blocks, r.free = nil, nil
}
