package record

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/history"
)

// audited makes one request of several kinds, each broken off and repeated. The feed must have each once, and then the actor's end.
func (e *errand) audited() {
	for _, call := range []attempt{
		e.lifetime(time.Hour),
		attemptOf(e.r.raw.Move, &v1.MoveRequest{Name: e.name, RequestId: rand.Text()}),
		attemptOf(e.r.raw.Restart, &v1.RestartRequest{Name: e.name, RequestId: rand.Text()}),
		attemptOf(e.r.raw.Suspend, &v1.SuspendRequest{Name: e.name, RequestId: rand.Text()}),
		attemptOf(e.r.raw.Resume, &v1.ResumeRequest{Name: e.name, RequestId: rand.Text()}),
	} {
		if !e.try("ask", func(ctx context.Context) error { return errOf(e.r.raw.persist(ctx, call)) }) {
			return
		}
	}
	if e.r.Discard(e.ctx, e.name) != nil {
		return
	}
	asked := []string{"create", "update", "move", "restart", "suspend", "resume", "remove", "removed"}
	e.must("read the feed up to its removal", func(ctx context.Context) error {
		var told []string
		for record, err := range e.r.api.Feed(ctx, "", 0, true) {
			if err != nil {
				return err
			}
			if record.Name != e.name || !slices.Contains(asked, record.Kind) {
				continue
			}
			if told = append(told, record.Kind); record.Kind == "removed" {
				break
			}
		}
		if !slices.Equal(told, asked) {
			e.wrong("the feed has %q, and not %q", told, asked)
		}
		return nil
	})
}

// rereadFeed reads the whole feed again and again until ctx ends. Each reading is an errand, and must begin with the one before.
func (r *Recorder) rereadFeed(ctx context.Context) {
	var known []*v1.FeedRecord
	latest := map[string]*v1.FeedRecord{}
	r.repeat(ctx, 5*time.Second, func(ctx context.Context) {
		e := r.beginErrand(ctx, history.RereadsFeed)
		defer e.end()
		e.name = "the feed"
		e.try("read", func(ctx context.Context) error {
			n, cursor, leaps := 0, uint64(0), int64(0)
			for record, err := range r.api.Feed(ctx, "", 0, false) {
				last := cursor
				if cursor = record.GetCursor(); cursor != last+1 {
					leaps++
				}
				switch n++; {
				case err != nil:
					return err
				case cursor <= last || leaps > r.recoveries.Load():
					e.wrong("record %d has the cursor %d", n, record.Cursor)
					return nil
				case n > len(known):
					if before := latest[record.Id]; before != nil && !follows(record, before) {
						e.wrong("{%v} comes after {%v}", record, before)
					}
					known, latest[record.Id] = append(known, record), record
				case !proto.Equal(record, known[n-1]):
					e.wrong("{%v} has become {%v}", known[n-1], record)
				}
			}
			if n < len(known) {
				e.wrong("it had %d records, and now has %d", len(known), n)
			}
			return nil
		})
	})
}

// follows reports whether a record can be the next of its actor.
func follows(r, before *v1.FeedRecord) bool {
	return before.Kind != "removed" && r.Kind != "create" && r.Kind != "fork" &&
		r.RunningSeconds >= before.RunningSeconds && r.CpuSeconds >= before.CpuSeconds && r.MemoryMibSeconds >= before.MemoryMibSeconds &&
		r.SentBytes >= before.SentBytes && r.ReceivedBytes >= before.ReceivedBytes && r.UploadedBytes >= before.UploadedBytes
}
