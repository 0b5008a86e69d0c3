package capacity

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Followed actors' cuts may take one part in cutMemoryShare of the host's memory, while they leave twice that available.
// They go to the disk once less than one part is. See journal/follower-disk.md.
const cutMemoryShare = 8

// Cuts accounts for the packs of one followed actor's provisional cuts. It implements packstore.Allowance, and goroutines may share it.
type Cuts struct {
	disk  *Claim
	spill request
	// Ledger.mu guards memory.
	memory int64
}

// Cuts begins to account for those that lie in memory, or among the copy's files. While their memory is needed, spill is called as giveUp is in [Ledger.Claim].
// While the copy is pinned, neither is called.
func (c *Claim) Cuts(spill, giveUp func()) *Cuts {
	l := c.ledger
	cuts := &Cuts{disk: &Claim{ledger: l, giveUp: request{do: giveUp}, whole: c, kind: Cut}, spill: request{do: spill}}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.claims[cuts.disk], l.cuts[cuts] = true, true
	return cuts
}

// AddMemory reports whether so many more bytes may lie in memory, and if so counts them.
func (c *Cuts) AddMemory(bytes int64) bool {
	l := c.disk.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	if bytes > max(0, l.last.cutMemory) {
		return false
	}
	c.memory, l.last.cutMemory = c.memory+bytes, l.last.cutMemory-bytes
	return true
}

// AddDisk is AddMemory for the disk, on which only other cuts stand in the way.
func (c *Cuts) AddDisk(bytes int64) bool {
	d := c.disk
	d.ledger.mu.Lock()
	defer d.ledger.mu.Unlock()
	if bytes > 0 && d.held+bytes > d.roomLocked(Cut) {
		return false
	}
	d.held, d.used = d.held+bytes, time.Now()
	return true
}

// Release ends the account.
func (c *Cuts) Release() {
	l := c.disk.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.claims, c.disk)
	delete(l.cuts, c)
}

// weighMemoryLocked sets how much more memory cuts may take, and has the largest spill what the host lacks.
func (l *Ledger) weighMemoryLocked(m memory) {
	share, lacking := m.total/cutMemoryShare, m.total/cutMemoryShare-m.available
	var held int64
	for c := range l.cuts {
		held += c.memory
	}
	if l.last.cutMemory = min(share-held, m.available-2*share); lacking <= 0 {
		return
	}
	for _, c := range slices.SortedFunc(maps.Keys(l.cuts), func(a, b *Cuts) int { return cmp.Compare(b.memory, a.memory) }) {
		if lacking > 0 && c.memory > 0 && !c.disk.pinnedLocked(time.Now()) {
			lacking -= c.memory
			c.spill.ask()
		}
	}
}
