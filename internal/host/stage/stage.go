// Package stage holds the pages that an actor has changed, from their capture
// until their commit.
//
// Pages stay in a buffer that the node's stages share, and large cuts take turns at it.
// Those that find no room go to an unlinked file that bypasses the page cache. Nothing in a
// stage outlives its process.
package stage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/base/room"
)

// ErrClosed is returned by a write to a closed stage.
var ErrClosed = errors.New("stage is closed")

// A Stage is the difference between one actor's last committed generation and
// its newest captured state.
//
// Goroutines may share it, as long as calls that overlap in time concern
// different pages. Changes, Evict, Committed and Close concern all pages.
type Stage struct {
	mu     sync.Mutex
	spaces map[string]*space
	ram    ram
	disk   *spill
	limit  int64 // of ram's blocks, unless a write is urgent
	urgent int
	// evicting keeps all writes out of memory.
	evicting bool
	closed   bool
}

// Open returns an empty stage that spills into the directory dir.
func Open(dir string, budget *Budget) (*Stage, error) {
	disk, err := openSpill(dir)
	if err != nil {
		return nil, fmt.Errorf("open stage: %w", err)
	}
	return &Stage{spaces: map[string]*space{}, ram: ram{budget: budget}, disk: disk, limit: math.MaxInt64}, nil
}

// AwaitRoom returns once the stage has memory for so many bytes in all, or for as many as other stages' commits
// could give it, or when ctx ends. That memory is set aside until done is called.
func (s *Stage) AwaitRoom(ctx context.Context, bytes int64) (done func()) {
	for again := s.promise(bytes); again != nil && ctx.Err() == nil; again = s.promise(bytes) {
		select {
		case <-again:
		case <-ctx.Done():
		}
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.ram.forgo()
	}
}

func (s *Stage) promise(bytes int64) (again <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ram.forgo()
	s.ram.unstall()
	if held := s.ram.size(); held < bytes && !s.closed {
		s.ram.promised, again = s.ram.budget.promise(bytes-held, held)
	}
	return again
}

// Expect announces writes of so many bytes, and reports whether memory is likely to hold them.
// If not, the larger they are the more of it they leave for the smaller writes that follow.
func (s *Stage) Expect(bytes int64) (fit bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	free, _ := s.ram.budget.room(bytes)
	room := s.ram.promised + share(free, s.ram.size()+s.ram.promised)
	if s.limit = math.MaxInt64; bytes > room {
		s.limit = s.ram.size() + int64(0.75*float64(room)*float64(room)/float64(bytes))
	}
	return bytes <= room
}

// ShareDisk tells the stage of the volumes beside it. The larger its spill is among them, the more room it leaves.
func (s *Stage) ShareDisk(volumes func() []room.Volume) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.disk.volumes = volumes
}

// Hurry lets the stage go beyond its share of the budget until done is called, so that a pause seldom waits for the disk.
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
// or the budget is spent. Those writes then take no page faults.
func (s *Stage) Reserve(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed && int64(len(s.ram.reserve))*blockSize < bytes {
		block := s.ram.takeBlock(true)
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
	total, ready = s.ram.budget.room(0)
	return total + s.ram.promised + reserved, ready + reserved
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
	return s.Fill(name, pages, func(places []Place) {
		for _, to := range places {
			p = p[copy(to.Data, p):]
		}
	})
}

// A Place is the room of the pages that begin at an offset.
type Place struct {
	Offset uint64
	Data   []byte
}

// Fill is WritePages without a copy: it gives the pages' places to read, in order and many at a time.
// read must overwrite all of them, as they may hold another actor's pages.
func (s *Stage) Fill(name string, pages page.Ranges, read func([]Place)) error {
	for _, r := range pages {
		if (r.Start|r.End)%page.Size != 0 {
			return fmt.Errorf("stage %s: range %#x-%#x is not whole pages", name, r.Start, r.End)
		}
	}
	runs, err := s.place(name, pages)
	if err != nil {
		return fmt.Errorf("stage %s: %w", name, err)
	}
	var buffer *[]byte
	if slices.ContainsFunc(runs, func(r run) bool { return r.mem == nil }) {
		buffer = spillBuffers.Get()
		defer spillBuffers.Put(buffer)
	}
	for places := make([]Place, 0, len(runs)); len(runs) > 0; places = places[:0] {
		first, spilled := noSlot, 0 // Each read ends before the pages that would need a second write to the disk.
		for ; len(runs) > 0; runs = runs[1:] {
			r := runs[0]
			if r.mem == nil {
				if first = cmp.Or(first, r.slot); r.slot != first+slot(spilled) || spilled+r.pages > blockPages {
					break
				}
				r.mem, spilled = (*buffer)[spilled*page.Size:][:r.pages*page.Size], spilled+r.pages
			}
			places = append(places, Place{r.off, r.mem})
		}
		if read(places); spilled == 0 {
			continue
		}
		if err := s.spill(first.index(), (*buffer)[:spilled*page.Size]); err != nil {
			return fmt.Errorf("stage %s: spill: %w", name, err)
		}
	}
	return nil
}

var spillBuffers = pool.Pool[[]byte]{New: func() *[]byte { return new(Buffer(blockSize)) }}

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

// A run is where consecutive pages are kept, one after another and within one block. mem is nil for pages on disk.
type run struct {
	off   uint64
	slot  slot
	pages int
	mem   []byte
}

// appendLocked adds the page at off, which is kept in a slot, to runs.
func (s *Stage) appendLocked(runs []run, off uint64, at slot) []run {
	if n := len(runs) - 1; n < 0 || at.index()%blockPages == 0 || at != runs[n].slot+slot(runs[n].pages) || off != runs[n].off+uint64(runs[n].pages)*page.Size {
		runs = append(runs, run{off: off, slot: at})
	}
	r := &runs[len(runs)-1]
	if r.pages++; at.inMemory() {
		r.mem = s.ram.pages(r.slot.index(), r.pages)
	}
	return runs
}

// place finds room for pages. A page in memory is overwritten where it is. A
// page on disk moves, which keeps writes to the disk sequential.
func (s *Stage) place(name string, pages page.Ranges) ([]run, error) {
	runs := make([]run, 0, len(pages)+1)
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
			runs = s.appendLocked(runs, off, *at)
		}
	}
	return runs, s.disk.extend()
}

// growLocked adds a block of memory, and reports whether the limits allowed it.
func (s *Stage) growLocked() bool {
	return !s.evicting && (s.urgent > 0 || int64(len(s.ram.blocks)+1)*blockSize <= s.limit) && s.ram.grow(s.urgent > 0)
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

// Evict gives back the stage's memory, and spills the pages that were there. If the disk
// refuses any, or ctx ends, it sheds them all.
func (s *Stage) Evict(ctx context.Context) {
	s.mu.Lock()
	s.evicting, s.ram.free = true, nil
	spaces := maps.Clone(s.spaces)
	s.mu.Unlock()
	var failed error
	for name, sp := range spaces {
		for batch := range sp.pages(slot.inMemory).Batches(blockSize) {
			failed = s.evict(name, sp, batch, cmp.Or(failed, ctx.Err()))
		}
	}
	if failed != nil {
		s.Shed()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.evicting = false
	s.ram.empty()
}

// evict spills up to a block of pages, and leaves their memory taken. After a failure it only gives them places on disk, to be shed.
func (s *Stage) evict(name string, sp *space, pages page.Ranges, failed error) error {
	buffer := spillBuffers.Get()
	defer spillBuffers.Put(buffer)
	content := (*buffer)[:0]
	s.mu.Lock()
	for _, r := range pages {
		for off := r.Start; off < r.End; off += page.Size {
			at := sp.entry(off)
			content, *at = append(content, s.ram.pages(at.index(), 1)...), noSlot
		}
	}
	if s.mu.Unlock(); failed != nil {
		_, _ = s.place(name, pages) // It does that even without room.
		return failed
	}
	return s.WritePages(name, pages, content)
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
	s.watchCommitLocked()
	return changes
}

// watchCommitLocked tells the budget if no commit follows soon.
func (s *Stage) watchCommitLocked() {
	s.ram.unstall()
	var timer *time.Timer
	timer = time.AfterFunc(stalledAfter, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.ram.stalling == timer {
			s.ram.stalled = s.ram.size()
			s.ram.budget.stall(s.ram.stalled)
		}
	})
	s.ram.stalling = timer
}

type reader struct {
	stage *Stage
	space *space
}

func (r reader) ReadAt(p []byte, off int64) (n int, err error) {
	for n < len(p) {
		at := uint64(off) + uint64(n)
		from, skip := r.find(page.Floor(at), uint64(off)+uint64(len(p))), at%page.Size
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

// find returns the run that begins at off. In memory it goes on as far as end, if it can.
func (r reader) find(off, end uint64) run {
	r.stage.mu.Lock()
	defer r.stage.mu.Unlock()
	runs := r.stage.appendLocked(make([]run, 0, 2), off, r.space.lookup(off))
	for off += page.Size; off < end && len(runs) == 1 && runs[0].mem != nil; off += page.Size {
		runs = r.stage.appendLocked(runs, off, r.space.lookup(off))
	}
	return runs[0]
}

// Committed empties the stage, and gives back its memory and disk space.
func (s *Stage) Committed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sp := range s.spaces {
		clear(sp.tables) // so that a late reader gets an error
	}
	clear(s.spaces)
	s.limit = math.MaxInt64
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
