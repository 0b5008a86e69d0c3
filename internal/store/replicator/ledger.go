package replicator

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/store/catalog"
)

// linger is how long a dropped blob stays, for reads that looked it up just before. A small one is read at once.
const linger, lingerSmall = 3 * time.Second, 500 * time.Millisecond

// A Ledger records where a node's blob directory differs from its catalogs. It is a groups.Observer.
// Goroutines may share it.
type Ledger struct {
	mu       sync.Mutex
	accounts map[int]*account
	dropped  []drop // oldest first
}

type account struct {
	wanted  map[catalog.Ticket]want
	lacking int64 // the bytes of those that have no file
	epoch   int   // counts resets
	audited bool  // wanted is complete for this epoch
	arbiter bool  // nothing is wanted in this epoch
	lent    int   // counts the drops that are released
	// independent is as [Ledger.Independent] tells it.
	independent bool
	wake        chan struct{}
}

type want struct {
	catalog.Extent
	damaged bool // a file may be there, but is no good
}

// room returns how much more of the disk is taken once it is repaired.
func (w want) room() int64 {
	if w.damaged {
		return 0
	}
	return w.Size
}

type drop struct {
	group    int
	blob     catalog.Ticket
	at       time.Time
	released bool
}

// NewLedger returns the ledger of a node that has checked nothing yet.
func NewLedger() *Ledger { return &Ledger{accounts: map[int]*account{}} }

func (l *Ledger) with(group int, f func(*account)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.accounts[group] == nil {
		l.accounts[group] = &account{wanted: map[catalog.Ticket]want{}, wake: make(chan struct{}, 1)}
	}
	f(l.accounts[group])
}

func (a *account) add(w want) {
	if a.arbiter {
		return
	}
	w.damaged = w.damaged || a.wanted[w.Blob].damaged
	a.strike(w.Blob)
	a.wanted[w.Blob] = w
	a.lacking += w.room()
	a.alert()
}

func (a *account) strike(blob catalog.Ticket) {
	a.lacking -= a.wanted[blob].room()
	delete(a.wanted, blob)
}

func (a *account) alert() {
	select {
	case a.wake <- struct{}{}:
	default:
	}
}

// Applied notes the blobs that a group has come to need, or ceased to.
func (l *Ledger) Applied(group int, effects catalog.Effects) {
	l.with(group, func(a *account) {
		for _, e := range effects.Wanted {
			a.add(want{Extent: e})
		}
		for _, blob := range effects.Dropped {
			a.strike(blob)
			l.dropped = append(l.dropped, drop{group, blob, time.Now(), effects.Released})
		}
		if effects.Released {
			a.lent += len(effects.Dropped)
		}
	})
}

// Releasing reports whether the node has yet to delete blobs that a group had kept for its child.
func (l *Ledger) Releasing(group int) (releasing bool) {
	l.with(group, func(a *account) { releasing = a.lent > 0 })
	return releasing
}

// Reset notes that a group's needs are unknown until its next audit.
func (l *Ledger) Reset(group int) {
	l.with(group, func(a *account) {
		a.epoch++
		a.audited, a.arbiter, a.independent = false, false, false
		a.alert()
	})
}

// Missing returns how many of a group's blobs the node lacks or holds damaged, and whether
// that count is complete.
func (l *Ledger) Missing(group int) (n int, audited bool) {
	l.with(group, func(a *account) { n, audited = len(a.wanted), a.audited })
	return n, audited
}

func (l *Ledger) lacking() (bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for g := range l.accounts {
		bytes += l.accounts[g].lacking
	}
	return bytes
}

func (l *Ledger) lackingByGroup() map[int]int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	bytes := map[int]int64{}
	for g, a := range l.accounts {
		if a.lacking > 0 {
			bytes[g] = a.lacking
		}
	}
	return bytes
}

// report books a repair, and reports whether that is news.
func (l *Ledger) report(group int, w want) (news bool) {
	l.with(group, func(a *account) {
		if old, known := a.wanted[w.Blob]; !known || w.damaged && !old.damaged {
			news = true
			a.add(w)
		}
	})
	return news
}

func (l *Ledger) wants(group int) (all []want) {
	l.with(group, func(a *account) { all = slices.Collect(maps.Values(a.wanted)) })
	return all
}

// settle strikes off w, unless damage was found while it was being dealt with.
func (l *Ledger) settle(group int, w want) {
	l.with(group, func(a *account) {
		if a.wanted[w.Blob] == w {
			a.strike(w.Blob)
		}
	})
}

// due removes and returns the drops that have lingered enough for a small blob.
func (l *Ledger) due() (due []drop) {
	l.mu.Lock()
	defer l.mu.Unlock()
	due, l.dropped = olderThan(l.dropped, lingerSmall)
	return due
}

// olderThan splits drops that are in the order of their times.
func olderThan(drops []drop, age time.Duration) (old, young []drop) {
	n := 0
	for n < len(drops) && time.Since(drops[n].at) >= age {
		n++
	}
	return drops[:n:n], drops[n:]
}
