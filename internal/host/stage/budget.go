package stage

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/fair"
	"github.com/stet-run/stet/internal/base/page"
)

const (
	blockSize  = 2 << 20
	blockPages = blockSize / page.Size
	// idleLife is about how long a budget keeps memory that no stage uses. It outlasts the default interval.
	// Hot cuts need far more, and may be further apart, so after one of those it is hotIdleLife.
	idleLife, hotIdleLife = 6 * time.Second, 30 * time.Second
	// spillDepth is how many writes a node's stages queue at the disk, where actors' reads wait behind them.
	spillDepth = 2
	// A stage leaves one part in leaveShare of what the others have left, so that a small one always finds room.
	leaveShare = 8
	// No cut waits for the memory of a stage whose changes are not committed after stalledAfter.
	stalledAfter = 10 * time.Second
	// Up to slightUse bytes are taken without a look at the host's memory, and a look is good for lookLife.
	slightUse, lookLife = 64 << 20, 250 * time.Millisecond
)

// A Budget is the one buffer of all stages of a node. It takes at most half of the memory that
// the host has available. Goroutines may share it.
//
// It keeps freed memory for a while, within that bound. On a virtual machine that
// hands free pages back to its host, fresh memory can be thirty times slower to fill.
// It hands back whole huge pages, so the budget asks for none.
type Budget struct {
	total     int64
	available func() int
	// spilling holds a value for each write to disk that no pause waits for.
	spilling chan struct{}

	mu       sync.Mutex
	used     int64
	promised int64         // to stages that have yet to take it
	stalled  int64         // of used, by stages whose pages have long waited for their commit
	freed    chan struct{} // if not nil, it is closed when room is next given back
	spare    int64         // what the host could spare, with the budget's own blocks, at the time looked
	looked   time.Time
	idle     [][]byte // the longest idle first
	unneeded int      // how many of those have stayed idle since the last trim
	trimming bool
	lastHot  time.Time // when a hot cut last asked for room
}

// NewBudget returns a budget of so many bytes. With zero, every page spills.
func NewBudget(bytes int64) *Budget {
	return &Budget{total: bytes, available: fair.Available, spilling: make(chan struct{}, spillDepth)}
}

// Used returns the bytes that stages hold now.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// freeLocked returns the bytes that are neither used nor promised, for a caller that wants so many.
func (b *Budget) freeLocked(want int64) int64 {
	taken := b.used + b.promised
	if taken+want <= slightUse {
		return b.total - taken
	}
	if time.Since(b.looked) > lookLife {
		b.spare, b.looked = (int64(b.available())+b.used+int64(len(b.idle))*blockSize)/2, time.Now()
	}
	return min(b.total, max(b.spare, slightUse)) - taken
}

// share returns how much of what is free a stage may take that holds so much.
func share(free, held int64) int64 { return max(0, free-(free+held)/leaveShare/blockSize*blockSize) }

// room returns the bytes that are free, and how many of them need no page faults.
func (b *Budget) room(want int64) (free, idle int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	free = max(0, b.freeLocked(want))
	return free, min(free, int64(len(b.idle))*blockSize)
}

// promise sets aside want more bytes for a stage that holds so many, or all that it could ever get.
// If other stages are in the way, and not stalled, it returns a channel that says when to try again.
func (b *Budget) promise(want, held int64) (got int64, again <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	free := b.freeLocked(want)
	b.lastHot = time.Now()
	others := b.used + b.promised - held - b.stalled
	if got = min(want, share(free, held)); got < want && others > (free+others)/leaveShare {
		if b.freed == nil {
			b.freed = make(chan struct{})
		}
		return 0, b.freed
	}
	got = got / blockSize * blockSize
	b.promised += got
	return got, nil
}

// stall counts bytes that will not soon be given back or, with a negative number, takes that back.
func (b *Budget) stall(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stalled += bytes
	b.wakeLocked()
}

// forgo gives back bytes that were promised.
func (b *Budget) forgo(bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.promised -= bytes
	b.wakeLocked()
}

func (b *Budget) wakeLocked() {
	if b.freed != nil {
		close(b.freed)
		b.freed = nil
	}
}

// take returns a block with any content, or nil if the budget or the kernel has none.
// Unless it was promised, it must be within the share of a stage that holds so much. A negative amount has no share to keep to.
func (b *Budget) take(held int64, promised bool) (block []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if promised {
		b.promised -= blockSize
	} else if free := b.freeLocked(blockSize); free < blockSize || held >= 0 && share(free, held) < blockSize {
		return nil
	}
	if n := len(b.idle); n > 0 {
		block, b.idle, b.unneeded = b.idle[n-1], b.idle[:n-1], min(b.unneeded, n-1)
	} else {
		var err error
		if block, err = unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
			return nil
		}
	}
	b.used += blockSize
	return block
}

func (b *Budget) give(blocks ...[]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= int64(len(blocks)) * blockSize
	b.idle = append(b.idle, blocks...)
	b.wakeLocked()
	b.trimLaterLocked()
}

func (b *Budget) trimLaterLocked() {
	if !b.trimming && len(b.idle) > 0 {
		b.trimming, b.unneeded = true, len(b.idle)
		life := idleLife
		if time.Since(b.lastHot) < hotIdleLife {
			life = hotIdleLife
		}
		time.AfterFunc(life, b.trim)
	}
}

func (b *Budget) trim() {
	b.mu.Lock()
	gone := b.idle[:b.unneeded]
	b.idle, b.trimming = slices.Clone(b.idle[b.unneeded:]), false
	b.trimLaterLocked()
	b.mu.Unlock()
	for _, block := range gone {
		_ = unix.Munmap(block) // cannot fail for a whole mapping
	}
}
