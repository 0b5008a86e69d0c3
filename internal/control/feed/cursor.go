package feed

import (
	"slices"
	"time"
)

// A recovery of the store can take back records that a reader has had, whose numbers are then used again. Their cursors are not:
// a record's cursor is its number plus the offset of the last leap before it.

// A leap gives an offset to the records after a number.
type leap struct {
	After  uint64 `json:"after"`
	Offset uint64 `json:"offset"`
}

// leap has the next record's cursor pass all that have been used. It goes by the clock, as a backup lacks the later leaps too.
// In microseconds that fits JavaScript's numbers.
func (t *tip) leap(now time.Time) {
	offset := max(uint64(now.UnixMicro()), t.cursor(t.end()+1)+keepMost)
	t.Leaps = append(slices.Clone(t.Leaps), leap{t.end(), offset})
}

// precedes reports whether the tip was written before the named recovery of the store, if there has been one.
func (t tip) precedes(recovery string) bool { return recovery != "" && recovery != t.Recovery }

func (t tip) cursor(number uint64) uint64 {
	for _, l := range slices.Backward(t.Leaps) {
		if number > l.After {
			return number + l.Offset
		}
	}
	return number
}

// number is the inverse of cursor. For a record that was taken back, it returns the last before it that stands.
func (t tip) number(cursor uint64) uint64 {
	last := cursor
	for _, l := range slices.Backward(t.Leaps) {
		if cursor > l.After+l.Offset {
			return min(cursor-l.Offset, last)
		}
		last = min(last, l.After)
	}
	return last
}
