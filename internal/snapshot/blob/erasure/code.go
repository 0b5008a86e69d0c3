// Package erasure cuts an object into shards, of which any [Code.Data] give it back. It does no I/O.
//
// The first shards are the object's own bytes in order, so a small range is read from one of them. The others are Reed-Solomon parity.
package erasure

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// A Code says into how many shards of each kind an object is cut. It is stored.
type Code struct {
	_            struct{} `cbor:",toarray"`
	Data, Parity int
}

// The codes in use. Over three zones, Narrow and Wide outlive a zone and two more disks. A store of version 5 writes
// the two others, which take as many nodes and outlive one disk less.
var (
	Narrow, Wide     = Code{Data: 4, Parity: 5}, Code{Data: 6, Parity: 6}
	NarrowV5, WideV5 = Code{Data: 5, Parity: 4}, Code{Data: 7, Parity: 5}
)

// Copies returns the code whose n shards are each the whole object.
func Copies(n int) Code { return Code{Data: 1, Parity: n - 1} }

// IsCopies reports whether each shard is the whole object.
func (c Code) IsCopies() bool { return c.Data == 1 }

// Valid reports whether the other methods may be called.
func (c Code) Valid() bool { return c.Data > 0 && c.Parity > 0 && max(c.Data, c.Parity) <= 32 }

// Shards returns the number of all shards.
func (c Code) Shards() int { return c.Data + c.Parity }

// PerZone returns how many shards a zone may hold.
func (c Code) PerZone() int { return c.Shards() / 3 }

// Quorum returns how many shards must be synced before an object is acknowledged. They outlive any zone.
func (c Code) Quorum() int {
	if c.IsCopies() {
		return 2
	}
	return c.Shards() - 1
}

// shardUnit is the width of the vector instructions.
const shardUnit = 64

// ShardSize returns the length of each shard of an object.
func (c Code) ShardSize(size int64) int64 {
	if c.IsCopies() {
		return size
	}
	row := int64(c.Data) * shardUnit
	return (size + row - 1) / row * shardUnit
}

var encoders sync.Map // by Code

func (c Code) encoder() reedsolomon.Encoder {
	known, ok := encoders.Load(c)
	if !ok {
		// The default matrix is part of the stored format.
		encoder, err := reedsolomon.New(c.Data, c.Parity, reedsolomon.WithMaxGoroutines(1))
		if err != nil {
			panic(err)
		}
		known, _ = encoders.LoadOrStore(c, encoder)
	}
	return known.(reedsolomon.Encoder)
}

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// borrow returns size bytes that hold anything.
func borrow(size int) (p []byte, release func()) {
	buffer := scratch.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	return *buffer, func() { scratch.Put(buffer) }
}

// Encode returns the shards of data, which is not empty. They share its memory, and must not be touched after release.
func (c Code) Encode(data []byte) (shards [][]byte, release func()) {
	if c.IsCopies() {
		return slices.Repeat([][]byte{data}, c.Shards()), func() {}
	}
	size := int(c.ShardSize(int64(len(data))))
	whole := len(data) / size * size
	buffer, release := borrow(c.Shards()*size - whole)
	clear(buffer[copy(buffer, data[whole:]) : c.Data*size-whole])
	shards = slices.AppendSeq(slices.Collect(slices.Chunk(data[:whole], size)), slices.Chunk(buffer, size))
	_ = c.encoder().Encode(shards) // It fails only for shards of the wrong number or size.
	return shards, release
}

// Sum returns a shard's CRC32C.
func Sum(shard []byte) uint32 { return crc32.Checksum(shard, crc32.MakeTable(crc32.Castagnoli)) }

// A Folder computes a shard's fold, which is the XOR of its 64-bit words. The zero value is ready.
type Folder struct {
	sum [4096]byte
	at  int
}

// Write takes the shard's next bytes, and never fails.
func (f *Folder) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := subtle.XORBytes(f.sum[f.at:], f.sum[f.at:], rest)
		rest, f.at = rest[n:], (f.at+n)%len(f.sum)
	}
	return len(p), nil
}

// Fold returns the fold of what was written.
func (f *Folder) Fold() (fold uint64) {
	for word := range slices.Chunk(f.sum[:], 8) {
		fold ^= binary.LittleEndian.Uint64(word)
	}
	return fold
}

// FoldOf returns the fold of a whole shard.
func FoldOf(shard []byte) uint64 {
	var f Folder
	_, _ = f.Write(shard)
	return f.Fold()
}

// Complete returns the folds of all of an object's shards, unless those given, by their index, cannot be of one object. It needs more than c.Data of them.
// The code is linear, so the folds of the parity are the parity of the folds. That checks a writer's parity without bringing the shards together.
func (c Code) Complete(folds map[int]uint64) (all []uint64, consistent bool) {
	words := make([][]byte, c.Shards())
	for i, fold := range folds {
		words[i] = binary.LittleEndian.AppendUint64(nil, fold)
	}
	if c.encoder().Reconstruct(words) != nil {
		return nil, false
	}
	for _, word := range words {
		all = append(all, binary.LittleEndian.Uint64(word))
	}
	consistent, _ = c.encoder().Verify(words)
	return all, consistent
}
