package format

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/base/spec"
)

// Reads returns the keys that the generation with this manifest, stored at ref, cannot do without.
func (m *Manifest) Reads(ref Ref) []string {
	keys := slices.Collect(maps.Keys(m.Packs))
	if ref != (Ref{}) {
		keys = append(keys, ref.Key)
	}
	return keys
}

// MaxRecord bounds a state, a layer or a manifest, compressed or not.
const MaxRecord = 1 << 30

// The options below are constant, so their errors are impossible.
var (
	encoders = pool.Pool[zstd.Encoder]{New: func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(FrameBytes), zstd.WithLowerEncoderMem(true))
		return e
	}}
	decoders = pool.Pool[zstd.Decoder]{New: func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxRecord))
		return d
	}}
	encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode()
	decoding, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()
)

// compress appends plain, compressed, to dst. The library's own sharing would keep an
// encoder's buffers for each processor, however few are in use.
func compress(plain, dst []byte) []byte {
	e := encoders.Get()
	defer encoders.Put(e)
	return e.EncodeAll(plain, dst)
}

func decompress(stored, dst []byte) ([]byte, error) {
	d := decoders.Get()
	defer decoders.Put(d)
	return d.DecodeAll(stored, dst)
}

// A Ref names a stretch of a pack and its checksum. The zero value names nothing.
type Ref struct {
	Key    string `json:"key"`
	Offset uint64 `json:"offset"`
	Length uint64 `json:"length"`
	Sum    uint64 `json:"sum,string"`
	// KeyID says how the stretch is encrypted. Length and Sum are of the bytes as they are stored.
	KeyID KeyID `json:"key_id,omitempty"`
}

// Verify returns an [ErrCorrupt] unless stored has the checksum of ref.
func (ref Ref) Verify(stored []byte) error {
	if xxh3.Hash(stored) != ref.Sum {
		return fmt.Errorf("%w: %s at %d: checksum mismatch", ErrCorrupt, ref.Key, ref.Offset)
	}
	return nil
}

// A Manifest names everything in one generation.
type Manifest struct {
	Version    int             `json:"version"`
	Generation uint64          `json:"generation"`
	CutAt      time.Time       `json:"cut_at"`
	Needs      json.RawMessage `json:"needs"`
	Footprint  Footprint       `json:"footprint,omitempty"`
	State      Ref             `json:"state"`
	// StateBase, if not zero, is an earlier generation's whole state, and State is a [Delta] against that.
	StateBase Ref `json:"state_base,omitzero"`
	// Layers are the index, bottom first.
	Layers []Ref `json:"layers"`
	// Packs are all the objects that the generation reads, by key.
	Packs map[string]PackInfo `json:"packs"`
}

// A PackInfo is a pack's size, and the first generation that read it.
type PackInfo struct {
	Size       uint64 `json:"size"`
	Generation uint64 `json:"generation"`
}

// EncodeRecord returns v as compressed CBOR.
func EncodeRecord(v any) ([]byte, error) {
	plain, err := encoding.Marshal(v)
	if err != nil {
		return nil, err
	}
	if len(plain) > MaxRecord/2 {
		return nil, fmt.Errorf("a record of %d bytes is too large to save", len(plain))
	}
	return compress(plain, nil), nil
}

// DecodeRecord undoes [EncodeRecord]. Any error is an [ErrCorrupt].
func DecodeRecord(stored []byte, v any) error {
	return decodeRecord(decompress, stored, v)
}

// DecodeRecordUpTo is for a record from a stranger, and refuses one that expands beyond limit.
func DecodeRecordUpTo(limit uint64, stored []byte, v any) error {
	d, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(limit))
	if err != nil {
		return err
	}
	defer d.Close()
	return decodeRecord(d.DecodeAll, stored, v)
}

func decodeRecord(expand func(stored, dst []byte) ([]byte, error), stored []byte, v any) error {
	plain, err := expand(stored, nil)
	if err == nil {
		err = decoding.Unmarshal(plain, v)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}

// ErrCorrupt means that stored bytes fail their checksum or make no sense.
var ErrCorrupt = errors.New("corrupt snapshot")

// A Footprint is the bytes that an actor took of its worker at a cut. It is zero if that was not recorded.
type Footprint struct {
	Memory int64 `json:"memory,omitempty"`
	// Swapped is the part of Memory that was in swap, and that a restore may put there again.
	Swapped int64 `json:"swapped,omitempty"`
	Disk    int64 `json:"disk,omitempty"`
	// Files is the part of Disk that a restore needs, if that was recorded. It has no copies, and nothing that fallocate has only set aside.
	Files int64 `json:"files,omitempty"`
	// Limit is the one on memory that it had, if that was recorded.
	Limit int64 `json:"limit,omitempty"`
}

// Cold returns the part of Memory for which a worker with room in its swap needs no memory. The rest of Swapped is slack, for when the actor wakes.
func (f Footprint) Cold() int64 {
	const slackShare = 16
	swapped := max(0, min(f.Swapped, f.Memory))
	return swapped - swapped/slackShare
}

// MostlySwapped reports whether the actor was waiting on a worker that reclaims.
func (f Footprint) MostlySwapped() bool { return f.Cold() > f.Memory/2 }

// MemoryToRestore returns the limit under which a generation is rebuilt. One that was cut before the actor's was lowered may need more.
func (f Footprint) MemoryToRestore(limit int64) int64 {
	return max(limit, min(f.Limit, spec.MemoryFor(f.Memory)))
}

// IsRecent reports whether a pack is from one of the last few generations.
func (m *Manifest) IsRecent(pack PackInfo) bool {
	const few = 8
	return pack.Generation+few > m.Generation
}
