package inject

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// This file reads and writes HTTP/2's blocks of headers. See RFC 9113 and RFC 7541.

const (
	frameHeaderSize = 9
	// firstTableSize is that of HPACK's table until a setting changes it. No side is told of more than maxTableSize.
	firstTableSize, maxTableSize = 4 << 10, 64 << 10
)

var errBadFrame = errors.New("a frame is malformed")

// A block is the fields of a HEADERS or a PUSH_PROMISE frame and its continuations.
type block struct {
	http2.FrameHeader
	// prefix is the frame's priority, or the promised stream.
	prefix []byte
	fields []hpack.HeaderField
}

// A framed direction carries frames. It decodes each block, and encodes it anew without a table.
// So no index of the actor's can name a secret, and no block's length depends on one.
type framed struct {
	*direction
	decoder *hpack.Decoder
	// limit bounds a block, before and after it is decoded.
	limit int

	// These are for writing.
	framer  *http2.Framer
	encoder *hpack.Encoder
	encoded bytes.Buffer
}

func newFramed(d *direction, limit int) *framed {
	f := &framed{direction: d, limit: limit, decoder: hpack.NewDecoder(firstTableSize, nil), framer: http2.NewFramer(d.out, nil)}
	f.decoder.SetAllowedMaxDynamicTableSize(maxTableSize)
	f.decoder.SetMaxStringLength(limit)
	f.encoder = hpack.NewEncoder(&f.encoded)
	f.encoder.SetMaxDynamicTableSize(0)
	return f
}

// peekFrame returns the header of the next frame, and leaves that to be read.
func (f *framed) peekFrame() (http2.FrameHeader, error) {
	header, err := f.in.Peek(frameHeaderSize)
	if err != nil {
		return http2.FrameHeader{}, err
	}
	return http2.ReadFrameHeader(bytes.NewReader(header))
}

func (f *framed) passFrame(h http2.FrameHeader) error {
	return f.pass(frameHeaderSize + int64(h.Length))
}

func (f *framed) dropFrame(h http2.FrameHeader) error {
	_, err := f.in.Discard(frameHeaderSize + int(h.Length))
	return err
}

func (f *framed) readPayload(h http2.FrameHeader) ([]byte, error) {
	if int(h.Length) > f.limit {
		return nil, errLongHead
	}
	frame := make([]byte, frameHeaderSize+h.Length)
	_, err := io.ReadFull(f.in, frame)
	return frame[frameHeaderSize:], err
}

// readBlock reads the one whose first frame has been peeked at.
func (f *framed) readBlock(h http2.FrameHeader) (*block, error) {
	b := &block{FrameHeader: h}
	fragment, err := f.readPayload(h)
	if err != nil {
		return nil, err
	}
	if fragment, err = b.trim(fragment); err != nil {
		return nil, err
	}
	decoded := 0
	f.decoder.SetEmitFunc(func(field hpack.HeaderField) {
		if decoded += int(field.Size()); decoded <= f.limit {
			b.fields = append(b.fields, field)
		}
	})
	for read := 0; ; {
		if _, err := f.decoder.Write(fragment); err != nil {
			return nil, err
		}
		if read += frameHeaderSize + len(fragment); max(read, decoded) > f.limit {
			return nil, errLongHead
		} else if h.Flags.Has(http2.FlagHeadersEndHeaders) {
			return b, f.decoder.Close()
		}
		if h, err = f.peekFrame(); err != nil {
			return nil, err
		} else if h.Type != http2.FrameContinuation || h.StreamID != b.StreamID {
			return nil, errBadFrame
		}
		if fragment, err = f.readPayload(h); err != nil {
			return nil, err
		}
	}
}

// trim takes the padding and the prefix off a first frame's payload.
func (b *block) trim(payload []byte) (fragment []byte, _ error) {
	const promiseSize, prioritySize = 4, 5
	if b.Flags.Has(http2.FlagHeadersPadded) {
		if len(payload) == 0 || int(payload[0]) >= len(payload) {
			return nil, errBadFrame
		}
		payload = payload[1 : len(payload)-int(payload[0])]
	}
	size := 0
	if b.Type == http2.FramePushPromise {
		size = promiseSize
	} else if b.Flags.Has(http2.FlagHeadersPriority) {
		size = prioritySize
	}
	if len(payload) < size {
		return nil, errBadFrame
	}
	b.prefix = payload[:size]
	return payload[size:], nil
}

func (f *framed) writeBlock(b *block) error {
	f.encoded.Reset()
	f.encoded.Write(b.prefix)
	for _, field := range b.fields {
		_ = f.encoder.WriteField(field) // A buffer takes all.
	}
	kind, flags := b.Type, b.Flags&^(http2.FlagHeadersPadded|http2.FlagHeadersEndHeaders)
	for f.encoded.Len() > recordSize {
		if err := f.framer.WriteRawFrame(kind, flags, b.StreamID, f.encoded.Next(recordSize)); err != nil {
			return err
		}
		kind, flags = http2.FrameContinuation, 0
	}
	return f.framer.WriteRawFrame(kind, flags|http2.FlagHeadersEndHeaders, b.StreamID, f.encoded.Bytes())
}

// passSettings lowers the size of the table that the other side may use, if that is more than its decoder here allows.
func (f *framed) passSettings(h http2.FrameHeader) error {
	const settingSize = 6
	payload, err := f.readPayload(h)
	if err != nil {
		return err
	}
	for rest := payload; len(rest) >= settingSize; rest = rest[settingSize:] {
		if http2.SettingID(binary.BigEndian.Uint16(rest)) == http2.SettingHeaderTableSize {
			binary.BigEndian.PutUint32(rest[2:], min(binary.BigEndian.Uint32(rest[2:]), maxTableSize))
		}
	}
	return f.framer.WriteRawFrame(h.Type, h.Flags, h.StreamID, payload)
}
