package stage

import "github.com/stet-run/stet/internal/base/page"

// ram hands out pages from blocks outside the Go heap, where garbage would double their cost.
type ram struct {
	budget  *Budget
	blocks  [][]byte
	reserve [][]byte // for a pause
	free    []int
}

func (r *ram) size() int64   { return int64(len(r.blocks)+len(r.reserve)) * blockSize }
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
	var block []byte
	if n := len(r.reserve); n > 0 {
		block, r.reserve = r.reserve[n-1], r.reserve[:n-1]
	} else if block = r.budget.take(); block == nil {
		return false
	}
	r.blocks = append(r.blocks, block)
	for i := range blockPages {
		r.release(len(r.blocks)*blockPages - 1 - i)
	}
	return true
}

func (r *ram) empty() {
	r.budget.give(r.blocks...)
	r.budget.give(r.reserve...)
	r.blocks, r.reserve, r.free = nil, nil, nil
}
