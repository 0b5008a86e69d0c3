package memory

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/cputime"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
)

// A lazySpace is the part of one address space that a [Loader] fills. Those mappings have a
// userfaultfd of their own, which protects the pages that it installs as the tracker's would.
type lazySpace struct {
	loader  *Loader
	space   *space
	content page.Space
	// mappings are as they were restored, and saved is their pages in content.
	mappings, saved page.Ranges
	stripes         map[uint64]*stripe
	heapEnd         uint64
	// cold has the pages that pager sends to swap, if no fault has asked for them.
	cold  page.Ranges
	pager *pager

	uffd  userfault
	file  *os.File // owns uffd
	close func()
	// moved is where mremap has put any of the mappings. It belongs to serve until that returns.
	moved page.Ranges
	forks []int
}

// mayWait reports whether a mapping can be filled on demand. Accesses through /proc cannot wait
// for a page: those of a stop, and those of anyone who reads the program's arguments.
func (r *restorer) mayWait(m *Mapping) bool {
	l := &r.Layout
	direct := restart.Continuations.Union(cputime.Places).Union(page.Ranges{{Start: l.ArgStart, End: l.ArgEnd}, {Start: l.EnvStart, End: l.EnvEnd}})
	return m.Kind == Anonymous && m.Flags&(Droppable|WipeOnFork|GrowsDown|Locked) == 0 && !m.meets(r.inherited.mappings) && !m.meets(direct)
}

// take has the loader fill what it can of an address space, and returns those mappings. L may be nil.
func (l *Loader) take(r *restorer, tracked *space, content page.Space) (page.Ranges, error) {
	if l == nil {
		return nil, nil
	}
	s := &lazySpace{loader: l, space: tracked, content: content, mappings: spans(r.Mappings, r.mayWait), heapEnd: r.Layout.Brk, cold: r.cold, pager: r.pager}
	if s.saved = tracked.saved.Intersect(s.mappings); s.saved.Len() < max(l.least, 1) {
		return nil, nil
	}
	s.missAll()
	var err error
	if s.uffd, err = waitingUserfault(r.proc); err != nil {
		return nil, fmt.Errorf("load on demand: %w", err)
	}
	s.file = os.NewFile(uintptr(s.uffd), "userfaultfd")
	s.close = sync.OnceFunc(func() {
		s.file.Close()
		for _, fd := range s.forks {
			unix.Close(fd)
		}
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, s)
	for _, pid := range r.Pids {
		l.spaces[r.procs[pid].Tgid] = s
	}
	l.work.Go(s.serve)
	for _, run := range s.mappings {
		if err := s.uffd.registerMissing(run); err != nil {
			return nil, fmt.Errorf("load %#x on demand: %w", run.Start, err)
		}
	}
	return s.mappings, nil
}

// Device gives out the userfaultfds at which even the kernel's own accesses wait. A [Loader] needs it.
const Device = "/dev/userfaultfd"

func waitingUserfault(p *tracee.Process) (userfault, error) {
	device, err := openProc(Device)
	if err != nil {
		return -1, err
	}
	defer unix.Close(device)
	given, err := p.GiveFDs([]int{device})
	if err != nil {
		return -1, err
	}
	remote, err := p.Call(unix.SYS_IOCTL, given[0], uffdNew, unix.O_CLOEXEC|unix.O_NONBLOCK)
	if err != nil {
		return -1, err
	}
	fd, err := p.TakeFD(int(remote))
	if err != nil {
		return -1, err
	}
	if err := errors.Join(p.Run(inject.NewCall(unix.SYS_CLOSE, remote), inject.NewCall(unix.SYS_CLOSE, given[0])), userfault(fd).handshake(uffdFeatureEvents)); err != nil {
		unix.Close(fd)
		return -1, err
	}
	return userfault(fd), nil
}

// serve answers faults and events until the loader ends. Under Admit no event says anything
// new. They are asked for so that the calls which raise them wait for ever if nobody serves.
func (s *lazySpace) serve() {
	l := s.loader
	defer context.AfterFunc(l.ctx, func() { _ = s.file.SetReadDeadline(time.Now()) })()
	for messages := make([]byte, 64*uffdMessageSize); l.ctx.Err() == nil; {
		n, err := s.file.Read(messages)
		if err != nil {
			l.fail(fmt.Errorf("read faults: %w", err))
		}
		for m := range slices.Chunk(messages[:n], uffdMessageSize) {
			word := func(i int) uint64 { return binary.LittleEndian.Uint64(m[8*i:]) }
			switch m[0] {
			case uffdEventFault:
				addr := page.Floor(word(2))
				l.work.Go(func() { s.answer(page.Range{Start: addr, End: addr + page.Size}) })
			case uffdEventRemap:
				s.moved = s.moved.Union(page.Ranges{{Start: word(2), End: word(2) + word(3)}})
			case uffdEventFork:
				s.forked(int(uint32(word(1))))
			}
		}
	}
}

// answer lets the threads that wait for a page go on. One that is not saved, or has been discarded, is zeros.
func (s *lazySpace) answer(r page.Range) {
	if s.need(s.loader.ctx, r) {
		s.uffd.zero(r)
	}
}

// forked lets a new child run without its userfaultfd, if it has inherited every page.
func (s *lazySpace) forked(uffd int) {
	if len(s.missing(everywhere)) > 0 {
		s.forks = append(s.forks, uffd)
		s.loader.fail(errors.New("a process forked before its memory was loaded"))
		return
	}
	unix.Close(uffd)
}

// Adopt closes a loader that has loaded everything, and tracks its mappings from here on, so that
// the next cut stages only the pages that have been written. The processes must be stopped.
// After an error or without Adopt, that cut stages them all.
func (t *Tracker) Adopt(l *Loader) error {
	l.Stop()
	defer l.Close()
	return parallel.All(len(l.all), func(i int) error {
		if err := l.all[i].handToTracker(); !errors.Is(err, errGone) {
			return err
		}
		return nil
	})
}

func (s *lazySpace) handToTracker() error {
	registered, clean, err := s.unwritten()
	if err != nil || len(registered) == 0 {
		return err
	}
	if err := s.registerWhole(registered); err != nil {
		return err
	}
	clean, pieces := clean.Subtract(s.moved), s.pieces()
	return parallel.All(len(pieces), func(n int) error {
		for _, run := range clean.Intersect(pieces[n : n+1]) {
			if err := s.space.uffd.protect(run); err != nil {
				return fmt.Errorf("protect %#x: %w", run.Start, err)
			}
		}
		return nil
	})
}

// registerWhole tracks the mappings that hold some addresses. One may have grown, and to register a part would split it.
func (s *lazySpace) registerWhole(known page.Ranges) error {
	vmas, err := listMappings(s.space.tid, true)
	if err != nil {
		return err
	}
	whole := spansOf(vmas, func(v *vma) bool { return v.meets(known) })
	for _, run := range whole {
		// To close the loader's descriptor would not do: a child that this process has just started may have a copy.
		if err := errors.Join(s.uffd.unregister(run), s.space.uffd.register(run)); err != nil {
			return fmt.Errorf("track %#x: %w", run.Start, err)
		}
	}
	s.space.doubted = s.space.doubted.Union(whole.Subtract(known))
	return nil
}

// pieces cuts the mappings into ranges that are each worth a goroutine, or less.
func (s *lazySpace) pieces() (pieces []page.Range) {
	const most = 64 << 20
	for _, run := range s.mappings {
		for _, saved := range s.saved.Intersect(page.Ranges{run}) {
			for saved.End > run.Start+most {
				end := max(run.Start+most, saved.Start)
				pieces, run.Start = append(pieces, page.Range{Start: run.Start, End: end}), end
			}
		}
		pieces = append(pieces, run)
	}
	return pieces
}

// unwritten returns what is left of the mappings, and their pages that are as they were installed.
func (s *lazySpace) unwritten() (registered, clean page.Ranges, _ error) {
	pieces := s.pieces()
	found := make([][]region, len(pieces))
	err := parallel.All(len(pieces), func(i int) error {
		return scan(s.space.pagemap, pieces[i], query{all: isTracked, report: isWritten | isPresent | isSwapped}, func(r region) { found[i] = append(found[i], r) })
	})
	for _, r := range slices.Concat(found...) {
		if registered = registered.Append(r.Range); r.is == isPresent || r.is == isSwapped {
			clean = clean.Append(r.Range)
		}
	}
	return registered, clean.Intersect(s.saved), err
}
