package snapshot

import (
	"bytes"
	"fmt"

	"github.com/minio/minlz"

	"github.com/stet-run/stet/internal/base/page"
)

// A frameCodec compresses pages into dst. It may return nil if they are best stored as they are.
type frameCodec func(pages []byte, dst *frameBuffer) []byte

func (w *Writer) codec() frameCodec {
	if w.image {
		return zstdFrame
	}
	return minlzFrame
}

func zstdFrame(pages []byte, dst *frameBuffer) []byte { return compress(pages, dst[:0]) }

// minlzFrame decodes what it has encoded, which adds a sixth to its time. A frame's checksum is
// of the stored bytes, so a fault of the encoder would otherwise show only in a restore.
func minlzFrame(pages []byte, dst *frameBuffer) []byte {
	stored := minlz.TryEncode(dst[:0], pages, minlz.LevelFastestSIMD)
	if stored == nil {
		return nil
	}
	scratch := frameBuffers.Get()
	defer frameBuffers.Put(scratch)
	if back, err := decodeFrame(stored, scratch); err != nil || !bytes.Equal(back, pages) {
		return nil
	}
	return stored
}

// decodeFrame undoes either codec. A MinLZ block begins with a zero, which no zstd frame does.
func decodeFrame(stored []byte, dst *frameBuffer) ([]byte, error) {
	if stored[0] == 0 {
		return minlz.Decode(dst[:0], stored)
	}
	return decompress(stored, dst[:0])
}

// decode returns the pages of a frame, given its stored bytes. They lie in those or in scratch.
func (f *frame) decode(stored []byte, scratch *frameBuffer) (pages []byte, err error) {
	size := int(f.pages) * page.Size
	if len(stored) == size {
		return stored, nil
	}
	if pages, err = decodeFrame(stored, scratch); err != nil || len(pages) != size {
		return nil, fmt.Errorf("%w: %s at %d does not hold %d pages", ErrCorrupt, f.Key, f.Offset, f.pages)
	}
	return pages, nil
}
