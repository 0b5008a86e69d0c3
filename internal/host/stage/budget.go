package stage

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

const (
	blockSize  = 2 << 20 // one huge page
	blockPages = blockSize / page.Size
	// idleLife is about how long a budget keeps memory that no stage uses.
	idleLife = 10 * time.Second
	// spillDepth is how many writes a node's stages queue at the disk, where actors' reads wait behind them.
	spillDepth = 2
)

// A Budget bounds the memory of all stages of a node. Goroutines may share it.
//
// It keeps freed memory for a while, within that bound. On a virtual machine that
// hands free pages back to its host, fresh memory can be thirty times slower to fill.
type Budget struct {
	total int64
	// spilling holds a value for each write to disk that no pause waits for.
	spilling chan struct{}

	mu       sync.Mutex
	used     int64
	idle     [][]byte // the longest idle first
	unneeded int      // how many of those have stayed idle since the last trim
	trimming bool
}

// NewBudget returns a budget of so many bytes. With zero, every page spills.
func NewBudget(bytes int64) *Budget {
	return &Budget{total: bytes, spilling: make(chan struct{}, spillDepth)}
}

// Used returns the bytes that stages hold now.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

func (b *Budget) room() (total, idle int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.total - b.used, int64(len(b.idle)) * blockSize
}

// take returns a block with any content, or nil if the budget or the kernel has none.
func (b *Budget) take() (block []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used+blockSize > b.total {
		return nil
	}
	if n := len(b.idle); n > 0 {
		block, b.idle, b.unneeded = b.idle[n-1], b.idle[:n-1], min(b.unneeded, n-1)
	} else {
		var err error
		if block, err = unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
			return nil
		}
		_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // only for speed
	}
	b.used += blockSize
	return block
}

func (b *Budget) give(blocks ...[]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= int64(len(blocks)) * blockSize
	b.idle = append(b.idle, blocks...)
	b.trimLaterLocked()
}

func (b *Budget) trimLaterLocked() {
	if !b.trimming && len(b.idle) > 0 {
		b.trimming, b.unneeded = true, len(b.idle)
		time.AfterFunc(idleLife, b.trim)
	}
}

func (b *Budget) trim() {
	b.mu.Lock()
	gone := b.idle[:b.unneeded]
	b.idle, b.trimming = slices.Clone(b.idle[b.unneeded:]), false
	b.trimLaterLocked()
	b.mu.Unlock()
	for _, block := range gone {
		_ = unix.Munmap(block) // cannot fail for a whole mapping
	}
}
