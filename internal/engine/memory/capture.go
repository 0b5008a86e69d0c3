package memory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/cgroup"
)

// A Pending is a cut of memory that is held but not yet staged in full.
// Exactly one of Finish and Abort must follow, soon after the pause.
type Pending struct {
	tracker *Tracker
	procs   []*tracee.Process
	table   *fileref.Table
	shared  *shmem.Set
	files   sync.Map // from a mapping's place, or else its backing, to a mappedFile
	parts   []*part
	ready   int64         // the stage's memory that needed no page fault when the pause began
	inTwins atomic.Uint64 // the bytes for which it has wanted twins
	inPause atomic.Uint64 // the bytes that the pause has set out to copy
	hashed  atomic.Uint64 // the bytes of file mappings that it has hashed
	dropped time.Duration // about what it has taken to drop freed pages
	long    bool
	has     cgroup.Resident // when the pause began
}

// A part is the cut of one address space.
type part struct {
	*space
	proc  *tracee.Process // One of those that have it.
	stamp stamp
	state AddressSpace
	vmas  []vma

	data  page.Ranges // the private pages that hold data at the cut
	dirty page.Ranges // those of them that must be saved
	// Each dirty page is either borrowed, or its own to copy.
	borrowed []page.Loan
	own      page.Ranges
	twin     *twin
	alone    bool        // No other part can share its pages.
	lent     page.Ranges // the pages that others borrow
	vanished page.Ranges // own pages that the kernel has taken from the twin, and perhaps not from the process
	// unprotectedBytes is how much the next pause will copy too, unless Ahead comes between.
	unprotectedBytes uint64
	// changedFileBytes is how much has changed in private mappings of files.
	changedFileBytes uint64
}

// Stats describes how a cut was held.
type Stats struct {
	// InPause is the bytes copied while the actor was stopped.
	InPause uint64
	// FromTwins is the bytes copied from twins afterwards.
	FromTwins uint64
	// Hashed is the bytes of private file mappings that the pause has read to find their changes.
	Hashed uint64
	// Long says that the pause would have been given up for its length, had the cut not insisted.
	Long bool
}

// Capture takes the cut of the processes, which must all stay stopped until it returns.
// It names their mapped files in table, and their System V segments in shared.
func (t *Tracker) Capture(procs []*tracee.Process, table *fileref.Table, shared *shmem.Set) (*Pending, error) {
	defer t.stage.Hurry()()
	t.calm = time.Time{}
	groups := byAddressSpace(procs)
	c := &Pending{tracker: t, procs: procs, table: table, shared: shared, parts: make([]*part, len(groups))}
	_, c.ready = t.stage.Room()
	c.ready = min(c.ready, t.allowance)
	t.reclaim()
	eachPart := func(f func(i int) error) func() error {
		return func() error {
			return parallel.All(len(groups), func(i int) error {
				if err := f(i); err != nil {
					return fmt.Errorf("memory of pid %d: %w", groups[i][0].NSPid, err)
				}
				return nil
			})
		}
	}
	err := script.Steps(
		c.dropFreed,
		c.checkFit,
		eachPart(func(i int) error {
			now := stampOf(groups[i][0])
			s, err := t.spaceOf(groups[i], now)
			if err != nil {
				return err
			}
			s.id = now.id
			c.parts[i] = &part{space: s, proc: groups[i][0], stamp: now, state: AddressSpace{Space: s.name}}
			return c.survey(c.parts[i], groups[i])
		}),
		c.findLoners,
		c.compareFilePages,
		c.lend,
		eachPart(func(i int) error { return c.hold(c.parts[i], groups[i][0]) }),
		c.readFrames,
	)
	c.long = t.isLong(c.estimate(c.inPause.Load()))
	if obstacle.In(err, obstacle.LongPause, obstacle.GrowingPause) {
		t.givenUp, t.behind = t.givenUp+1, true
	}
	if err != nil {
		c.Abort()
		return nil, err
	}
	return c, nil
}

// spaceOf returns the tracked space of processes that share one, or else an untracked one.
func (t *Tracker) spaceOf(group []*tracee.Process, now stamp) (*space, error) {
	dir := pidDir(group[0].Pid)
	for _, p := range group {
		s := t.spaces[p.Tgid]
		if s != nil && now.id != 0 && s.id == now.id {
			s.tid = group[0].Pid
			return s, nil
		}
		if s == nil || s.uffd < 0 || s.ownerExited() {
			continue
		}
		alive, _ := anyTracked(s.pagemap)
		if same, _ := tracked(dir); alive && same {
			s.tid = group[0].Pid
			return s, nil
		}
	}
	return t.succeed(group[0])
}

// survey finds a part's mappings and dirty pages.
func (c *Pending) survey(pt *part, group []*tracee.Process) error {
	p := group[0]
	for _, member := range group {
		pt.state.Pids = append(pt.state.Pids, member.NSPid)
	}

	var all survey
	steps := []func() error{
		func() error { return all.takeAll(pt.pagemap, divide(pt.saved), pt.uffd < 0) },
		func() error {
			return script.Steps(
				func() error { return c.describe(pt, p) },
				func() error { return c.nameFiles(pt) },
			)
		},
	}
	run := script.Steps
	if pt.saved.Len() > surveyShare {
		run = together
	}
	if err := run(steps...); err != nil {
		return err
	}
	pt.findDirty(&all)
	return nil
}

// lend has the parts borrow the dirty pages that they share.
func (c *Pending) lend() error {
	claims := make([]claim, len(c.parts))
	for i, pt := range c.parts {
		claims[i] = claim{pt.pagemap, pt.data, pt.dirty}
	}
	for i, found := range findLoans(claims) {
		pt := c.parts[i]
		pt.own = less(pt.dirty, found.pages())
		for from, pages := range found {
			pt.borrowed = append(pt.borrowed, page.Loan{From: c.parts[from].name, Pages: pages})
			c.parts[from].lent = c.parts[from].lent.Union(pages)
		}
	}
	afterLending()
	return nil
}

// estimate returns about how long the pause takes if it copies so many bytes.
func (c *Pending) estimate(bytes uint64) time.Duration { return c.dropped + copyTime(bytes, c.ready) }

// hold copies a part's own pages, or leaves them to a twin.
func (c *Pending) hold(pt *part, p *tracee.Process) error {
	now := pt.own
	if c.wantsTwin(pt) {
		if pt.twin = c.fork(pt, p); pt.twin != nil {
			now = now.Intersect(pt.twin.lacking)
		}
	}
	bytes := c.inPause.Add(now.Len())
	if err := c.tracker.checkPause(c.estimate(bytes)); err != nil {
		return fmt.Errorf("%d MiB could not be copied ahead: %w", bytes>>20, err)
	}
	if err := c.copy(context.Background(), pt, source{mem: pt.mem, live: pt.space, alone: pt.alone && pt.twin == nil, stopped: p}, now); err != nil {
		return err
	}
	return pt.checkCopied(pt.pagemap, now.Intersect(pt.lent))
}

// list reads the mappings at the cut, into which any call in the process may put its scratch memory.
func (pt *part) list(p *tracee.Process) error {
	for {
		scratch := p.Reserved()
		vmas, err := listMappings(p.Pid, true)
		if slices.Equal(scratch, p.Reserved()) {
			pt.vmas = without(vmas, scratch)
			return err
		}
	}
}

func together(steps ...func() error) error {
	return parallel.All(len(steps), func(i int) error { return steps[i]() })
}

// nameFiles gives each mapping of a file its id, and refuses what cannot be mapped again.
func (c *Pending) nameFiles(pt *part) error {
	if len(pt.vmas) == 0 {
		return errGone
	}
	spare := sync.OnceValue(func() uint64 { return surelySpare(spansOf(pt.vmas, func(*vma) bool { return true })) })
	for i := range pt.vmas {
		v := &pt.vmas[i]
		var err error
		switch {
		case v.obstacle != "":
			err = tracee.Unsupported("%s", v.obstacle)
		case v.End > top:
			err = tracee.Unsupported("memory above 128 TiB")
		case v.Kind == Special && !isVDSO(v.Name) && v.Name != "[uprobes]":
			err = tracee.Unsupported("the kernel's mapping %s", v.Name)
		case v.Kind == Segment && v.Offset != 0 && v.origin().End > spare():
			err = tracee.Unsupported("a split attachment of a System V segment that is too large for the free addresses")
		case v.Kind == Segment:
			_, err = c.shared.AddLink(pt.link(v))
		case v.Kind == PrivateFile || v.Kind == SharedFile:
			err = c.nameFile(pt, i)
		}
		if err != nil {
			return fmt.Errorf("mapping at %#x: %w", v.Start, err)
		}
	}
	return nil
}

func (s *space) link(v *vma) string {
	return fmt.Sprintf("%s/map_files/%x-%x", pidDir(s.tid), v.Start, v.End)
}

// A mappedFile is what one cut knows of a file.
type mappedFile struct {
	id    fileref.ID
	locks uint64
}

// nameFile completes the part's ith mapping. Its file may have been renamed or locked since that was listed.
func (c *Pending) nameFile(pt *part, i int) (err error) {
	v := &pt.vmas[i]
	if before := &pt.vmas[max(i-1, 0)]; i > 0 && v.openFile != 0 && before.openFile == v.openFile {
		v.File, v.locks = before.File, before.locks
		return nil
	}
	var key any = v.place
	if v.openFile == 0 {
		key = v.backing
	} else if c.table.Namespaces.State() != nil { // A mapping of an overlay's file has its layer's place, whichever mount it came through.
		key = v.openFile
	}
	known, ok := c.files.Load(key)
	if !ok {
		var f mappedFile
		var r kernel.Reader
		if f.id, err = c.table.AddMapped(pt.link(v), v.openFile); v.openFile != 0 {
			f.locks = r.Field("inode", r.Field("file", v.openFile, "f_inode"), "i_flctx")
		}
		if err = errors.Join(err, r.Err); err != nil {
			return err
		}
		known, _ = c.files.LoadOrStore(key, f)
	}
	v.File, v.locks = known.(mappedFile).id, known.(mappedFile).locks
	return nil
}

// findDirty works out which anonymous pages hold data and which of them to copy.
func (pt *part) findDirty(all *survey) {
	anonymous := spansOf(pt.vmas, func(v *vma) bool { return v.Kind == Anonymous })
	written := all.written.Intersect(anonymous)
	pt.data, pt.unprotectedBytes = anonymous.Subtract(all.empty), written.Len()
	pt.dirty = written.Union(pt.owed.Union(pt.doubted).Intersect(pt.data))
	pt.state.Guards = all.guards
}

// copy stages pages of a part from its process or its twin.
func (c *Pending) copy(ctx context.Context, pt *part, from source, pages page.Ranges) error {
	unread, err := c.tracker.copyPages(ctx, pt.space, from, pages, atOnce)
	if err != nil {
		return err
	}
	return unreadable(unread)
}

// unreadable refuses a cut that could not read some pages.
func unreadable(pages page.Ranges) error {
	if len(pages) == 0 {
		return nil
	}
	return tracee.Unsupported("the page at %#x, which cannot be read", pages[0].Start)
}

// MappedFiles returns each mapping of a file at the cut.
func (c *Pending) MappedFiles() (files []fileref.Mapped) {
	var most int
	for _, pt := range c.parts {
		most += len(pt.vmas)
	}
	files = make([]fileref.Mapped, 0, min(most, 32*len(c.parts)))
	for space, pt := range c.parts {
		for i := range pt.vmas {
			if v := &pt.vmas[i]; v.File != 0 {
				files = append(files, fileref.Mapped{
					Space: space, File: v.File, Dev: v.dev, Ino: v.inode, OpenFile: v.openFile, Locks: v.locks,
					Shared: v.Kind == SharedFile, ReadOnly: v.Kind == SharedFile && v.Flags&MayWrite == 0, Description: &v.Description,
				})
			}
		}
	}
	return files
}

// Stats says how the cut is held.
func (c *Pending) Stats() (s Stats) {
	s.Long, s.Hashed = c.long, c.hashed.Load()
	for _, pt := range c.parts {
		var later uint64
		if pt.twin != nil {
			later = pt.own.Subtract(pt.twin.lacking).Len()
		}
		s.InPause, s.FromTwins = s.InPause+pt.own.Len()-later, s.FromTwins+later
	}
	return s
}

// Finish stages the rest of the cut, and returns its state and the spaces that
// it needs. An error with an obstacle calls for another cut.
func (c *Pending) Finish(ctx context.Context) (*State, []string, error) {
	vdso, err := tracee.VDSO()
	if err == nil {
		err = parallel.All(len(c.parts), func(i int) error {
			pt := c.parts[i]
			if err := c.drain(ctx, pt); err != nil {
				return fmt.Errorf("memory of pid %d: %w", pt.state.Pids[0], err)
			}
			return nil
		})
	}
	if err != nil {
		c.Abort()
		return nil, nil, err
	}
	t, state, live := c.tracker, &State{VDSO: vdso}, map[*space]bool{}
	t.attempts, t.hotCut, t.changedFileBytes = attempts{}, 0, 0
	state.noteRoom(c.has, t.freed.shared)
	t.room = c.has
	c.numberLineages()
	var names []string
	for _, pt := range c.parts {
		// The kernel may empty droppable memory at any time, and a copy of a
		// process must not repeat its random numbers, which are kept there.
		data := less(pt.data, flagged(pt.vmas, Droppable))
		held := pt.saved.Union(pt.dirty)
		gone := held.Subtract(data)
		t.stage.Discard(pt.name, gone...)
		for _, loan := range pt.borrowed {
			t.stage.Borrow(pt.name, loan)
		}
		pt.saved, pt.owed, pt.doubted = less(held, gone), pt.vanished, nil
		t.recopied += int64(pt.unprotectedBytes + pt.changedFileBytes)
		t.changedFileBytes += pt.changedFileBytes
		t.leaveHotOpen(pt)
		if pt.uffd < 0 {
			pt.recopied += pt.data.Len()
		}
		if !t.Awaited {
			pt.sample(t.Leaving)
		}
		pt.state.Swapped = pt.sampleSwap(c.has.Swapped, t.Awaited)
		pt.state.Recent, pt.state.Mappings = pt.recent, make([]Mapping, 0, len(pt.vmas))
		for i := range pt.vmas {
			if v := &pt.vmas[i]; v.Kind != Special || isVDSO(v.Name) {
				pt.state.Mappings = append(pt.state.Mappings, v.Mapping)
			}
		}
		state.Spaces, names, live[pt.space] = append(state.Spaces, pt.state), append(names, pt.name), true
		t.keep(pt.space)
	}
	for pid, s := range t.spaces {
		if !live[s] {
			t.drop(pid)
		}
	}
	state.Frames = t.frames.into(state.vdsos())
	return state, names, nil
}

// less is Subtract, which may return s itself.
func less(s, t page.Ranges) page.Ranges {
	if len(t) == 0 {
		return s
	}
	return s.Subtract(t)
}

func (c *Pending) numberLineages() {
	if len(c.parts) < 2 {
		return
	}
	numbers := map[uint64]int{0: 0}
	for _, pt := range c.parts {
		for i := range pt.vmas {
			v := &pt.vmas[i]
			if _, ok := numbers[v.root]; !ok {
				numbers[v.root] = len(numbers)
			}
			v.Lineage = numbers[v.root]
		}
	}
}

// Abort gives up the cut. The next one loses nothing by that.
func (c *Pending) Abort() {
	for _, pt := range c.parts {
		if pt == nil {
			continue
		}
		pt.twin.end()
		pt.saved, pt.owed = pt.saved.Union(pt.dirty), pt.owed.Union(pt.dirty)
		c.tracker.keep(pt.space)
	}
	c.parts = nil
}
