package format

import (
	"bytes"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// A Delta is a byte string as its difference from another, its base.
type Delta struct {
	// Steps has three numbers for each: the literal bytes to take, then the offset and length of what to copy from the base.
	Steps    []uint64 `json:"steps"`
	Literals []byte   `json:"literals"`
	// Sum is the checksum of the result.
	Sum uint64 `json:"sum"`
}

// matchSize is the length of the blocks by which a base is searched.
const matchSize = 32

// A Differ makes deltas against one base of under 4 GiB, which nobody may change. Goroutines may share it.
type Differ struct {
	base   []byte
	blocks []uint32 // their offsets, by hash
}

// NewDiffer indexes a base.
func NewDiffer(base []byte) *Differ {
	d := &Differ{base: base, blocks: make([]uint32, 2<<bits.Len(uint(len(base)/matchSize)))}
	for at := len(base)/matchSize*matchSize - matchSize; at >= 0; at -= matchSize {
		*d.slot(base[at:]) = uint32(at)
	}
	return d
}

func (d *Differ) slot(p []byte) *uint32 {
	return &d.blocks[xxh3.Hash(p[:matchSize])&uint64(len(d.blocks)-1)]
}

// Diff returns the delta that gives p.
func (d *Differ) Diff(p []byte) Delta {
	delta, done := Delta{Sum: xxh3.Hash(p)}, 0
	step := func(start, from, n int) {
		delta.Steps, delta.Literals = append(delta.Steps, uint64(start-done), uint64(from), uint64(n)), append(delta.Literals, p[done:start]...)
		done = start + n
	}
	for at := 0; at+matchSize <= len(p); at++ {
		from := int(*d.slot(p[at:]))
		n := commonPrefix(p[at:], d.base[from:])
		if n < matchSize {
			at += max(at-done, 0) >> 12 * matchSize // The longer nothing matches, the wider it steps. It still tries every alignment.
			continue
		}
		start := max(at, done)
		for start > done && from+start > at && p[start-1] == d.base[from+start-at-1] {
			start--
		}
		step(start, from+start-at, at+n-start)
		at = done - matchSize // A block across the end finds the right place among many that are alike.
	}
	step(len(p), 0, 0)
	return delta
}

func commonPrefix(a, b []byte) (n int) {
	const stride = 64
	most := min(len(a), len(b))
	for n+stride <= most && bytes.Equal(a[n:n+stride], b[n:n+stride]) {
		n += stride
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

// Apply undoes [Differ.Diff]. Any error is an [ErrCorrupt].
func (d Delta) Apply(base []byte) ([]byte, error) {
	p, size := make([]byte, 0, len(base)+len(d.Literals)), uint64(len(base))
	for ; len(d.Steps) >= 3; d.Steps = d.Steps[3:] {
		literal, from, n := d.Steps[0], d.Steps[1], d.Steps[2]
		if literal > uint64(len(d.Literals)) || from > size || n > size-from || len(p) > MaxRecord {
			break
		}
		p, d.Literals = append(append(p, d.Literals[:literal]...), base[from:from+n]...), d.Literals[literal:]
	}
	if len(d.Steps) > 0 || xxh3.Hash(p) != d.Sum {
		return nil, fmt.Errorf("%w: a delta does not fit its base", ErrCorrupt)
	}
	return p, nil
}
