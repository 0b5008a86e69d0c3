package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/restart"
	"github.com/stet-run/stet/internal/engine/trampoline"
)

// Nothing hides a richer processor from a restored program. So the restore mends what the program remembers
// of the poorer one, and the tree needs the richer one once it has run there. See journal/processor-kinds.md.

// widenTrampolines fits each process's loader to this processor's registers, if the tree's last one had others.
func widenTrampolines(s *state, procs map[pidns.ActorPID]*tracee.Process) error {
	if maps.Equal(s.CPU.Layout, LocalCPU().Layout) {
		return nil
	}
	type text struct {
		file           fileref.ID
		offset, length uint64
	}
	found := map[text][]trampoline.Site{}
	for _, space := range s.Memory.Spaces {
		p, loader := procs[space.Pids[0]], loaderOf(&space)
		for i, m := range space.Mappings {
			if m.File != loader || m.Kind != memory.PrivateFile || m.Prot&unix.PROT_EXEC == 0 {
				continue
			}
			var err error
			key := text{m.File, m.Offset, m.End - m.Start}
			if _, known := found[key]; !known {
				found[key], err = trampoline.Find(mappedFile(p, m), key.offset, key.length)
			}
			var reloads []uint64
			for _, site := range found[key] {
				at := m.Start + site.Offset - m.Offset
				err, reloads = errors.Join(err, trampoline.Widen(p, at, task.SaveAreaSize(site.Mask))), append(reloads, at+site.Reload)
			}
			if s.CPU.HasMPX() && !LocalCPU().HasMPX() {
				err = errors.Join(err, trampoline.DropMPX(p, reloads, m.End, func() (uint64, error) { return mapCodeNear(p, space.Mappings, i) }))
			}
			if err != nil {
				return fmt.Errorf("pid %d: %w", p.NSPid, err)
			}
		}
	}
	return nil
}

// mapCodeNear maps a page that a relative call from mappings[i] reaches. It tries below that first, as a heap may grow above.
func mapCodeNear(p *tracee.Process, mappings []memory.Mapping, i int) (uint64, error) {
	var places []uint64
	for _, m := range slices.Backward(mappings[:i+1]) {
		places = append(places, m.Start-page.Size)
	}
	for _, m := range mappings[i:] {
		places = append(places, m.End)
	}
	for _, at := range places {
		if max(at+page.Size, mappings[i].End)-min(at, mappings[i].Start) > math.MaxInt32 {
			continue
		}
		_, err := p.Call(unix.SYS_MMAP, at, page.Size, unix.PROT_READ|unix.PROT_EXEC, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE, -1, 0)
		if _, refused := errors.AsType[unix.Errno](err); !refused {
			return at, err
		}
	}
	return 0, errors.New("no page is free within 2 GiB of its loader, so it needs a processor with MPX")
}

// loaderOf returns the file that binds a process's functions: its interpreter, or else its program.
func loaderOf(space *memory.AddressSpace) fileref.ID {
	const interpreterBase = 7 // AT_BASE
	for entry := space.Layout.Auxv; len(entry) >= 16; entry = entry[16:] {
		if binary.LittleEndian.Uint64(entry) != interpreterBase {
			continue
		}
		for _, m := range space.Mappings {
			if m.Start == binary.LittleEndian.Uint64(entry[8:]) {
				return m.File
			}
		}
	}
	return space.Program()
}

// A visit is the stay of a waiting tree on a richer processor than it has seen.
type visit struct {
	seen  Features
	calls map[pidns.ActorPID]unix.PtraceRegs // By the thread's id in the actor.
	moved uint64                             // Tree.moved at its start.
}

// beginVisit marks the calls that the threads of s wait in. It returns nil if this processor is
// no richer, or if a thread could run unnoticed, as in a signal handler after which its call restarts.
func (t *Tree) beginVisit(s *state) *visit {
	if _, armed := s.Tasks.NextTimer(); armed || s.CPU.Kind() == LocalCPU().Kind() {
		return nil
	}
	if slices.ContainsFunc(s.Descriptors.Descs, func(d fds.Desc) bool { return d.Owner != nil }) { // The network can send SIGIO or SIGURG.
		return nil
	}
	v := &visit{seen: s.CPU, calls: map[pidns.ActorPID]unix.PtraceRegs{}, moved: t.moved.Load()}
	for _, p := range s.Tasks.Processes {
		for _, thread := range p.Threads {
			if len(p.Pending)+len(thread.Pending) > 0 || !restart.MarkCall(&thread.Regs) {
				return nil
			}
			v.calls[thread.Tid] = thread.Regs
		}
	}
	return v
}

// keepProcessor has a cut need only the processor that the tree has seen, if it has not run since
// its restore. Precondition: the caller holds t.cutting, and the tree is stopped.
func (t *Tree) keepProcessor(s *state) {
	v, threads := t.visit, 0
	if v == nil {
		return
	}
	waits := v.moved == t.moved.Load()
	for _, p := range s.Tasks.Processes {
		for _, thread := range p.Threads {
			waits, threads = waits && restart.InMarkedCall(v.calls[thread.Tid], thread.Regs), threads+1
		}
	}
	if waits && threads == len(v.calls) {
		s.CPU.Flags, s.CPU.Layout = v.seen.Flags, v.seen.Layout
	} else {
		t.visit = nil
	}
}
