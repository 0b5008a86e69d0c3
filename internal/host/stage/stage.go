// Package stage holds the pages that an actor has changed, from their capture
// until their commit.
//
// Pages stay in memory up to a limit for each stage and a budget for the node.
// The rest go to an unlinked file that bypasses the page cache. Nothing in a
// stage outlives its process.
package stage

import (
	"errors"
	"fmt"
	"io"
	"math/bits"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/room"
)

// DefaultAllowance is the most memory that a stage uses, until SetLimits changes it.
const DefaultAllowance = 48 << 20

// ErrClosed is returned by a write to a closed stage.
var ErrClosed = errors.New("stage is closed")

// A Stage is the difference between one actor's last committed generation and
// its newest captured state.
//
// Goroutines may share it, as long as calls that overlap in time concern
// different pages. Changes, Committed and Close concern all pages.
type Stage struct {
	mu     sync.Mutex
	spaces map[string]*space
	ram    ram
	disk   *spill
	limit  int64 // of ram's blocks, unless a write is urgent
	most   int64 // of all of ram
	urgent int
	closed bool
}

// Open returns an empty stage that spills into the directory dir.
func Open(dir string, budget *Budget) (*Stage, error) {
	disk, err := openSpill(dir)
	if err != nil {
		return nil, fmt.Errorf("open stage: %w", err)
	}
	return &Stage{spaces: map[string]*space{}, ram: ram{budget: budget}, disk: disk, limit: DefaultAllowance / 3, most: DefaultAllowance}, nil
}

// SetLimits sets how many bytes the stage keeps in memory before it spills: usually, and under Hurry.
func (s *Stage) SetLimits(usual, most int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limit, s.most = usual, most
}

// ShareDisk tells the stage of the volumes beside it. The larger its spill is among them, the more room it leaves.
func (s *Stage) ShareDisk(volumes func() []room.Volume) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.disk.volumes = volumes
}

// Hurry raises the stage's limit until done is called, so that a pause seldom waits for the disk.
func (s *Stage) Hurry() (done func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.urgent++
	return sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.urgent--
	})
}

// Reserve sets memory aside for writes under Hurry, until so many bytes are ready
// or the limit is reached. Those writes then take no page faults.
func (s *Stage) Reserve(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed && int64(len(s.ram.reserve))*blockSize < bytes && s.ram.size()+blockSize <= s.most {
		block := s.ram.budget.take()
		if block == nil {
			return
		}
		_ = unix.Madvise(block, unix.MADV_POPULATE_WRITE) // only for speed
		s.ram.reserve = append(s.ram.reserve, block)
	}
}

// Room returns how many more bytes the stage can keep in memory under Hurry, and
// how many of them need no page faults.
func (s *Stage) Room() (total, ready int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reserved := int64(len(s.ram.reserve)) * blockSize
	total, ready = s.ram.budget.room()
	total = max(0, min(total, s.most-s.ram.size()))
	return total + reserved, min(ready, total) + reserved
}

// Usage returns the bytes of memory and of disk that the stage occupies.
func (s *Stage) Usage() (memory, disk int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ram.size(), s.disk.size()
}

// Write stores p at off, over whatever was written or discarded there before.
// If p ends inside a page, the rest of that page becomes zeros. After an error
// the pages' content is undefined until they are written or discarded again.
func (s *Stage) Write(name string, off uint64, p []byte) error {
	whole := page.Floor(uint64(len(p)))
	if err := s.WritePages(name, page.Ranges{{Start: off, End: off + whole}}, p[:whole]); err != nil || int(whole) == len(p) {
		return err
	}
	last := make([]byte, page.Size)
	copy(last, p[whole:])
	return s.Write(name, off+whole, last)
}

// WritePages is Write for scattered pages. p holds them one after another.
func (s *Stage) WritePages(name string, pages page.Ranges, p []byte) error {
	if pages.Len() != uint64(len(p)) {
		return fmt.Errorf("stage %s: %d bytes given for %d bytes of pages", name, len(p), pages.Len())
	}
	for _, r := range pages {
		if (r.Start|r.End)%page.Size != 0 {
			return fmt.Errorf("stage %s: range %#x-%#x is not whole pages", name, r.Start, r.End)
		}
	}
	places, err := s.place(name, pages, len(p)/page.Size)
	if err != nil {
		return fmt.Errorf("stage %s: %w", name, err)
	}
	for i := 0; i < len(places); {
		n := 1
		if mem := places[i].mem; mem != nil {
			copy(mem, p[i*page.Size:])
		} else {
			for i+n < len(places) && places[i+n].slot == places[i].slot+slot(n) {
				n++
			}
			if err := s.spill(places[i].slot.index(), p[i*page.Size:(i+n)*page.Size]); err != nil {
				return fmt.Errorf("stage %s: spill: %w", name, err)
			}
		}
		i += n
	}
	return nil
}

func (s *Stage) spill(slot int, p []byte) error {
	s.mu.Lock()
	urgent := s.urgent > 0
	s.mu.Unlock()
	if !urgent {
		s.ram.budget.spilling <- struct{}{}
		defer func() { <-s.ram.budget.spilling }()
	}
	return s.disk.write(slot, p)
}

// A place is where one page is kept. mem is nil for a page on disk.
type place struct {
	slot slot
	mem  []byte
}

// place finds room for pages. A page in memory is overwritten where it is. A
// page on disk moves, which keeps writes to the disk sequential.
func (s *Stage) place(name string, pages page.Ranges, n int) ([]place, error) {
	places := make([]place, 0, n)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, ErrClosed
	}
	sp := s.space(name)
	grow := true
	for _, r := range pages {
		for off := r.Start; off < r.End; off += page.Size {
			at := sp.entry(off)
			if !at.inMemory() {
				s.free(*at)
				if !s.ram.hasFree() && grow {
					grow = s.growLocked()
				}
				if s.ram.hasFree() {
					*at = memorySlot(s.ram.take())
				} else {
					*at = diskSlot(s.disk.take())
				}
			}
			places = append(places, s.locate(*at))
		}
	}
	return places, s.disk.extend()
}

// growLocked adds a block of memory, and reports whether the limits allowed it.
func (s *Stage) growLocked() bool {
	limit := s.limit
	if s.urgent > 0 {
		limit = s.most
	}
	return int64(len(s.ram.blocks)+1)*blockSize <= limit && s.ram.grow()
}

func (s *Stage) locate(at slot) place {
	if at.inMemory() {
		return place{at, s.ram.page(at.index())}
	}
	return place{slot: at}
}

func (s *Stage) free(at slot) {
	if at.inMemory() {
		s.ram.release(at.index())
	} else if at != noSlot {
		s.disk.release(at.index())
	}
}

func (s *Stage) space(name string) *space {
	sp := s.spaces[name]
	if sp == nil {
		sp = &space{tables: map[uint64]*table{}}
		s.spaces[name] = sp
	}
	return sp
}

// Discard makes pages absent.
func (s *Stage) Discard(name string, pages ...page.Range) {
	if len(pages) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.discardLocked(s.space(name), pages)
}

func (s *Stage) discardLocked(sp *space, pages []page.Range) {
	for _, r := range pages {
		sp.remove(r, s.free)
	}
	if sp.reset {
		return
	}
	sp.discarded = append(sp.discarded, pages...)
	// Merging at each doubling bounds the list while commits keep failing.
	if n := len(sp.discarded); bits.Len(uint(n)) > bits.Len(uint(n-len(pages))) {
		sp.discarded = page.Normalize(sp.discarded)
	}
}

// Borrow gives pages of a space the content that another has for them at the next Changes.
// Unless those are committed, Reclaim must come before the lender is changed again.
func (s *Stage) Borrow(name string, loan page.Loan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sp := s.space(name)
	s.discardLocked(sp, loan.Pages)
	sp.borrowed = append(sp.borrowed, loan)
}

// Shed gives back the stage's room on disk, and forgets the pages that were there.
func (s *Stage) Shed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sp := range s.spaces {
		spilled := sp.pages(func(at slot) bool { return !at.inMemory() })
		s.discardLocked(sp, spilled)
		sp.shed = sp.shed.Union(spilled)
	}
	s.disk.empty()
}

// Reclaim returns the pages of a space that have been borrowed or shed since the last commit. They are
// absent now. Each cut must call it for each of its spaces first, and stage those pages again.
func (s *Stage) Reclaim(name string) (lost page.Ranges) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sp := s.spaces[name]; sp != nil {
		lost = sp.shed
		for _, l := range sp.borrowed {
			lost = lost.Union(l.Pages)
		}
		sp.borrowed, sp.shed = nil, nil
	}
	return lost
}

// Reset makes every page of a space absent.
func (s *Stage) Reset(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drop(name)
	s.space(name).reset = true
}

func (s *Stage) drop(name string) {
	if sp := s.spaces[name]; sp != nil {
		sp.remove(page.All()[0], s.free)
		delete(s.spaces, name)
	}
}

// Changes returns one change for each live space, in that order, and forgets
// all other spaces. Their Data may be read until the stage is next changed.
func (s *Stage) Changes(live []string) []page.Change {
	s.mu.Lock()
	defer s.mu.Unlock()
	keep := make(map[string]bool, len(live))
	changes := make([]page.Change, len(live))
	for i, name := range live {
		keep[name] = true
		changes[i].Space = name
		if sp := s.spaces[name]; sp != nil {
			written := sp.pages(func(slot) bool { return true })
			sp.discarded = page.Normalize(sp.discarded)
			changes[i] = page.Change{
				Space: name, Reset: sp.reset, Written: written, Data: reader{s, sp}, Borrowed: sp.borrowed,
				Discarded: page.Ranges(sp.discarded).Subtract(written),
			}
		}
	}
	for name := range s.spaces {
		if !keep[name] {
			s.drop(name)
		}
	}
	s.disk.cache.clear()
	return changes
}

type reader struct {
	stage *Stage
	space *space
}

func (r reader) ReadAt(p []byte, off int64) (n int, err error) {
	for n < len(p) {
		at := uint64(off) + uint64(n)
		from, skip := r.find(page.Floor(at)), at%page.Size
		if from.slot == noSlot {
			return n, fmt.Errorf("read stage at %#x: %w", at, io.ErrUnexpectedEOF)
		}
		if from.mem != nil {
			n += copy(p[n:], from.mem[skip:])
			continue
		}
		read, err := r.stage.disk.read(p[n:], from.slot.index(), skip)
		if n += read; err != nil {
			return n, fmt.Errorf("read spill: %w", err)
		}
	}
	return n, nil
}

func (r reader) find(off uint64) place {
	r.stage.mu.Lock()
	defer r.stage.mu.Unlock()
	return r.stage.locate(r.space.lookup(off))
}

// Committed empties the stage, and gives back its memory and disk space.
func (s *Stage) Committed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sp := range s.spaces {
		clear(sp.tables) // so that a late reader gets an error
	}
	clear(s.spaces)
	s.ram.empty()
	s.disk.empty()
}

// Close releases everything that the stage holds.
func (s *Stage) Close() error {
	s.Committed()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	return s.disk.file.Close()
}
