package capacity

import (
	"cmp"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A Kind says what a copy is for. Each kind is given up before the later ones. Neighbours of later releases read the values, so those stay.
type Kind int

// The kinds.
const (
	// UnusedImage is an image that no actor here reads.
	UnusedImage Kind = iota
	// Cache has packs that actors which run here have read, or are about to.
	Cache
	// Suspended has the packs of an actor that was suspended here, and Idle those of a followed one that changes little.
	Suspended
	Idle
	// Mirror has the blocks of a followed actor, and HotMirror those of one that sends provisional cuts.
	Mirror
	HotMirror
	// Busy has the stored packs of an actor that is about to run here, of a followed one that cannot work before all its memory is in, or that forks share.
	Busy
	// Cut has the packs of a followed actor's provisional cuts. The store lacks those, so to give them up can cost work and not only time.
	Cut
	// Spool has an instance's own provisional cuts. Its room comes back only after a commit, so spools are asked together with Cut.
	Spool
	// Needed is never given up. It is an image in use, which keeps its actors running while the store is away.
	Needed
)

// Copies are admitted up to admitPercent of the spare room, and given up beyond keepPercent.
const admitPercent, keepPercent = 80, 90

// A spool of under one part in smallSpools of the largest is not asked. It would free little, and its actor would wait for the store.
const smallSpools = 8

// holdings has bytes by kind.
type holdings [Needed]int64

func (h *holdings) add(bytes []int64) {
	for kind, n := range bytes[:min(len(bytes), len(h))] {
		h[kind] += n
	}
}

// below returns the sum of the kinds that go before kind.
func (h holdings) below(kind Kind) (sum int64) {
	for _, n := range h[:kind] {
		sum += n
	}
	return sum
}

// allowance returns what all copies may take, at so many percent of the spare room.
func (b balance) allowance(percent int64) int64 { return min(b.spare/100*percent, b.spare-b.floor) }

// A Claim accounts for one copy: a file, or a directory of files, which need not exist. Goroutines may share it.
type Claim struct {
	ledger *Ledger
	path   string
	giveUp request
	// whole is nil unless it is the claim of some [Cuts], whose files lie among those of that one.
	whole *Claim

	// Ledger.mu guards the rest.
	kind Kind
	// reserved is the size that the copy may reach, and held what it was last measured to have.
	reserved, held int64
	used, pinned   time.Time
	// stale has the next look measure the copy.
	stale bool
}

// Claim begins to account for the copy at path. While its room is needed, giveUp is called again and again, one call at a time and on a goroutine of its own.
// It must have the copy removed or emptied soon.
func (l *Ledger) Claim(path string, kind Kind, giveUp func()) *Claim {
	c := &Claim{ledger: l, path: path, giveUp: request{do: giveUp}, kind: kind, used: time.Now()}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.claims[c] = true
	return c
}

// Room returns the size that the copy may have as one of that kind. It may take the room of earlier kinds, which find that out when they next ask.
// Suspended actors' copies never ask again, so the newest also takes the room of the others.
func (c *Claim) Room(kind Kind) int64 {
	l := c.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	return c.roomLocked(kind)
}

func (c *Claim) roomLocked(kind Kind) int64 {
	l := c.ledger
	if kind == Suspended {
		kind++
	}
	taken := l.last.others.below(Spool) - l.last.others.below(kind)
	for other := range l.claims {
		if other != c && other.kind >= kind && other.kind < Spool {
			taken += max(other.reserved, other.held)
		}
	}
	return max(0, l.last.allowance(admitPercent)-taken)
}

// Reserve sets the copy's kind and the size that it may reach, and counts as a use.
func (c *Claim) Reserve(kind Kind, size int64) {
	c.ledger.mu.Lock()
	defer c.ledger.mu.Unlock()
	c.stale = c.stale || c.kind == Needed || size < c.reserved
	c.kind, c.reserved, c.used = kind, size, time.Now()
}

// Pin keeps the copy for d from now, whatever its kind. A later call takes the place of this one.
func (c *Claim) Pin(d time.Duration) {
	c.ledger.mu.Lock()
	defer c.ledger.mu.Unlock()
	c.pinned = time.Now().Add(d)
}

// Release ends the account of a copy whose files have gone, or are no longer a copy.
func (c *Claim) Release() {
	c.ledger.mu.Lock()
	defer c.ledger.mu.Unlock()
	delete(c.ledger.claims, c)
}

// goneSuffix ends the name of a copy that is being removed.
const goneSuffix = ".gone"

// Remove deletes the copy, and then releases the claim.
func (c *Claim) Remove() {
	defer c.Release()
	c.Pin(0)
	c.Reserve(UnusedImage, 0)
	gone := c.path + goneSuffix
	if os.Rename(c.path, gone) != nil { // The new name keeps writers out.
		gone = c.path
	}
	if err := os.RemoveAll(gone); err != nil {
		slog.Warn("remove a copy", "error", err)
	}
}

// A request runs a function on a goroutine of its own, unless that is running.
type request struct {
	do      func()
	running atomic.Bool
}

func (r *request) ask() {
	if r.running.CompareAndSwap(false, true) {
		go func() {
			defer r.running.Store(false)
			r.do()
		}()
	}
}

func (c *Claim) pinnedLocked(now time.Time) bool { return now.Before(cmp.Or(c.whole, c).pinned) }

// surplusLocked returns the claims that must go, the least recently used of the earliest kind first. Neighbours give up their earlier kinds meanwhile.
func (l *Ledger) surplusLocked() (surplus []*Claim) {
	b := l.last
	excess := b.copies() - b.allowance(keepPercent)
	crowded := excess >= b.own.below(Cut)+b.others.below(Cut)
	var largestSpool int64
	for c := range l.claims {
		if c.kind == Spool {
			largestSpool = max(largestSpool, c.held)
		}
	}
	for _, c := range slices.SortedFunc(maps.Keys(l.claims), func(x, y *Claim) int { return cmp.Or(cmp.Compare(x.kind, y.kind), x.used.Compare(y.used)) }) {
		if c.held == 0 || c.kind == Needed || c.pinnedLocked(time.Now()) {
			continue
		}
		if c.kind == Spool && crowded && c.held >= largestSpool/smallSpools || c.kind < Spool && excess > b.others.below(c.kind) {
			surplus, excess, c.stale = append(surplus, c), excess-c.held, true
		}
	}
	return surplus
}

// A measurement is when all claims were last measured, and how long that took.
type measurement struct {
	at   time.Time
	took time.Duration
}

// measure returns what the claims hold on the disk, and apart from that what the pinned ones do. Volumes are lent that room, so no reservation counts.
// Measuring takes at most a twentieth of the time, and far less unless the disk is tight. Precondition: looking is held.
func (l *Ledger) measure(tight bool) (held holdings, pinned int64) {
	began, rest := time.Now(), 500*l.measured.took
	if tight {
		rest = 20 * l.measured.took
	}
	all := began.Sub(l.measured.at) >= rest
	paths := map[*Claim]string{}
	l.mu.Lock()
	for c := range l.claims {
		if c.kind != Needed && c.whole == nil && (all || c.stale) {
			paths[c], c.stale = c.path, false
		}
	}
	l.mu.Unlock()
	sizes := make(map[*Claim]int64, len(paths))
	for c, path := range paths {
		sizes[c] = sizeOnDisk(path) + sizeOnDisk(path+goneSuffix)
	}
	if all {
		l.measured = measurement{began, time.Since(began)}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	for c, size := range sizes {
		c.held = size
	}
	for c := range l.claims {
		if _, measured := sizes[c.whole]; measured {
			c.whole.held = max(0, c.whole.held-c.held)
		}
	}
	for c := range l.claims {
		if c.pinnedLocked(began) {
			pinned += c.held
		} else if c.kind != Needed {
			held[c.kind] += c.held
		}
	}
	return held, pinned
}

// sizeOnDisk returns the bytes that a file takes, or the files in a directory. What has gone takes none.
func sizeOnDisk(path string) (size int64) {
	var st unix.Stat_t
	if unix.Stat(path, &st) != nil {
		return 0
	} else if st.Mode&unix.S_IFMT != unix.S_IFDIR {
		return st.Blocks * 512
	}
	entries, _ := os.ReadDir(path)
	for _, entry := range entries {
		size += sizeOnDisk(filepath.Join(path, entry.Name()))
	}
	return size
}
