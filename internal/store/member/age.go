package member

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/stet-run/stet/internal/store/record"
	"github.com/stet-run/stet/internal/store/roster"
)

// This file tells which of two stores was there first. Nodes compare ages and not dates, so their clocks need not agree.
// An age goes by the wall clock only for the time that its node was down.

var ageKey = []byte("n/age")

// An ageNote is how old the store was when the node's wall clock showed At, in Unix milliseconds.
type ageNote struct {
	Age time.Duration
	At  int64
}

func (n ageNote) ageAt(now time.Time) time.Duration {
	return n.Age + max(0, now.Sub(time.UnixMilli(n.At)))
}

// A dated roster has the time of its store's founding on the monotonic clock, or zero if a node of version 5 has told of it.
type dated struct {
	roster  *roster.Roster
	founded time.Time
}

func date(r *roster.Roster, age time.Duration) *dated {
	if age == 0 {
		return &dated{roster: r}
	}
	return &dated{r, time.Now().Add(-age)}
}

// tell undoes date. D may be nil.
func (d *dated) tell() (*roster.Roster, time.Duration) {
	switch {
	case d == nil:
		return nil, 0
	case d.founded.IsZero():
		return d.roster, 0
	}
	return d.roster, time.Since(d.founded)
}

// precedes reports whether d is of another store than other, and of the one that was there first.
func (d *dated) precedes(other *dated) bool {
	if d.founded.IsZero() || other.founded.IsZero() || d.roster.Founded == 0 {
		return d.roster.Precedes(other.roster)
	}
	return d.roster.Store != other.roster.Store && d.founded.Before(other.founded)
}

// ownStore returns nil until the node has a roster.
func (v *View) ownStore() *dated {
	if r := v.roster.Load(); r != nil {
		return &dated{r, v.founded}
	}
	return nil
}

// adoptFirst gives the run its first roster.
func (v *View) adoptFirst(r *roster.Roster, note ageNote) {
	v.ageNote, v.founded = note, time.Now().Add(-note.ageAt(v.cfg.Now()))
	v.roster.Store(r)
}

// KeepAge notes the store's age once the wall clock has been set, and each hour. Calls must not overlap.
func (v *View) KeepAge() {
	now, age := v.cfg.Now(), time.Since(v.founded)
	if (v.ageNote.ageAt(now)-age).Abs() < listenFor/2 && age-v.ageNote.Age < time.Hour {
		return
	}
	v.ageNote = ageNote{age, now.UnixMilli()}
	if err := v.local.DB.Set(ageKey, record.Encode(v.ageNote), pebble.Sync); err != nil {
		v.local.Fail(err)
	}
}
