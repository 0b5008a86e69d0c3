package memory

import (
	"time"

	"github.com/stet-run/stet/internal/base/page"
)

// Going ahead costs a listing and a scan, which a quiet actor can mostly do without. Its few written pages then stay
// unprotected, and each pause copies them again, until that has cost about as much. This can only
// cost time, because a pause relies on nothing that was done ahead.
const (
	// scanShare is how many times as much memory can be scanned as copied in the same time.
	scanShare = 256
	// leastScan is how much can be copied in the time that the smallest scan takes.
	leastScan = 1 << 20
)

// Ready reports whether so little has been written that the pause may follow without Ahead.
func (t *Tracker) Ready() bool {
	if time.Since(t.calm) < shortPause {
		return true
	}
	now, err := t.cgroup.Resident()
	t.dropFreedAhead(now)
	t.allow(now)
	// The first write to a page is a fault, unless it is part of a new huge one.
	written := max((now.Faults-t.seen.Faults)*page.Size, now.Private-t.seen.Private)
	if err != nil || t.Method != Auto || t.behind || now.Shared >= leastScan || t.recopied+written >= leastScan+now.Private/scanShare {
		t.seen, t.recopied, t.behind = now, 0, true
		return false
	}
	t.stage.Reserve(t.recopied + written)
	t.calm = time.Now()
	return true
}
