package stage

import (
	"io"
	"sync"
)

const (
	pieceSize = 128 << 10
	maxPieces = 64
)

// A cache turns small reads of a spill file into large ones. Each round of
// copying wrote its pages in order, so a reader needs one piece for each round.
// Goroutines may share it.
type cache struct {
	mu     sync.Mutex
	pieces []*piece // the most recently used first
}

type piece struct {
	wanted int64 // the offset that it is for; the cache's lock guards it

	mu     sync.Mutex
	loaded int64 // the offset that data is from, or -1
	data   []byte
}

// read fills p from off. p must lie within one piece.
func (c *cache) read(file io.ReaderAt, p []byte, off int64) (int, error) {
	start := off / pieceSize * pieceSize
	pc := c.find(start)
	pc.mu.Lock()
	defer pc.mu.Unlock()
	if pc.loaded != start {
		pc.loaded = -1
		if _, err := file.ReadAt(pc.data, start); err != nil {
			return 0, err
		}
		pc.loaded = start
	}
	return copy(p, pc.data[off-start:]), nil
}

func (c *cache) find(start int64) *piece {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := 0
	for i < len(c.pieces) && i < maxPieces-1 && c.pieces[i].wanted != start {
		i++
	}
	if i == len(c.pieces) {
		c.pieces = append(c.pieces, &piece{loaded: -1, data: Buffer(pieceSize)})
	}
	pc := c.pieces[i]
	copy(c.pieces[1:], c.pieces[:i])
	c.pieces[0], pc.wanted = pc, start
	return pc
}

func (c *cache) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pieces = nil
}
