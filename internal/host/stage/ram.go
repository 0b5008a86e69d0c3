package stage

import (
	"time"

	"github.com/stet-run/stet/internal/base/page"
)

// ram hands out pages from blocks outside the Go heap, where garbage would double their cost.
type ram struct {
	budget   *Budget
	blocks   [][]byte
	reserve  [][]byte // for a pause
	free     []int
	promised int64
	// stalled is its part in the budget's, which stalling sets when it fires. That may be nil.
	stalled  int64
	stalling *time.Timer
}

func (r *ram) size() int64   { return int64(len(r.blocks)+len(r.reserve)) * blockSize }
func (r *ram) hasFree() bool { return len(r.free) > 0 }
func (r *ram) release(i int) { r.free = append(r.free, i) }

func (r *ram) pages(i, n int) []byte {
	return r.blocks[i/blockPages][i%blockPages*page.Size:][:n*page.Size]
}

func (r *ram) take() int {
	i := r.free[len(r.free)-1]
	r.free = r.free[:len(r.free)-1]
	return i
}

// takeBlock returns a block of the budget's, or nil. Only an urgent one may be beyond the stage's share.
func (r *ram) takeBlock(urgent bool) []byte {
	held, promised := r.size(), r.promised > 0
	if urgent {
		held = -1
	}
	if promised {
		r.promised -= blockSize
	}
	return r.budget.take(held, promised)
}

// grow adds a block, and reports whether the budget and the kernel allowed it.
func (r *ram) grow(urgent bool) bool {
	var block []byte
	if n := len(r.reserve); n > 0 {
		block, r.reserve = r.reserve[n-1], r.reserve[:n-1]
	} else if block = r.takeBlock(urgent); block == nil {
		return false
	}
	r.blocks = append(r.blocks, block)
	for i := range blockPages {
		r.release(len(r.blocks)*blockPages - 1 - i)
	}
	return true
}

func (r *ram) forgo() {
	if r.promised > 0 {
		r.budget.forgo(r.promised)
		r.promised = 0
	}
}

func (r *ram) unstall() {
	if r.stalling != nil {
		r.stalling.Stop()
	}
	if r.stalled > 0 {
		r.budget.stall(-r.stalled)
	}
	r.stalled, r.stalling = 0, nil
}

func (r *ram) empty() {
	r.unstall()
	r.forgo()
	r.budget.give(r.blocks...)
	r.budget.give(r.reserve...)
	r.blocks, r.reserve, r.free = nil, nil, nil
}
