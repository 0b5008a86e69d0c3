package tunnel

import (
	"sync"
	"sync/atomic"
)

const (
	// usualRetention and durableRetention bound the input that a node retains for one actor.
	usualRetention, durableRetention = 4 << 20, 32 << 20
	// reserve is what a durable stream may retain whatever the others do.
	reserve = freeBacklog
)

// A RetentionPool is the memory in which a node retains input. Goroutines may share it.
type RetentionPool struct {
	// Size must not change once it is in use.
	Size int
	used atomic.Int64
}

// Used returns how many bytes are retained.
func (p *RetentionPool) Used() int { return int(p.used.Load()) }

// A Retention is one actor's share of a pool.
type Retention struct {
	pool *RetentionPool
	used atomic.Int64

	mu sync.Mutex // Taken before an Anchor's.
	// anchors has those that are not closed.
	anchors map[*Anchor]bool
}

// Share returns a new share, for all the streams of one actor.
func (p *RetentionPool) Share() *Retention { return &Retention{pool: p, anchors: map[*Anchor]bool{}} }

func (r *Retention) add(bytes int) {
	r.used.Add(int64(bytes))
	r.pool.used.Add(int64(bytes))
}

// exceeds reports whether the actor has more than limit, or than is still free.
func (r *Retention) exceeds(limit int) bool {
	return int(r.used.Load()) > min(limit, r.pool.Size-r.pool.Used())
}

// trim takes the oldest input from the largest streams, which then cannot outlive a failover until a later commit.
func (r *Retention) trim() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.exceeds(usualRetention) {
		var largest *Anchor
		most := 0
		for a := range r.anchors {
			if size := int(a.size.Load()); size > most {
				largest, most = a, size
			}
		}
		if largest == nil || !largest.dropOldest(ackBytes) {
			return
		}
	}
}

// A replay holds the bytes of a stream from start to end.
type replay struct {
	start, end uint64
	// blocks are aligned to offsets in the stream.
	blocks [][]byte
}

// extend appends the bytes up to an offset, as far as take gives them.
func (r *replay) extend(to uint64, take func(p []byte, offset uint64) int) {
	for r.end < to {
		at := r.end % bufferSize
		if len(r.blocks) <= int(r.end/bufferSize-r.start/bufferSize) {
			r.blocks = append(r.blocks, Buffers.Get())
		}
		n := take(r.blocks[len(r.blocks)-1][at:min(bufferSize, at+to-r.end)], r.end)
		if r.end += uint64(n); n == 0 {
			return
		}
	}
}

// drop forgets the bytes before an offset, which may lie past the end.
func (r *replay) drop(before uint64) {
	if before <= r.start {
		return
	}
	n := len(r.blocks)
	if before < r.end {
		n = int(before/bufferSize - r.start/bufferSize)
	}
	for i, block := range r.blocks[:n] {
		Buffers.Put(block)
		r.blocks[i] = nil
	}
	r.start, r.end, r.blocks = before, max(r.end, before), r.blocks[n:]
}

func (r *replay) read(p []byte, offset uint64) int {
	if offset < r.start {
		return 0
	}
	return copy(p[:min(uint64(len(p)), r.end-offset)], r.blocks[offset/bufferSize-r.start/bufferSize][offset%bufferSize:])
}
