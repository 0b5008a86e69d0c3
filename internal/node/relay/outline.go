package relay

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"

	"golang.org/x/net/http2"
)

// An outline follows one direction of a connection by the headers of its TLS records, or without TLS those of its HTTP/2 frames.
// The zero value stands at the stream's start. A copy can look ahead.
type outline struct {
	// headerSize is 0 for a stream of neither kind.
	headerSize int
	fromClient bool
	// next is the offset of the next header, of which so many bytes are known.
	next   uint64
	header [frameHeader]byte
	known  int
	// added is what the cipher of TLS 1.2 adds to a record, once that is known.
	added int
}

const recordHeader, frameHeader, addedInTLS13 = 5, 9, 17

// offersHTTP2 reports whether a client's first bytes do. A chance match of the protocol's name in a ClientHello only costs a wait.
func offersHTTP2(first []byte) bool {
	return bytes.HasPrefix(first, []byte("PRI * HTTP/2")) || bytes.Contains(first, []byte("\x02h2"))
}

// handshake is the type of a record.
const handshake = "\x16"

// A part is what a record or a frame seems to be.
type part int

const (
	otherPart part = iota
	// A messagePart is of a reply, or may begin a request.
	messagePart
	// An updatePart has only window updates, and a shortPart may have one.
	updatePart
	shortPart
)

// scan yields the offset and the kind of each part whose header ends in p, which lies at from. It passes over bytes that it has seen.
func (o *outline) scan(from uint64, p []byte) iter.Seq2[uint64, part] {
	return func(yield func(uint64, part) bool) {
		if from == 0 && o.headerSize == 0 {
			o.begin(p)
		}
		for o.headerSize > 0 {
			start, at := o.next, o.next+uint64(o.known)
			if at < from || at >= from+uint64(len(p)) {
				return
			}
			if o.known += copy(o.header[o.known:o.headerSize], p[at-from:]); o.known < o.headerSize {
				return
			}
			size, kind := o.parse()
			if o.next, o.known = start+uint64(o.headerSize+size), 0; !yield(start, kind) {
				return
			}
		}
	}
}

func (o *outline) begin(first []byte) {
	switch {
	case bytes.HasPrefix(first, []byte(handshake)):
		o.headerSize = recordHeader
	case o.fromClient && bytes.HasPrefix(first, []byte("PRI * HTTP/2")):
		o.headerSize, o.next = frameHeader, uint64(len(http2.ClientPreface))
	case !o.fromClient && len(first) > 3 && first[0] == 0 && http2.FrameType(first[3]) == http2.FrameSettings:
		o.headerSize = frameHeader
	}
}

func (o *outline) parse() (size int, _ part) {
	if o.headerSize == recordHeader {
		size = int(binary.BigEndian.Uint16(o.header[3:]))
		const finished = 16 // The last message of a handshake is the first to be encrypted.
		if o.header[0] == handshake[0] && (size == finished+16 || size == finished+24) {
			o.added = size - finished
		}
		return size, o.guess(size)
	}
	size = int(binary.BigEndian.Uint32(o.header[:]) >> 8)
	switch kind := http2.FrameType(o.header[3]); {
	case kind == http2.FrameHeaders, kind == http2.FrameData && !o.fromClient:
		return size, messagePart
	case kind == http2.FrameWindowUpdate:
		return size, updatePart
	}
	return size, otherPart
}

// guess goes by the size of a record.
func (o *outline) guess(size int) part {
	const (
		updateFrame = frameHeader + 4
		// mixed is enough for a ping beside four updates, and most for all the updates that a server sends at once.
		mixed, most = 96, 4 << 10
	)
	switch content := size - cmp.Or(o.added, addedInTLS13); {
	case content == frameHeader: // Such a frame ends a request or a reply.
		return otherPart
	case o.fromClient && size >= leastRequest:
		return messagePart
	case content%updateFrame == 0 && size < most:
		return updatePart
	case size <= mixed:
		return shortPart
	case o.fromClient:
		return otherPart
	}
	return messagePart
}
