package blob

import (
	"errors"
	"net"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
)

// A batch is a POST to BUCKET?commit. Its body is a CBOR array of entries, and then their packs.
// The answer is a CBOR sequence of outcomes, in the order in which they became known.
const (
	// BatchHeader is present in the answers of a store that takes batches.
	BatchHeader = "Stet-Batches"
	// MaxBatch bounds the body of a batch, and maxEntries its commits.
	MaxBatch   = 8 << 20
	maxEntries = 512
)

// A BatchEntry is a [Commit] as it travels.
type BatchEntry struct {
	Key string `cbor:"1,keyasint,omitempty"`
	// Data is a zstd frame of Size bytes.
	Data     []byte   `cbor:"2,keyasint,omitempty"`
	Size     int64    `cbor:"3,keyasint,omitempty"`
	Absent   bool     `cbor:"4,keyasint,omitempty"`
	ETag     string   `cbor:"5,keyasint,omitempty"`
	PackKey  string   `cbor:"6,keyasint,omitempty"`
	PackSize int      `cbor:"7,keyasint,omitempty"`
	Pack     []byte   `cbor:"-"`
	Drop     []string `cbor:"8,keyasint,omitempty"`
}

// An Outcome is the answer to one entry of a batch.
type Outcome struct {
	Index int    `cbor:"1,keyasint"`
	ETag  string `cbor:"2,keyasint,omitempty"`
	// Code is S3's for a failure, and Unsent says that the swap can never land.
	Code    string `cbor:"3,keyasint,omitempty"`
	Message string `cbor:"4,keyasint,omitempty"`
	Unsent  bool   `cbor:"5,keyasint,omitempty"`
}

// The options are constant, so their errors are impossible.
var (
	headEncoders = sync.Pool{New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(64<<10), zstd.WithLowerEncoderMem(true), zstd.WithZeroFrames(true))
		return e
	}}
	headDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxCarried))
)

// Expand returns what the Data of an entry stands for.
func Expand(data []byte) ([]byte, error) { return headDecoder.DecodeAll(data, nil) }

func newBatchEntry(c Commit) BatchEntry {
	e := BatchEntry{Key: c.Key, Size: int64(len(c.Data)), Absent: c.Absent, ETag: c.ETag, PackKey: c.PackKey, PackSize: len(c.Pack), Pack: c.Pack, Drop: c.Drop}
	if c.Key != "" {
		encoder := headEncoders.Get().(*zstd.Encoder)
		defer headEncoders.Put(encoder)
		e.Data = encoder.EncodeAll(c.Data, nil)
	}
	return e
}

// weight is at least what an entry adds to a batch.
func (e BatchEntry) weight() int {
	n := 64 + len(e.Key) + len(e.Data) + len(e.ETag) + len(e.PackKey) + len(e.Pack)
	for _, key := range e.Drop {
		n += len(key) + 3
	}
	return n
}

func encodeBatch(entries []BatchEntry) net.Buffers {
	list, _ := cbor.Marshal(entries) // Plain data cannot fail.
	body := net.Buffers{list}
	for _, e := range entries {
		body = append(body, e.Pack)
	}
	return body
}

var errBatch = errors.New("the batch is malformed")

// DecodeBatch returns the entries of a batch, whose packs are parts of body.
func DecodeBatch(body []byte) (entries []BatchEntry, _ error) {
	packs, err := cbor.UnmarshalFirst(body, &entries)
	if err != nil || len(entries) > maxEntries {
		return nil, errBatch
	}
	for i, e := range entries {
		if e.PackSize < 0 || e.PackSize > len(packs) {
			return nil, errBatch
		}
		entries[i].Pack, packs = packs[:e.PackSize], packs[e.PackSize:]
	}
	if len(packs) > 0 {
		return nil, errBatch
	}
	return entries, nil
}
