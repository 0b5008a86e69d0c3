package format

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/minio/minlz"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pool"
)

// A Codec says how a frame's pages are compressed. Its values are stored.
type Codec uint8

const (
	// Unnamed is that of a frame from before format 5, whose length and first byte tell its codec.
	Unnamed Codec = iota
	// Raw is pages as they are.
	Raw
	// Zstd is a zstd frame, which is the densest.
	Zstd
	// MinLZ is a MinLZ block, which is the fastest.
	MinLZ
	codecs
)

// A KeyID names the key with which a frame or a record is encrypted. Its values are stored.
type KeyID uint64

const (
	// NoKey is that of one which is not encrypted.
	NoKey KeyID = iota
	// ObjectKey is the key that package keyring derives for the object in which it lies.
	ObjectKey
)

// CipherOverhead is what encryption adds to a frame or a record: a nonce and a tag.
const CipherOverhead = 12 + 16

// CheckKey returns an [ErrUnknown] unless this build knows the kind of key that ref names.
func (ref Ref) CheckKey() error {
	if ref.KeyID > ObjectKey {
		return fmt.Errorf("a part of %s is encrypted with key %x, and %w", ref.Key, ref.KeyID, ErrUnknown)
	}
	return nil
}

// Overhead returns how many of the bytes that ref names are not content.
func (ref Ref) Overhead() uint64 {
	if ref.KeyID == NoKey {
		return 0
	}
	return CipherOverhead
}

// ErrUnknown refuses a frame that names what this build does not know. It is not damage: a newer build reads it.
var ErrUnknown = errors.New("this build cannot read it: upgrade stet")

// checkKnown returns an [ErrUnknown] unless this build knows the frame's codec and key.
func (f *Frame) checkKnown() error {
	if f.Codec >= codecs {
		return fmt.Errorf("a frame of %s has codec %d, and %w", f.Key, f.Codec, ErrUnknown)
	}
	return f.CheckKey()
}

// Encode returns what is stored of some pages, and notes in f how many they are and how to decode them.
// It compresses them into dst with codec, and returns the pages themselves if that saves under a sixteenth.
func (f *Frame) Encode(pages []byte, codec Codec, dst *FrameBuffer) (stored []byte) {
	switch codec {
	case Zstd:
		stored = compress(pages, dst[:0])
	case MinLZ:
		stored = encodeMinLZ(pages, dst)
	}
	if stored == nil || len(stored) > len(pages)-len(pages)/16 {
		stored, codec = pages, Raw
	}
	f.Pages, f.Codec = uint32(len(pages)/page.Size), codec
	return stored
}

// encodeMinLZ decodes what it has encoded, which adds a sixth to its time. A frame's checksum is
// of the stored bytes, so a fault of the encoder would otherwise show only in a restore.
func encodeMinLZ(pages []byte, dst *FrameBuffer) []byte {
	stored := minlz.TryEncode(dst[:0], pages, minlz.LevelFastestSIMD)
	if stored == nil {
		return nil
	}
	scratch := FrameBuffers.Get()
	defer FrameBuffers.Put(scratch)
	if back, err := minlz.Decode(scratch[:0], stored); err != nil || !bytes.Equal(back, pages) {
		return nil
	}
	return stored
}

// Decode returns the pages of a frame, given its stored bytes once they are decrypted. They lie in those or in scratch.
func (f *Frame) Decode(stored []byte, scratch *FrameBuffer) (pages []byte, err error) {
	size, codec := int(f.Pages)*page.Size, f.Codec
	if codec == Unnamed {
		codec = codecOf(stored, size)
	}
	switch codec {
	case Raw:
		pages = stored
	case Zstd:
		pages, err = decompress(stored, scratch[:0])
	case MinLZ:
		pages, err = minlz.Decode(scratch[:0], stored)
	}
	if err != nil || len(pages) != size {
		return nil, fmt.Errorf("%w: %s at %d does not hold %d pages", ErrCorrupt, f.Key, f.Offset, f.Pages)
	}
	return pages, nil
}

// codecOf tells the codec of an [Unnamed] frame whose pages have that size.
func codecOf(stored []byte, size int) Codec {
	switch {
	case len(stored) == size:
		return Raw
	case stored[0] == 0: // No zstd frame begins so.
		return MinLZ
	}
	return Zstd
}

// A FrameBuffer has slack for the cipher, with which the decoder is also faster.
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
