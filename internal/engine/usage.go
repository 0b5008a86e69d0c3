package engine

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/cputime"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// carryUsage has the processor-time clocks of the restored processes go on, wherever they have a known C library
// and other code that could read them through it, or are written in Go.
func carryUsage(ctx context.Context, s *state, procs map[pidns.ActorPID]*tracee.Process, opener *fileref.Opener, src page.Source) error {
	saved := map[pidns.ActorPID]*task.Process{}
	for _, p := range s.Tasks.Processes {
		saved[p.Pid] = p
	}
	unreaped := unreapedUsage(s.Tasks.Processes)
	code := codeFiles{opener, map[fileref.ID]cputime.Object{}, map[fileref.ID]uint64{}}
	for _, space := range s.Memory.Spaces {
		p, past := procs[space.Pids[0]], saved[space.Pids[0]].Past
		// A debugger may have breakpoints in those functions.
		if past == nil || slices.ContainsFunc(saved[p.NSPid].Threads, func(t *task.Thread) bool { return t.Debug != nil }) {
			continue
		}
		lib, ok := code.clockReader(p, &space, len(unreaped[p.NSPid]) > 0)
		if !ok {
			lib = cputime.Library{}
		}
		if lib = lib.WithGo(code.goCalls(p, &space)); lib == (cputime.Library{}) && !awaitsUsage(saved[p.NSPid]) {
			continue
		}
		inner := func(id pidns.ActorPID) pidns.ActorPID { return pidns.ActorPID(s.Tasks.Nested.IDFor(p, id)) }
		process := cputime.Process{
			Past:    cputime.Past{Process: past.Process, Children: past.Children, Threads: renumbered(past.Threads, inner)},
			Library: lib, Places: threadPlaces(saved[p.NSPid].Threads, space.Mappings, inner), Unreaped: renumbered(unreaped[p.NSPid], inner),
		}
		if reapsNoChild(saved[p.NSPid]) {
			process.Unreaped = nil
		}
		var threads []*task.Thread
		for _, pid := range space.Pids {
			process.Users.Threads, threads = append(process.Users.Threads, procs[pid].Threads...), append(threads, saved[pid].Threads...)
		}
		process.Filters = distinctFilters(threads)
		process.Users.SignalStacks = func() ([]byte, error) { return signalStacks(ctx, threads, src.Space(space.Space)) }
		// The program may have unmapped the table, or truncated the library. Its clocks then start afresh.
		if err := cputime.Carry(p, process); err != nil && !errors.Is(err, unix.EIO) {
			return fmt.Errorf("pid %d: %w", p.NSPid, err)
		}
	}
	return nil
}

// renumbered returns times by other ids.
func renumbered(times map[pidns.ActorPID]cputime.Usage, to func(pidns.ActorPID) pidns.ActorPID) map[pidns.ActorPID]cputime.Usage {
	byNew := make(map[pidns.ActorPID]cputime.Usage, len(times))
	for id, u := range times {
		byNew[to(id)] = u
	}
	return byNew
}

func distinctFilters(threads []*task.Thread) (programs [][]byte) {
	seen := map[string]bool{}
	for _, t := range threads {
		for _, f := range t.Filters {
			if !seen[string(f.Program)] {
				programs, seen[string(f.Program)] = append(programs, f.Program), true
			}
		}
	}
	return programs
}

func awaitsUsage(p *task.Process) bool {
	return slices.ContainsFunc(p.Threads, func(t *task.Thread) bool { return cputime.AwaitsUsage(&t.Regs) })
}

// reapsNoChild reports whether the kernel discards a process's children as they end, and their time with them.
func reapsNoChild(p *task.Process) bool {
	const ignore, noChildWait = 1, 2
	action := p.Actions[int(unix.SIGCHLD)]
	return len(action) >= 16 && (binary.LittleEndian.Uint64(action) == ignore || action[8]&noChildWait != 0)
}

// unreapedUsage returns, for each process and each of its children, what reaping that child would add: its own past and that of its descendants.
func unreapedUsage(parentsFirst []*task.Process) map[pidns.ActorPID]map[pidns.ActorPID]cputime.Usage {
	byParent := map[pidns.ActorPID]map[pidns.ActorPID]cputime.Usage{}
	for _, p := range slices.Backward(parentsFirst) {
		var sum cputime.Usage
		if p.Past != nil {
			sum = p.Past.Process.Plus(p.Past.Children)
		}
		for _, u := range byParent[p.Pid] {
			sum = sum.Plus(u)
		}
		if byParent[p.Parent] == nil {
			byParent[p.Parent] = map[pidns.ActorPID]cputime.Usage{}
		}
		byParent[p.Parent][p.Pid] = sum
	}
	return byParent
}

func threadPlaces(threads []*task.Thread, mappings []memory.Mapping, inner func(pidns.ActorPID) pidns.ActorPID) (places []cputime.ThreadPlace) {
	const usualStack = 8 << 20
	for _, t := range threads {
		place := cputime.ThreadPlace{Tid: inner(t.Tid), Pointer: t.Regs.Fs_base, ClearTid: t.ClearTid}
		if i := sort.Search(len(mappings), func(i int) bool { return mappings[i].End > t.Regs.Rsp }); i < len(mappings) {
			m := mappings[i]
			if place.Stack = (page.Range{Start: m.Start, End: m.End}); m.Flags&memory.GrowsDown != 0 && i > 0 {
				place.Stack.Start = max(m.Start-min(m.Start, usualStack), mappings[i-1].End)
			}
		}
		places = append(places, place)
	}
	return places
}

// signalStacks joins the tops of those that the threads run on.
func signalStacks(ctx context.Context, threads []*task.Thread, space page.Space) (frames []byte, _ error) {
	for _, t := range threads {
		_, words, err := stackTop(ctx, t, space, false)
		if err != nil {
			return nil, err
		}
		frames = append(frames, words...)
	}
	return frames, nil
}

// stackTop reads what may be the frames of a thread's running handlers: on its signal stack, as Go's are, or on any. The process may not have those pages yet.
func stackTop(ctx context.Context, t *task.Thread, space page.Space, anyStack bool) (top uint64, words []byte, _ error) {
	const deepest = 64 << 10 // Twice the size of Go's signal stack.
	var used uint64
	if top = t.Regs.Rsp &^ 7; anyStack {
		used = deepest
	}
	if t.AltStack != nil {
		if base, size := binary.LittleEndian.Uint64(t.AltStack), binary.LittleEndian.Uint64(t.AltStack[16:]); top-base < size {
			used = min(size-(top-base), deepest) &^ 7
		}
	}
	if used == 0 || top > math.MaxInt64 {
		return top, nil, nil
	}
	pages := make([]byte, page.Ceil(top+used)-page.Floor(top))
	if err := space.Read(ctx, pages, page.Floor(top)); err != nil {
		return top, nil, fmt.Errorf("read a stack: %w", err)
	}
	return top, pages[top%page.Size:][:used], nil
}

// codeFiles reads each file of code once.
type codeFiles struct {
	opener  *fileref.Opener
	objects map[fileref.ID]cputime.Object
	goAt    map[fileref.ID]uint64
}

func mappedFile(p *tracee.Process, m memory.Mapping) string {
	return p.Path(fmt.Sprintf("map_files/%x-%x", m.Start, m.End))
}

// goCalls returns the address of the function through which a Go program makes its calls, or 0.
func (c codeFiles) goCalls(p *tracee.Process, space *memory.AddressSpace) uint64 {
	program := space.Program()
	for _, m := range space.Mappings {
		if m.File != program || m.Kind != memory.PrivateFile || m.Prot&unix.PROT_EXEC == 0 {
			continue
		}
		if _, read := c.goAt[m.File]; !read {
			c.goAt[m.File] = cputime.FindGo(mappedFile(p, m))
		}
		if offset := c.goAt[m.File]; offset != 0 && offset-m.Offset < m.End-m.Start {
			return m.Start + offset - m.Offset
		}
	}
	return 0
}

// clockReader returns the C library through which a process may read its clocks.
func (c codeFiles) clockReader(p *tracee.Process, space *memory.AddressSpace, hasChildren bool) (lib cputime.Library, ok bool) {
	var texts []memory.Mapping
	for _, m := range space.Mappings {
		if m.Kind == memory.PrivateFile && m.Prot&unix.PROT_EXEC != 0 {
			texts = append(texts, m)
		}
	}
	program := space.Program()
	static := !slices.ContainsFunc(texts, func(m memory.Mapping) bool { return m.File != program })
	var found, wanted bool
	for _, m := range texts {
		isLibrary := static || cputime.LibraryName.MatchString(string(c.opener.File(m.File).Path))
		if isLibrary && found || !isLibrary && wanted {
			continue
		}
		object, read := c.objects[m.File]
		if path := mappedFile(p, m); !read && static {
			object = cputime.ReadStatic(path)
		} else if !read {
			object = cputime.ReadObject(path, isLibrary)
		}
		if object.Stripped && hasChildren {
			object = cputime.ReadStripped(mappedFile(p, m))
		}
		c.objects[m.File], wanted = object, wanted || object.Reads
		if isLibrary {
			lib, found = object.At(m.Start, m.End, m.Offset)
		}
	}
	return lib, found && wanted
}
