package index

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/stet-run/stet/internal/base/bootclock"
	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/base/timers"
)

// A call outlasts a controller's restart, so the calendar does too.

const (
	// calendarRest spaces the writes of the file.
	calendarRest = 100 * time.Millisecond
	// The file stays small by making each date later by up to one part in calendarParts of its age.
	calendarParts = 64
)

// A count is a value of serialKey, with the revision that wrote it. An etcd that has gone back does not come to the same again.
type count struct {
	Revision int64  `json:"revision"`
	Value    string `json:"value"`
}

func countOf(kv *mvccpb.KeyValue) count { return count{kv.ModRevision, string(kv.Value)} }

// A savedCalendar has the ages that its dates had At one instant, the youngest first. They hold for an etcd that has come to Count.
type savedCalendar struct {
	At    bootclock.Stamp `json:"at"`
	Count count           `json:"count"`
	Dates []savedDate     `json:"dates"`
}

type savedDate struct {
	Revision int64         `json:"revision"`
	Age      time.Duration `json:"age"`
}

func (db *DB) calendarPath() string { return filepath.Join(db.config.Dir, "calendar") }

// saved returns false if the calendar still ends with that count.
func (c *calendar) saved(after count) (savedCalendar, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last == after {
		return savedCalendar{}, false
	}
	now := time.Now()
	s := savedCalendar{At: bootclock.Now(), Count: c.last}
	for _, d := range slices.Backward(c.dates) {
		if age, n := now.Sub(d.by), len(s.Dates); n == 0 || age-s.Dates[n-1].Age > age/calendarParts {
			s.Dates = append(s.Dates, savedDate{d.revision, age})
		}
	}
	return s, true
}

// saveCalendar keeps the file up to date until ctx ends.
func (db *DB) saveCalendar(ctx context.Context) {
	for last, more := (count{}), true; more; {
		more = timers.Sleep(ctx, calendarRest) == nil
		if s, changed := db.calendar.saved(last); changed && statefile.Save(db.calendarPath(), s) == nil { // Without it, writes only get later dates.
			last = s.Count
		}
	}
}

// recallCalendar gives an empty calendar the dates of the controller's last process.
func (db *DB) recallCalendar(ctx context.Context) {
	s, err := statefile.Load[savedCalendar](db.calendarPath())
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	then, err := db.etcd.Get(ctx, serialKey, clientv3.WithRev(s.Count.Revision))
	if err != nil || len(then.Kvs) == 0 || countOf(then.Kvs[0]) != s.Count {
		return
	}
	age, _ := s.At.Age()
	at, c := time.Now().Add(-age), &db.calendar
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range slices.Backward(s.Dates) {
		c.dates = append(c.dates, date{d.Revision, at.Add(-d.Age)})
	}
}
