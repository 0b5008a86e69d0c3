package snapshot

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/base/version"
)

// maxRecord bounds a state, a layer or a manifest, compressed or not.
const maxRecord = 1 << 30

// The options below are constant, so their errors are impossible.
var (
	encoders = pool.Pool[zstd.Encoder]{New: func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(frameBytes), zstd.WithLowerEncoderMem(true))
		return e
	}}
	decoders = pool.Pool[zstd.Decoder]{New: func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxRecord))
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
}

func (ref Ref) verify(stored []byte) error {
	if xxh3.Hash(stored) != ref.Sum {
		return fmt.Errorf("%w: %s at %d: checksum mismatch", ErrCorrupt, ref.Key, ref.Offset)
	}
	return nil
}

// A manifest names everything in one generation.
type manifest struct {
	Version    int             `json:"version"`
	Generation uint64          `json:"generation"`
	CutAt      time.Time       `json:"cut_at"`
	Needs      json.RawMessage `json:"needs"`
	Footprint  Footprint       `json:"footprint,omitempty"`
	State      Ref             `json:"state"`
	// Layers are the index, bottom first.
	Layers []Ref `json:"layers"`
	// Packs are all the objects that the generation reads, by key.
	Packs map[string]packInfo `json:"packs"`
}

type packInfo struct {
	Size       uint64 `json:"size"`
	Generation uint64 `json:"generation"`
}

func encodeRecord(v any) ([]byte, error) {
	plain, err := encoding.Marshal(v)
	if err != nil {
		return nil, err
	}
	if len(plain) > maxRecord/2 {
		return nil, fmt.Errorf("a record of %d bytes is too large to save", len(plain))
	}
	return compress(plain, nil), nil
}

func decodeRecord(stored []byte, v any) error {
	plain, err := decompress(stored, nil)
	if err == nil {
		err = decoding.Unmarshal(plain, v)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}

// record reads and decodes what ref names.
func (r *Repo) record(ctx context.Context, ref Ref, v any) error {
	if ref.Length > maxRecord {
		return fmt.Errorf("%w: a record of %d bytes", ErrCorrupt, ref.Length)
	}
	stored := make([]byte, ref.Length)
	if err := r.fetch(ctx, ref.Key, stored, ref.Offset, func() error { return ref.verify(stored) }); err != nil {
		return err
	}
	if r.cache != "" {
		_ = r.writeCache(ref.Key, stored, ref.Offset) // The next reader then asks the store.
	}
	return decodeRecord(stored, v)
}

func (r *Repo) manifest(ctx context.Context, ref Ref) (m manifest, err error) {
	if err := r.record(ctx, ref, &m); err != nil {
		return m, fmt.Errorf("fetch manifest: %w", err)
	}
	return m, version.Record.Check(m.Version)
}
