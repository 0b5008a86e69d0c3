// Package wire converts between the API's messages and the types that more than one role uses.
package wire

import (
	"fmt"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// InputOffset names the metadata in which a worker's refusal of WriteCommand gives the
// place of the data's first byte, if the command has taken any of it.
const InputOffset = "Stet-Input-Offset"

// Tenant names the header that tells a worker for whom it imports an image.
const Tenant = "Stet-Tenant"

// Image describes a stored image.
func Image(e snapshot.ImageEntry) *v1.Image {
	return &v1.Image{Id: e.ID, Source: e.Source, SizeBytes: e.Size, StoredBytes: e.Stored, LastUsed: timestamppb.New(e.Used)}
}

// ExitCode names the header in which a worker that refuses to run a request's command again says how it ended.
const ExitCode = "Stet-Exit-Code"

var streamNames = map[outlog.Stream]string{outlog.Stdout: "stdout", outlog.Stderr: "stderr", outlog.System: "stet"}

// Records returns a function that takes the records of the log in space from
// its start, and sends those that a reader at the cursor, which may be nil, has not seen.
//
// A failover takes a log back to its last cut, and new records then reuse
// offsets that the reader has passed. Their times tell them apart.
func Records(space string, after *v1.Cursor, send func(*v1.Record) error) func(outlog.Record) error {
	next := after.GetOffset()
	var passed int64 // the end of the last record that the reader has seen
	return func(r outlog.Record) error {
		nanos := r.Time.UnixNano()
		if after != nil && r.Offset < after.Offset && nanos <= after.UnixNanos {
			passed = r.Next
			return nil
		}
		var notice []byte
		// Records follow one another, apart from the unused end of a page.
		switch skipped := int64(page.Floor(uint64(r.Offset))) - int64(page.Ceil(uint64(next))); {
		case skipped > 0:
			notice = fmt.Appendf(nil, "skipped about %d bytes of output that are no longer kept\n", skipped)
		case after != nil && nanos > after.UnixNanos && passed != after.Offset && (passed > 0 || r.Offset < after.Offset):
			notice = []byte("rolled back: the last of the output above was undone, and may come again\n")
		}
		if after, next = nil, r.Next; notice != nil && space == outlog.LogSpace {
			mark := &v1.Record{Time: timestamppb.New(r.Time), Stream: streamNames[outlog.System], Cursor: &v1.Cursor{Offset: r.Offset, UnixNanos: nanos}, Data: notice}
			if err := send(mark); err != nil {
				return err
			}
		}
		record := &v1.Record{
			Time: timestamppb.New(r.Time), Stream: streamNames[r.Stream], Data: r.Data,
			Cursor: &v1.Cursor{Offset: r.Next, UnixNanos: nanos},
		}
		if space == outlog.EventSpace {
			event, err := r.Event()
			if err != nil {
				return fmt.Errorf("event at %d: %w", r.Offset, err)
			}
			record.Stream, record.Data = event.Kind, []byte(event.Message)
		}
		return send(record)
	}
}
