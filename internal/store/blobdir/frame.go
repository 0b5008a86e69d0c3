package blobdir

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/store/catalog"
)

// A blob travels and rests as frames: Block bytes (fewer in the last) and their checksum.
const (
	Block   = erasure.Block
	sumSize = 4
	Frame   = Block + sumSize
)

// ErrCorrupt means that a copy of a blob is damaged.
var ErrCorrupt = errors.New("checksum mismatch")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Blocks returns the number of blocks in size bytes.
func Blocks(size int64) int64 { return (size + Block - 1) / Block }

// Framed returns the length of size bytes as frames.
func Framed(size int64) int64 { return size + Blocks(size)*sumSize }

// Data returns a frame without its checksum.
func Data(frame []byte) []byte { return frame[:len(frame)-sumSize] }

// sum also covers a block's address, so that a good block in the wrong place fails.
func sum(blob catalog.Ticket, block int64, data []byte) uint32 {
	var seed uint64
	for _, word := range [...]uint64{uint64(blob.Node), blob.Run, blob.N, uint64(block)} {
		seed = (seed ^ word) * 0x9e3779b97f4a7c15
	}
	return crc32.Update(uint32(seed>>32), castagnoli, data)
}

// Fill reads a blob's blocks, from first on, from r into frames, whose length is [Framed] of their size.
func Fill(frames []byte, blob catalog.Ticket, first int64, r io.Reader) error {
	for block := first; len(frames) > 0; block++ {
		frame := frames[:min(Frame, len(frames))]
		data := Data(frame)
		if _, err := io.ReadFull(r, data); err != nil {
			return err
		}
		binary.LittleEndian.PutUint32(frame[len(data):], sum(blob, block, data))
		frames = frames[len(frame):]
	}
	return nil
}

// Check returns [ErrCorrupt] unless frames are a blob's, from its first on.
func Check(blob catalog.Ticket, frames []byte) error {
	var block int64
	for frame := range slices.Chunk(frames, Frame) {
		if !intact(blob, block, frame) {
			return ErrCorrupt
		}
		block++
	}
	return nil
}

func intact(blob catalog.Ticket, block int64, frame []byte) bool {
	data := Data(frame)
	return sum(blob, block, data) == binary.LittleEndian.Uint32(frame[len(data):])
}

// A Span is the blocks of an extent from First up to, but without, End.
type Span struct {
	catalog.Extent
	First, End int64
}

// Whole returns the span of all of e.
func Whole(e catalog.Extent) Span { return Span{Extent: e, End: Blocks(e.Size)} }

// Len returns the length of the span's frames.
func (s Span) Len() int64 { return min(s.End*Frame, Framed(s.Size)) - s.First*Frame }

// Unframe returns the span that holds n bytes of e from off on, and a taker of its frames that writes those bytes to w.
func Unframe(e catalog.Extent, off, n int64, w io.Writer) (_ Span, emit func(frames []byte) error) {
	skip := off % Block
	return Span{Extent: e, First: off / Block, End: Blocks(off + n)}, func(frames []byte) error {
		joined := frames[:0] // One write costs much less than one for each frame.
		for frame := range slices.Chunk(frames, Frame) {
			data := Data(frame)[skip:]
			data = data[:min(n, int64(len(data)))]
			joined, skip, n = append(joined, data...), 0, n-int64(len(data))
		}
		_, err := w.Write(joined)
		return err
	}
}

const chunkFrames = 16

var chunks = sync.Pool{New: func() any { return new([chunkFrames * Frame]byte) }}

// Verify reads the span's frames from r and hands the good ones to emit, some at a time.
// It advances First past all that it has emitted, so that another copy can supply the rest.
// If r ends early, the error is [io.ErrUnexpectedEOF].
func (s *Span) Verify(r io.Reader, emit func(frames []byte) error) error {
	buf := chunks.Get().(*[chunkFrames * Frame]byte)
	defer chunks.Put(buf)
	for s.First < s.End {
		chunk := buf[:min(int64(len(buf)), s.Len())]
		n, err := io.ReadFull(r, chunk)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		good, next := 0, s.First
		for frame := range slices.Chunk(chunk, Frame) {
			if good+len(frame) > n {
				break
			}
			if !intact(s.Blob, next, frame) {
				err = ErrCorrupt
				break
			}
			good += len(frame)
			next++
		}
		if good > 0 {
			if err := emit(chunk[:good]); err != nil {
				return err
			}
			s.First = next
		}
		if err != nil {
			return err
		}
	}
	return nil
}
