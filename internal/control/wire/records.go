package wire

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

var (
	streamNames = map[outlog.Stream]string{outlog.Stdout: "stdout", outlog.Stderr: "stderr", outlog.System: "stet"}
	// epochMark matches the record with which an instance begins, in either log.
	epochMark = regexp.MustCompile(`^(?:\{"kind":"(?:start|restore)"|restored generation|restarted with|its last instance).*?, epoch (\d+)`)
)

// epochOf returns the epoch that begins with r, if one does.
func epochOf(r outlog.Record) (uint64, bool) {
	if r.Stream != outlog.System {
		return 0, false
	}
	match := epochMark.FindSubmatch(r.Data)
	if match == nil {
		return 0, false
	}
	epoch, err := strconv.ParseUint(string(match[1]), 10, 64)
	return epoch, err == nil
}

// A Log passes a log's records to each, from its start. With follow it then waits for more, if it can.
type Log func(follow bool, each func(outlog.Record) error) error

// maxBranches is how many marks a cursor names.
const maxBranches = 4

// A lineage collects the marks of a log as it is read.
type lineage struct {
	branches   []*v1.Branch
	first, end int64
	// firstNanos and lastNanos are the times of the oldest and the newest record.
	firstNanos, lastNanos int64
}

// add takes in the next record. With anchor it counts as a mark, even if it is none.
func (l *lineage) add(r outlog.Record, anchor bool) (epoch uint64, marks bool) {
	if l.end == 0 {
		l.first, l.end, l.firstNanos = r.Offset, r.Offset, r.Time.UnixNano()
	}
	if epoch, marks = epochOf(r); marks || anchor {
		l.branches = append(l.branches, &v1.Branch{Offset: l.end, UnixNanos: r.Time.UnixNano(), PreviousNanos: l.lastNanos})
	}
	l.end, l.lastNanos = r.Next, r.Time.UnixNano()
	return epoch, marks
}

// begin is add for the oldest record of a log that is sent to a reader at the cursor.
// The reader keeps the marks that the log no longer has. If it has none of this branch, the record stands for one.
func (l *lineage) begin(r outlog.Record, after *v1.Cursor, foreign bool) (epoch uint64, marks bool) {
	epoch, marks = l.add(r, true)
	kept := slices.DeleteFunc(slices.Clone(after.GetBranches()), func(b *v1.Branch) bool { return b.Offset > l.first })
	if len(kept) == 0 || l.first == 0 || foreign || l.foreign(after) {
		return epoch, marks
	}
	if marks && kept[len(kept)-1].UnixNanos != l.firstNanos {
		kept = append(kept, l.branches...)
	}
	l.branches = kept
	return epoch, marks
}

// parting returns an offset up to which the log is that of a reader who has had those marks, if it lacks the last of them.
// That may be a branch which a rollback has left for another, whose records are older than the reader's and still new to it.
func (l *lineage) parting(had []*v1.Branch) (offset int64, lacks bool) {
	missing := func(b *v1.Branch, from []*v1.Branch) bool {
		return b.Offset >= l.first && !slices.ContainsFunc(from, func(o *v1.Branch) bool { return o.UnixNanos == b.UnixNanos })
	}
	if len(had) == 0 || !missing(had[len(had)-1], l.branches) {
		return 0, false
	}
	if missing(had[0], l.branches) { // The reader has had nothing before this, or has forgotten those marks.
		return 0, true
	}
	offset = had[slices.IndexFunc(had, func(b *v1.Branch) bool { return missing(b, l.branches) })].Offset
	for _, b := range l.branches {
		if b.Offset >= had[0].Offset && missing(b, had) {
			offset = min(offset, b.Offset)
		}
	}
	return offset, true
}

// foreign reports whether the log's oldest record is not in the past of a reader at the cursor, so that they have parted before it.
// In that past the instance of the last mark before it wrote that record, so only the times of one worker are compared.
func (l *lineage) foreign(after *v1.Cursor) bool {
	until := after.UnixNanos
	for _, b := range slices.Backward(after.Branches) {
		if l.first > 0 && b.Offset <= l.first {
			return l.firstNanos < b.UnixNanos || until != 0 && l.firstNanos > until
		}
		until = b.PreviousNanos
	}
	return false
}

// shares reports whether the log keeps one of those marks, and so has the same past up to it.
func (l *lineage) shares(had []*v1.Branch) bool {
	return slices.ContainsFunc(had, func(b *v1.Branch) bool {
		return slices.ContainsFunc(l.branches, func(o *v1.Branch) bool { return o.UnixNanos == b.UnixNanos })
	})
}

var errEnough = errors.New("enough")

// unseen returns the offset at which the records begin that a reader at the cursor has not had.
//
// A failover takes a log back to its last cut, and new records then reuse offsets that the reader
// has passed. They begin with the mark of a later epoch. The clocks of two workers need not agree,
// so times decide only if there is nothing else: the marks are no longer kept, or the cursor names no epoch.
//
// A rollback can bring back another branch. If the log has also dropped its beginning, only times could tell whether its oldest records are the reader's. All of it then counts as unseen.
func (log Log) unseen(after *v1.Cursor, rolledBack bool) (from int64, foreign bool, _ error) {
	byEpoch, byTime, marked, found := after.Offset, after.Offset, false, false
	var seen lineage
	err := log(false, func(r outlog.Record) error {
		nanos := r.Time.UnixNano()
		if found = nanos == after.UnixNanos && (r.Next == after.Offset || r.Offset == after.Offset); found || r.Offset >= after.Offset {
			return errEnough
		}
		if nanos > after.UnixNanos {
			byTime = min(byTime, r.Offset)
		}
		anchor := len(after.Branches) > 0 && after.Branches[0].Offset == r.Offset && after.Branches[0].UnixNanos == nanos
		if epoch, ok := seen.add(r, anchor); ok && epoch > after.GetEpoch() {
			byEpoch, marked = min(byEpoch, r.Offset), true
		} else if ok { // Any higher epoch before this one was that of a fork's parent.
			byEpoch, marked = after.Offset, true
		}
		return nil
	})
	parting, parted := seen.parting(after.Branches)
	reaches := errors.Is(err, errEnough) || seen.end >= after.Offset // The reader's place may be in the unused end of a page.
	switch {
	case err != nil && !errors.Is(err, errEnough):
		return 0, false, err
	case found:
		return after.Offset, false, nil
	case seen.foreign(after), rolledBack && seen.first > 0 && !seen.shares(after.Branches):
		return 0, true, nil
	case parted && (parting > 0 || reaches || byEpoch < after.Offset): // Otherwise it is only the store's copy, which is behind.
		return parting, false, nil
	case marked && after.Epoch != nil:
		return byEpoch, false, nil
	}
	return byTime, false, nil
}

// Send sends the records of the log in space that a reader at the cursor, which may be nil, has not had.
// RolledBack says that a rollback may have come since the cursor's epoch.
func (log Log) Send(space string, after *v1.Cursor, rolledBack, follow bool, send func(*v1.Record) error) (err error) {
	var from int64
	var foreign bool
	if after != nil {
		if from, foreign, err = log.unseen(after, rolledBack); err != nil {
			return err
		}
	}
	next, epoch := after.GetOffset(), after.GetEpoch()
	var passed int64 // the end of the last record that the reader has seen
	var seen lineage
	return log(follow, func(r outlog.Record) error {
		var begun uint64
		var marks bool
		if seen.end == 0 {
			begun, marks = seen.begin(r, after, foreign)
		} else {
			begun, marks = seen.add(r, false)
		}
		if marks {
			epoch = begun
		}
		if r.Offset < from {
			passed = r.Next
			return nil
		}
		cursor := func(offset int64) *v1.Cursor {
			return &v1.Cursor{Offset: offset, UnixNanos: r.Time.UnixNano(), Epoch: new(epoch), Branches: seen.branches[max(0, len(seen.branches)-maxBranches):]}
		}
		var notice []byte
		// Records follow one another, apart from the unused end of a page.
		switch skipped := int64(page.Floor(uint64(r.Offset))) - int64(page.Ceil(uint64(next))); {
		case skipped > 0 && !r.FollowsSkip():
			notice = fmt.Appendf(nil, "skipped about %d bytes of output that are no longer kept\n", skipped)
		case after != nil && passed != after.Offset && (passed > 0 || r.Offset < after.Offset) && r.Time.UnixNano() != after.UnixNanos:
			notice = []byte("rolled back: the last of the output above was undone, and may come again\n")
		}
		if after, next = nil, r.Next; notice != nil && space == outlog.LogSpace {
			mark := &v1.Record{Time: timestamppb.New(r.Time), Stream: streamNames[outlog.System], Cursor: cursor(r.Offset), Data: notice}
			if err := send(mark); err != nil {
				return err
			}
		}
		record := &v1.Record{Time: timestamppb.New(r.Time), Stream: streamNames[r.Stream], Data: r.Data, Cursor: cursor(r.Next)}
		if space == outlog.EventSpace {
			event, err := r.Event()
			if err != nil {
				return fmt.Errorf("event at %d: %w", r.Offset, err)
			}
			record.Stream, record.Data = event.Kind, []byte(event.Message)
		}
		return send(record)
	})
}
