package format

import (
	"bytes"
	"fmt"

	"github.com/minio/minlz"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pool"
)

// A Codec compresses pages into dst. It may return nil if they are best stored as they are.
type Codec func(pages []byte, dst *FrameBuffer) []byte

func ZstdFrame(pages []byte, dst *FrameBuffer) []byte { return compress(pages, dst[:0]) }

// MinlzFrame decodes what it has encoded, which adds a sixth to its time. A frame's checksum is
// of the stored bytes, so a fault of the encoder would otherwise show only in a restore.
func MinlzFrame(pages []byte, dst *FrameBuffer) []byte {
	stored := minlz.TryEncode(dst[:0], pages, minlz.LevelFastestSIMD)
	if stored == nil {
		return nil
	}
	scratch := FrameBuffers.Get()
	defer FrameBuffers.Put(scratch)
	if back, err := decodeFrame(stored, scratch); err != nil || !bytes.Equal(back, pages) {
		return nil
	}
	return stored
}

// decodeFrame undoes either codec. A MinLZ block begins with a zero, which no zstd frame does.
func decodeFrame(stored []byte, dst *FrameBuffer) ([]byte, error) {
	if stored[0] == 0 {
		return minlz.Decode(dst[:0], stored)
	}
	return decompress(stored, dst[:0])
}

// Decode returns the pages of a frame, given its stored bytes. They lie in those or in scratch.
func (f *Frame) Decode(stored []byte, scratch *FrameBuffer) (pages []byte, err error) {
	size := int(f.Pages) * page.Size
	if len(stored) == size {
		return stored, nil
	}
	if pages, err = decodeFrame(stored, scratch); err != nil || len(pages) != size {
		return nil, fmt.Errorf("%w: %s at %d does not hold %d pages", ErrCorrupt, f.Key, f.Offset, f.Pages)
	}
	return pages, nil
}

// A FrameBuffer has slack, with which the decoder is faster.
type FrameBuffer [FrameBytes + 64]byte

var (
	// FrameBuffers lends them.
	FrameBuffers = pool.Pool[FrameBuffer]{}
	// ZeroFrame is a frame's worth of zeros. Nobody may write to it.
	ZeroFrame [FrameBytes]byte
)

// End returns the offset in its pack that follows the frame.
func (f *Frame) End() uint64 { return f.Offset + f.Length }

// In returns the frame's bytes in a span that begins with first.
func (f *Frame) In(span []byte, first *Frame) []byte { return span[f.Offset-first.Offset:][:f.Length] }
