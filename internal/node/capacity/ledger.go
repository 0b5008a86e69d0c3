// Package capacity keeps a worker's account of its disk and memory.
//
// The disk holds volumes, which are actors' files and cannot be given up, and copies, which only save time.
// A volume's [Share] is worked out as if no copy were there. Copies take part of the room that is spare, each under a [Claim],
// and are given up in the order of their [Kind] as volumes grow. The room that package room keeps from the largest volume covers the time that this takes.
// See journal/worker-disk.md.
//
// Lock order:
//
//	Ledger.looking
//	  any lock of a caller
//	    Ledger.mu
//
// Ledger.mu is never held during I/O or a callback. So every method but [Ledger.Look] and [Ledger.Run] may be called under any lock.
package capacity

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/room"
)

// Together the actors may write fastest bytes a second into their caches. The ledger looks at them before
// they could have filled the disk, but within these bounds.
const (
	fastest                  = 8e9
	soonestLook, longestLook = 50 * time.Millisecond, 2 * time.Second
	ample                    = fastest * int64(longestLook/time.Second)
)

// A Ledger is one worker's account. Goroutines may share it.
type Ledger struct {
	dir    string
	joined chan struct{}
	memory func() memory

	looking    sync.Mutex // is held during a look, and guards the two fields below
	neighbours *room.Neighbours
	measured   measurement

	mu     sync.Mutex // guards the rest, and the fields of each Claim and Share that say so
	shares []*Share
	claims map[*Claim]bool
	cuts   map[*Cuts]bool
	last   balance
}

// A balance is the result of a look. It covers all workers on the disk.
type balance struct {
	size int64
	// floor is [room.Disk.Floor].
	floor int64
	// spare is the room for further volumes, and forRestores that for the volumes of actors that exist. Copies count as room in both.
	spare, forRestores int64
	volumes            []room.Volume
	// own is what this worker's claims hold, and others what its neighbours' do.
	own, others holdings
	// cutMemory is how many more bytes of cuts may lie in memory. [Cuts.AddMemory] counts it down between looks.
	cutMemory int64
}

// New returns the ledger of the disk that holds dir. Neighbours may be nil. The ledger knows of no room before its first look.
func New(dir string, neighbours *room.Neighbours) *Ledger {
	return &Ledger{dir: dir, neighbours: neighbours, joined: make(chan struct{}, 1), claims: map[*Claim]bool{}, cuts: map[*Cuts]bool{}, memory: hostMemory}
}

// Run looks at the disk until ctx ends.
func (l *Ledger) Run(ctx context.Context) {
	for {
		wait := time.Duration(float64(l.Look()) / fastest * float64(time.Second))
		select {
		case <-ctx.Done():
			return
		case <-l.joined:
		case <-time.After(min(max(wait, soonestLook), longestLook)):
		}
	}
}

// Look limits each volume to its share, and asks the copies that are in the way to go.
// It returns how much the volumes may grow before a further copy must go, or the largest volume is refused.
func (l *Ledger) Look() (vacant int64) {
	l.looking.Lock()
	defer l.looking.Unlock()
	l.mu.Lock()
	l.shares = slices.DeleteFunc(l.shares, func(s *Share) bool { return s.ctx.Err() != nil })
	shares, tight := slices.Clone(l.shares), l.last.vacant() < ample
	l.mu.Unlock()

	b := balance{volumes: make([]room.Volume, len(shares))}
	for i, s := range shares {
		b.volumes[i] = s.weigh()
	}
	var pinned int64
	b.own, pinned = l.measure(tight)
	disk := room.Of(l.dir)
	for _, a := range l.neighbours.Accounts() {
		b.volumes = append(b.volumes, a.Volumes...)
		b.others.add(a.Copies)
		disk.Reserved = max(disk.Reserved, a.Reserved)
	}
	cleared := disk.Without(b.copies())
	var more []int64
	more, b.spare = cleared.ShareBefore(b.volumes, b.own[Spool]+b.others[Spool])
	// A takeover's cut is pinned only until it is stored, which the restore waits for anyway.
	b.size, b.floor, b.forRestores = disk.Size, disk.Floor(), cleared.ForRestores(b.volumes)+pinned
	_ = l.neighbours.Publish(room.Account{Volumes: b.volumes[:len(shares)], Copies: b.own[:], Spare: b.spare}) // The neighbours then go by their own accounts.

	memory := l.memory()

	l.mu.Lock()
	l.last = b
	for _, c := range l.surplusLocked() {
		c.giveUp.ask()
	}
	l.weighMemoryLocked(memory)
	l.mu.Unlock()
	limit(shares, more, b, disk.Pressure(b.volumes))
	return b.vacant()
}

// copies returns the bytes that can be given up at once.
func (b balance) copies() int64 { return b.own.below(Spool) + b.others.below(Spool) }

// vacant returns the spare room that no copy takes.
func (b balance) vacant() int64 { return max(0, b.spare-b.copies()) }

func (l *Ledger) balance() balance {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}

// Disk returns the size of the disk, and the room that it has for further actors, to whom copies give way.
func (l *Ledger) Disk() (size, spare int64) {
	b := l.balance()
	return b.size, b.spare
}

// ForRestores returns how large the files of an actor that is restored here may be. It may be negative.
func (l *Ledger) ForRestores() int64 { return l.balance().forRestores }

// Volumes returns all those on the disk, as of the last look. The caller must not change them.
func (l *Ledger) Volumes() []room.Volume { return l.balance().volumes }

// MaySpool reports whether a spool of that size would stay. Any may begin whose size is not known, and so is 0.
func (l *Ledger) MaySpool(size int64) bool {
	b := l.balance()
	return size == 0 || b.own[Cut]+b.others[Cut]+size <= b.spare-b.floor
}
