package outlog

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/stet-run/stet/internal/base/page"
)

// A record is its length (2 bytes), stream (1) and time (8), then its data. None
// crosses a page, so reading can begin at any offset. A length of zero ends a page.
const headerSize = 11

// MaxData is the most that one record holds.
const MaxData = page.Size - headerSize

// A Stream says where a record came from.
type Stream uint8

// The streams.
const (
	Stdout Stream = 1
	Stderr Stream = 2
	// System records are Stet's own.
	System Stream = 3
)

// A Record is one piece of a log.
type Record struct {
	// Offset is where the record starts, and Next where to go on reading.
	Offset, Next int64
	Time         time.Time
	Stream       Stream
	// Data is valid only during the call that gets the record.
	Data []byte
}

func appendRecord(p []byte, at time.Time, stream Stream, data []byte) []byte {
	p = binary.LittleEndian.AppendUint16(p, uint16(len(data)))
	p = append(p, byte(stream))
	p = binary.LittleEndian.AppendUint64(p, uint64(at.UnixNano()))
	return append(p, data...)
}

// parse passes on the records in pages, which lie at off, that start at or after from.
func parse(pages []byte, off, from int64, each func(Record) error) error {
	for ; len(pages) > 0; off += page.Size {
		p := pages[:min(page.Size, len(pages))]
		pages = pages[len(p):]
		for at := off; len(p) > headerSize; {
			size := headerSize + int(binary.LittleEndian.Uint16(p))
			if size == headerSize || size > len(p) {
				break
			}
			if at >= from {
				when := time.Unix(0, int64(binary.LittleEndian.Uint64(p[3:])))
				if err := each(Record{at, at + int64(size), when, Stream(p[2]), p[headerSize:size]}); err != nil {
					return err
				}
			}
			p, at = p[size:], at+int64(size)
		}
	}
	return nil
}

// Replay passes on the records of a saved log that start at or after from.
func Replay(ctx context.Context, saved page.Space, from int64, each func(Record) error) error {
	for _, r := range saved.Present().Intersect(page.Ranges{{Start: page.Floor(uint64(max(from, 0))), End: page.All()[0].End}}) {
		for off := r.Start; off < r.End; off += readSize {
			pages := make([]byte, min(readSize, r.End-off))
			if err := saved.Read(ctx, pages, off); err != nil {
				return err
			}
			if err := parse(pages, int64(off), from, each); err != nil {
				return err
			}
		}
	}
	return nil
}
