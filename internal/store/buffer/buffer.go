// Package buffer lends the store's nodes the memory for bodies on their way to the disk.
package buffer

import (
	"math/bits"
	"sync"
)

// unit is a little over a power of two, so that a pack of such a size fits with its checksums.
const unit = 17 << 8

// pools[i] holds buffers of 2^i units.
var pools [14]sync.Pool

func class(size int64) int { return bits.Len64(uint64(max(size-1, 0) / unit)) }

// Room returns how much memory a buffer of size bytes takes.
func Room(size int64) int64 { return unit << class(size) }

// Get returns size bytes, at most 32 MiB, that hold anything. They must not be touched after release.
func Get(size int64) (p []byte, release func()) {
	pool := &pools[class(size)]
	buf, ok := pool.Get().(*[]byte)
	if !ok {
		buf = new(make([]byte, Room(size)))
	}
	return (*buf)[:size], func() { pool.Put(buf) }
}
