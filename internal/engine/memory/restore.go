package memory

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sort"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

const (
	mapDroppable = 0x08
	guardInstall = 102
	lockOnFault  = 1
	// openAtOnce keeps a restore within the usual limit on descriptors.
	openAtOnce      = 256
	accountedAtOnce = 1 << 30
)

// binding flags change what a program computes. The others are advice.
const binding = GrowsDown | DontFork | WipeOnFork | Sealed | Droppable

// advice lists the flags that madvise sets.
var advice = []struct {
	flag   Flags
	advice int
}{
	{DontFork, unix.MADV_DONTFORK}, {WipeOnFork, unix.MADV_WIPEONFORK}, {DontDump, unix.MADV_DONTDUMP},
	{HugePages, unix.MADV_HUGEPAGE}, {NoHugePages, unix.MADV_NOHUGEPAGE}, {Mergeable, unix.MADV_MERGEABLE},
	{Sequential, unix.MADV_SEQUENTIAL}, {Random, unix.MADV_RANDOM},
}

// Finish replaces the memory of the new, stopped processes, given by the pids that
// the actor sees. They need all capabilities, and their scratch memory must lie
// outside the saved mappings. System V segments must exist. The processes are
// tracked afterwards, so the next cut stages only what changes. What a loader that is not nil takes is left to it.
func (b *Rebuild) Finish(ctx context.Context, procs map[pidns.ActorPID]*tracee.Process, loader *Loader) (err error) {
	if err := b.clearInit(); err != nil {
		return err
	}
	undo, err := b.allowPrograms()
	defer func() { err = errors.Join(err, undo()) }()
	if err != nil {
		return err
	}
	t, state := b.tracker, b.state
	spaces, out := make([]*space, len(state.Spaces)), t.newPager()
	err = parallel.All(len(spaces), func(i int) (err error) {
		as := &state.Spaces[i]
		if len(as.Pids) == 0 || procs[as.Pids[0]] == nil {
			return fmt.Errorf("address space %s has no process", as.Space)
		}
		r := restorer{AddressSpace: as, pager: out, proc: procs[as.Pids[0]], Site: b.Site, inherited: b.shares[i], procs: procs, loader: loader}
		if spaces[i], err = r.restore(ctx, state.VDSO, b.Source.Space(as.Space)); err != nil {
			return fmt.Errorf("memory of pid %d: %w", as.Pids[0], err)
		}
		return nil
	})
	for _, s := range spaces {
		if s != nil {
			t.keep(s)
		}
	}
	return err
}

// A restorer rebuilds one address space.
type restorer struct {
	*AddressSpace
	Site
	proc      *tracee.Process
	inherited share
	procs     map[pidns.ActorPID]*tracee.Process
	loader    *Loader
	pager     *pager
	// cold has the pages that go to swap once they are installed.
	cold page.Ranges
	// spare is a large range of addresses that nothing uses.
	spare page.Range
	// sameVDSO has the mappings of the vDSO, if this kernel's have taken their places.
	sameVDSO []Mapping
}

func (r *restorer) restore(ctx context.Context, vdso []byte, content page.Space) (*space, error) {
	if err := r.Settings.restoreEarly(r.proc); err != nil {
		return nil, fmt.Errorf("settings: %w", err)
	}
	mapAll := func() error { return r.mapAll(r.proc, r.Mappings, r.inherited.mappings) }
	if err := script.Steps(func() error { return r.clear(vdso) }, r.attachSegments, mapAll, r.readCodeAhead); err != nil {
		return nil, err
	}
	s, err := openSpace(r.proc)
	if err != nil {
		return nil, err
	}
	s.name, s.saved, s.recent = r.Space, content.Present(), r.Recent
	if err := script.Steps(func() error { return r.fill(ctx, s, content) }, func() error { return r.standInForFrames(vdso) }, r.finish); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// clear unmaps what the process has inherited and cannot use, and puts the rest and the vDSO in their places.
func (r *restorer) clear(vdso []byte) error {
	vmas, err := readMaps(r.proc.Path("maps"))
	if err != nil {
		return err
	}
	saved, scratch := spans(r.Mappings, nil), r.proc.Reserved()
	if clash := saved.Intersect(scratch); len(clash) > 0 {
		return fmt.Errorf("scratch memory lies in a mapping at %#x", clash[0].Start)
	}
	var kernels []Mapping
	for _, v := range vmas {
		if v.Kind == Special && isVDSO(v.Name) {
			kernels = append(kernels, v.Mapping)
		}
	}
	keep := scratch.Union(spans(kernels, nil)).Union(r.inherited.places)
	r.spare = largestGap(saved.Union(keep))
	r.spare.Start = page.Floor(r.spare.Start + r.spare.Len()/2)
	var s plan
	for _, gone := range spansOf(vmas, func(*vma) bool { return true }).Subtract(keep) {
		s.add("unmap", gone.Start, unix.SYS_MUNMAP, gone.Start, gone.Len())
	}
	if err := s.run(r.proc, nil); err != nil {
		return err
	}
	if err := r.placeVDSO(vdso, kernels); err != nil {
		return fmt.Errorf("vDSO: %w", err)
	}
	s.advise("pass on", r.inherited.places, unix.MADV_DOFORK)
	var left []page.Range
	for _, p := range r.inherited.parcels {
		if size := p.place.Len(); p.inner {
			s.add("move out", p.place.Start, unix.SYS_MREMAP, p.place.Start, size, size, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED|unix.MREMAP_DONTUNMAP, p.Start)
			left = append(left, p.place)
		} else {
			s.move(p.place.Start, p.Start, size)
		}
	}
	for _, gone := range left {
		s.add("unmap", gone.Start, unix.SYS_MUNMAP, gone.Start, gone.Len())
	}
	s.advise("discard", r.inherited.mappings.Subtract(r.inherited.pages), unix.MADV_DONTNEED)
	return s.run(r.proc, nil)
}

// A plan is the calls that rebuild some mappings.
type plan struct {
	script.Script
	// wishes follow the script, and may fail.
	wishes []inject.Call
}

func (p *plan) add(what string, addr uint64, nr uintptr, args ...any) {
	p.Add(fmt.Sprintf("%s at %#x", what, addr), nr, args...)
}

func (p *plan) move(from, to, size uint64) {
	p.add("move the mapping", from, unix.SYS_MREMAP, from, size, size, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, to)
}

func (p *plan) advise(what string, ranges page.Ranges, advice int) {
	for _, r := range ranges {
		p.add(what, r.Start, unix.SYS_MADVISE, r.Start, r.Len(), advice)
	}
}

func (p *plan) wish(nr uintptr, args ...any) {
	p.wishes = append(p.wishes, inject.NewCall(nr, args...))
}

// run makes the calls. A wish may fail only with the given error.
func (p *plan) run(proc *tracee.Process, allowed error) error {
	if _, err := p.Run(proc); err != nil {
		return err
	}
	results, err := proc.Batch(p.wishes)
	for i, r := range results {
		if r.Err != nil && !errors.Is(r.Err, allowed) {
			return fmt.Errorf("system call %d %#x: %w", p.wishes[i].Nr, p.wishes[i].Args, r.Err)
		}
	}
	return err
}

func (m *Mapping) request() fileref.Request {
	if m.Kind == SharedFile && m.Flags&MayWrite != 0 {
		return fileref.Request{ID: m.File, Flags: unix.O_RDWR, Description: m.Description}
	}
	return fileref.Request{ID: m.File, Flags: unix.O_RDONLY, Description: m.Description}
}

// firstProt is a mapping's protection until it is filled. One that was once
// writable starts so again, which has it accounted as before.
func (m *Mapping) firstProt() uint8 {
	if m.Kind.private() && m.Flags&Accounted != 0 {
		return m.Prot | unix.PROT_WRITE
	}
	return m.Prot
}

// attachSegments maps System V segments with shmat, so that shmdt takes them. The pieces of each attachment
// are made from a copy of its first page, for they may reach past the end of the segment, or fill most addresses.
func (r *restorer) attachSegments() error {
	type attachment struct {
		id   int32
		base uint64
		how  int
	}
	pieces := map[attachment][]Mapping{}
	for _, m := range r.Mappings {
		if a := (attachment{m.Segment, m.Start - m.Offset, 0}); m.Kind == Segment {
			if m.Flags&MayWrite == 0 {
				a.how |= unix.SHM_RDONLY
			}
			pieces[a] = append(pieces[a], m)
		}
	}
	const copyTo = unix.MREMAP_MAYMOVE | unix.MREMAP_FIXED // with an old size of zero
	for a, ms := range pieces {
		whole, first := inject.ResultOf(0), r.spare.Start
		err := r.proc.Run(inject.NewCall(unix.SYS_SHMAT, a.id, 0, a.how),
			inject.NewCall(unix.SYS_MREMAP, whole, 0, page.Size, copyTo, first), inject.NewCall(unix.SYS_SHMDT, whole))
		if err != nil {
			return fmt.Errorf("attach segment %d: %w", a.id, err)
		}
		var s plan
		for _, m := range ms {
			if m.Offset == 0 {
				s.add("map segment", m.Start, unix.SYS_MREMAP, first, 0, m.End-m.Start, copyTo, m.Start)
				continue
			}
			front := first + page.Size
			s.add("map segment", m.Start, unix.SYS_MREMAP, first, 0, m.origin().End, copyTo, front)
			s.move(front+m.Offset, m.Start, m.End-m.Start)
			s.add("trim segment", m.Start, unix.SYS_MUNMAP, front, m.Offset)
		}
		s.add("unmap", first, unix.SYS_MUNMAP, first, page.Size)
		if err := s.run(r.proc, nil); err != nil {
			return err
		}
	}
	return nil
}

// mapAll makes mappings in a process, or adapts those that exist.
func (site *Site) mapAll(proc *tracee.Process, mappings []Mapping, existing page.Ranges) error {
	for rest := mappings; len(rest) > 0; {
		var requests []fileref.Request
		index, n := map[fileref.Request]int{}, 0
		for ; n < len(rest) && len(requests) < openAtOnce; n++ {
			if _, ok := index[rest[n].request()]; !ok && rest[n].File != 0 {
				index[rest[n].request()], requests = len(requests), append(requests, rest[n].request())
			}
		}
		fds, err := site.Opener.OpenAll(proc, requests)
		if err != nil {
			return err
		}
		var s plan
		for _, m := range rest[:n] {
			fd := -1
			if m.File != 0 {
				fd = fds[index[m.request()]]
			}
			s.mapOne(&m, fd, m.Kind == Segment || m.meets(existing))
		}
		for i, fd := range fds {
			site.Mapped(&s.Script, requests[i].ID, fd)
			s.Add("close", unix.SYS_CLOSE, fd)
		}
		// A kernel may lack huge pages, page merging or names for mappings.
		if err := s.run(proc, unix.EINVAL); err != nil {
			return err
		}
		rest = rest[n:]
	}
	return nil
}

// mapOne makes a mapping, or adapts one that exists.
func (p *plan) mapOne(m *Mapping, fd int, exists bool) {
	size := m.End - m.Start
	flags := unix.MAP_FIXED
	for flag, bit := range map[Flags]int{GrowsDown: unix.MAP_GROWSDOWN, NoReserve: unix.MAP_NORESERVE} {
		if m.Flags&flag != 0 {
			flags |= bit
		}
	}
	switch {
	case m.Kind == Special:
		return
	case m.Kind == SharedFile:
		flags |= unix.MAP_SHARED
	case m.Kind == PrivateFile:
		flags |= unix.MAP_PRIVATE
	case m.Flags&Droppable != 0:
		flags |= mapDroppable | unix.MAP_ANONYMOUS
	default:
		flags |= unix.MAP_PRIVATE | unix.MAP_ANONYMOUS
	}
	switch {
	case exists:
		p.add("protect", m.Start, unix.SYS_MPROTECT, m.Start, size, m.firstProt())
	case m.Flags&Accounted != 0:
		// The kernel refuses a request for more than the host has, but joins smaller ones.
		for done := uint64(0); done < size; done += accountedAtOnce {
			p.add("map", m.Start+done, unix.SYS_MMAP, m.Start+done, min(size-done, accountedAtOnce), m.firstProt(), flags, fd, m.Offset+done)
		}
	default:
		p.add("map", m.Start, unix.SYS_MMAP, m.Start, size, m.firstProt(), flags, fd, m.Offset)
	}
	for _, a := range advice {
		if m.Flags&a.flag&binding != 0 {
			p.add("advise", m.Start, unix.SYS_MADVISE, m.Start, size, a.advice)
		} else if m.Flags&a.flag != 0 {
			p.wish(unix.SYS_MADVISE, m.Start, size, a.advice)
		}
	}
	if m.Name != "" {
		p.wish(unix.SYS_PRCTL, unix.PR_SET_VMA, unix.PR_SET_VMA_ANON_NAME, m.Start, size, m.Name)
	}
}

// fill loads the private pages, and leaves them tracked.
func (r *restorer) fill(ctx context.Context, s *space, content page.Space) error {
	if err := s.takeUserfault(r.proc); err != nil {
		return err
	}
	inFiles := s.saved.Intersect(spans(r.Mappings, func(m *Mapping) bool { return m.Kind == PrivateFile }))
	trackable := spans(r.Mappings, func(m *Mapping) bool { return m.Kind == Anonymous && m.Flags&Droppable == 0 })
	if stray := s.saved.Subtract(trackable).Subtract(inFiles); len(stray) > 0 {
		return fmt.Errorf("saved page at %#x is in no private mapping", stray[0].Start)
	}
	if r.pager != nil {
		r.cold = r.Swapped.ranges()
	}
	later, err := r.loader.take(r, s, content)
	if err != nil {
		return err
	}
	for _, run := range trackable.Subtract(later) {
		if err := s.uffd.register(run); err != nil {
			return fmt.Errorf("track %#x: %w", run.Start, err)
		}
	}
	wiped := spans(r.Mappings, func(m *Mapping) bool { return r.Hollow && r.mayWait(m) })
	if r.Forked {
		wiped = wiped.Union(WipedOnFork(r.Mappings))
	}
	err = content.Load(ctx, s.saved.Subtract(r.inherited.pages.Union(later).Union(wiped)), func(p []byte, addr uint64) error {
		return eachMapped(r.Mappings, p, addr, func(m *Mapping, p []byte, addr uint64) error {
			if m.Kind == Anonymous {
				defer r.pager.sendPart(s, r.cold, p, addr)
				return s.uffd.copy(ctx, p, addr)
			}
			return r.write(r.proc, m, p, addr)
		})
	})
	for i := 0; i < len(r.Mappings) && err == nil; i++ {
		if m := &r.Mappings[i]; m.Kind == Anonymous && m.meets(r.inherited.pages) {
			_, err = matches(s.pagemap, m.span(), protectWritten(0))
		}
	}
	if err == nil {
		s.filePages = newDigests(inFiles)
		err = s.filePages.read(source{mem: s.mem, live: s, stopped: r.proc}, inFiles)
	}
	return err
}

// eachMapped passes fill the part of the pages p at addr that lies in each of the mappings.
func eachMapped(mappings []Mapping, p []byte, addr uint64, fill func(m *Mapping, p []byte, addr uint64) error) error {
	for len(p) > 0 {
		m := &mappings[sort.Search(len(mappings), func(i int) bool { return mappings[i].End > addr })]
		n := min(uint64(len(p)), m.End-addr)
		if err := fill(m, p[:n], addr); err != nil {
			return fmt.Errorf("fill %#x: %w", addr, err)
		}
		p, addr = p[n:], addr+n
	}
	return nil
}

// write gives a process private pages in its mapping m, and leaves the shared memory under those as it was.
func (site *Site) write(proc *tracee.Process, m *Mapping, p []byte, addr uint64) error {
	const atOnce = 1 << 20 // So much is there twice for a moment.
	for piece := range slices.Chunk(p, atOnce) {
		if err := site.writePiece(proc, m, piece, addr); err != nil {
			return err
		}
		addr += atOnce
	}
	return nil
}

func (site *Site) writePiece(proc *tracee.Process, m *Mapping, p []byte, addr uint64) error {
	under := page.Range{Start: m.Offset + addr - m.Start, End: m.Offset + addr - m.Start + uint64(len(p))}
	write := func() error {
		_, err := proc.WriteAt(p, int64(addr))
		return err
	}
	if object := site.Opener.Shared(m.File); object != 0 {
		return cmp.Or(write(), site.Objects.KeepHoles(object, under))
	} else if !site.Opener.InSandbox(m.File) {
		return write()
	}
	handle, err := site.Opener.Handle(m.File)
	if err != nil {
		return err
	}
	defer unix.Close(handle)
	return site.Objects.KeepingHoles(handle, under, write)
}

// mayLock reports whether the process has locks on memory, and this host allows them all.
func (r *restorer) mayLock() (bool, error) {
	locked := spans(r.Mappings, func(m *Mapping) bool { return m.Kind != Special && m.Flags&Locked != 0 }).Len()
	if locked == 0 && r.Settings.LockFuture == 0 {
		return false, nil
	}
	limit := make([]byte, 16)
	if _, err := r.proc.Call(unix.SYS_PRLIMIT64, 0, unix.RLIMIT_MEMLOCK, nil, limit); err != nil {
		return false, fmt.Errorf("limit on locked memory: %w", err)
	}
	most := binary.NativeEndian.Uint64(limit)
	if most == 0 || most < locked {
		slog.Warn("a restored process has its memory unlocked, because this host allows too little", "pid", r.proc.NSPid, "locked", locked, "limit", most)
		return false, nil
	}
	return true, nil
}

// finish applies what would have been in the way of filling.
func (r *restorer) finish() error {
	exe, err := r.Opener.Open(r.proc, r.Exe, unix.O_RDONLY)
	if err != nil {
		return fmt.Errorf("executable: %w", err)
	}
	locks, err := r.mayLock()
	if err != nil {
		return err
	}
	var s plan
	layout := r.Layout.call(exe)
	s.Add("set layout", layout.Nr, layout.Args...)
	s.Add("close", unix.SYS_CLOSE, exe)
	s.advise("install guard", r.Guards, guardInstall)
	if locks && r.Settings.LockFuture != 0 {
		s.Add("mlockall", unix.SYS_MLOCKALL, r.Settings.LockFuture)
	}
	for _, m := range r.Mappings {
		size := m.End - m.Start
		if m.Kind == Special {
			continue
		}
		if m.Prot != m.firstProt() {
			s.add("protect", m.Start, unix.SYS_MPROTECT, m.Start, size, m.Prot)
		}
		if locks && m.Flags&Locked != 0 {
			// The first call checks the limit. The second fails, with its flag set, at a page that cannot be brought in.
			s.add("lock", m.Start, unix.SYS_MLOCK2, m.Start, size, lockOnFault)
			// It would also give the process its own copy of each page that it shares.
			if m.Flags&LockedOnFault == 0 && !m.meets(r.inherited.pages) {
				s.wish(unix.SYS_MLOCK, m.Start, size)
			}
		}
		if m.Flags&Sealed != 0 {
			s.add("seal", m.Start, unix.SYS_MSEAL, m.Start, size, 0)
		}
	}
	return s.run(r.proc, unix.ENOMEM)
}
