package blob

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"net"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/zstd"
)

// A commit stream begins as a signed POST to BUCKET?commit that upgrades its connection. The client then sends
// frames: a [FrameHeader], an [Entry] in CBOR, and its pack. The store sends a CBOR [Outcome] for each, in any order.
const (
	// StreamProtocol is the value of the Upgrade header.
	StreamProtocol = "stet-commits"
	// StreamsHeader is present in the answers of a store that takes commit streams.
	StreamsHeader = "Stet-Commits"
	// FrameHeaderSize is the length of a [FrameHeader], and MaxFrame bounds what follows it.
	FrameHeaderSize = 16
	MaxFrame        = 4 << 20
)

// A FrameHeader is four big-endian numbers. Sum is the CRC32C of the entry and the pack.
type FrameHeader struct{ ID, EntrySize, PackSize, Sum uint32 }

// ErrFrame means that a frame is damaged or malformed, so that nothing after it can be trusted.
var ErrFrame = errors.New("malformed frame")

// ParseFrameHeader reads the header in p.
func ParseFrameHeader(p [FrameHeaderSize]byte) (FrameHeader, error) {
	be := binary.BigEndian
	h := FrameHeader{be.Uint32(p[0:]), be.Uint32(p[4:]), be.Uint32(p[8:]), be.Uint32(p[12:])}
	if h.Size() > MaxFrame {
		return h, ErrFrame
	}
	return h, nil
}

// Size returns the length of the entry and the pack.
func (h FrameHeader) Size() int64 { return int64(h.EntrySize) + int64(h.PackSize) }

// Decode returns the entry in body, which has h.Size() bytes. Its pack is a part of body.
func (h FrameHeader) Decode(body []byte) (e Entry, _ error) {
	if crc32.Checksum(body, castagnoli) != h.Sum || cbor.Unmarshal(body[:h.EntrySize], &e) != nil {
		return e, ErrFrame
	}
	e.Pack = body[h.EntrySize:]
	return e, nil
}

// An Entry is a [Commit] as it travels.
type Entry struct {
	Key string `cbor:"1,keyasint,omitempty"`
	// Data is a zstd frame of Size bytes.
	Data    []byte   `cbor:"2,keyasint,omitempty"`
	Size    int64    `cbor:"3,keyasint,omitempty"`
	Absent  bool     `cbor:"4,keyasint,omitempty"`
	ETag    string   `cbor:"5,keyasint,omitempty"`
	PackKey string   `cbor:"6,keyasint,omitempty"`
	Pack    []byte   `cbor:"-"`
	Drop    []string `cbor:"8,keyasint,omitempty"`
	Guard   Guard    `cbor:"9,keyasint,omitzero"`
	// MaxWait is how long it may wait for admission. A node refuses it then, while its client still listens.
	MaxWait time.Duration `cbor:"7,keyasint,omitempty"`
}

// Urgent reports whether the entry only swaps a head, as a takeover does. It then waits behind no pack.
func (e Entry) Urgent() bool { return e.Key != "" && len(e.Pack) == 0 }

// Frame returns the entry as it is sent. The result shares its pack.
func (e Entry) Frame(id uint32) net.Buffers {
	entry, _ := cbor.Marshal(e) // Plain data cannot fail.
	sum := crc32.Update(crc32.Checksum(entry, castagnoli), castagnoli, e.Pack)
	header := make([]byte, 0, FrameHeaderSize)
	for _, word := range [...]uint32{id, uint32(len(entry)), uint32(len(e.Pack)), sum} {
		header = binary.BigEndian.AppendUint32(header, word)
	}
	return net.Buffers{header, entry, e.Pack}
}

// An Outcome is the answer to one frame.
type Outcome struct {
	ID   uint32 `cbor:"1,keyasint"`
	ETag string `cbor:"2,keyasint,omitempty"`
	// Code is S3's for a failure, and Unsent says that the swap can never land.
	Code    string `cbor:"3,keyasint,omitempty"`
	Message string `cbor:"4,keyasint,omitempty"`
	Unsent  bool   `cbor:"5,keyasint,omitempty"`
	// Room and Seats are as in [RoomHeader] and [GroupsHeader]. Seats is empty unless it has changed.
	Room  Room   `cbor:"6,keyasint,omitempty"`
	Seats string `cbor:"7,keyasint,omitempty"`
	// Alert says that the store has noted a lost object, of which no earlier outcome on this stream has told.
	Alert bool `cbor:"8,keyasint,omitempty"`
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

func newEntry(c Commit) Entry {
	e := Entry{Key: c.Key, Size: int64(len(c.Data)), Absent: c.Absent, ETag: c.ETag, PackKey: c.PackKey, Pack: c.Pack, Drop: c.Drop}
	if len(c.Drop) > 0 {
		e.Guard = c.Guard
	}
	if c.Key != "" {
		encoder := headEncoders.Get().(*zstd.Encoder)
		defer headEncoders.Put(encoder)
		e.Data = encoder.EncodeAll(c.Data, make([]byte, 0, len(c.Data)/4))
	}
	return e
}
