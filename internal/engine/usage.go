package engine

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/cputime"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// carryUsage has the processor-time clocks of the restored processes go on, wherever they have a known C library
// and other code that could read them through it.
func carryUsage(s *state, procs map[int]*tracee.Process, opener *fileref.Opener) error {
	saved := map[int]*task.Process{}
	for _, p := range s.Tasks.Processes {
		saved[p.Pid] = p
	}
	objects := map[fileref.ID]cputime.Object{}
	for _, space := range s.Memory.Spaces {
		p, past := procs[space.Pids[0]], saved[space.Pids[0]].Past
		// A debugger may have breakpoints in those functions, and a filter may forbid the calls of their replacements.
		if past == nil || slices.ContainsFunc(saved[p.NSPid].Threads, func(t *task.Thread) bool { return t.Debug != nil || len(t.Filters) > 0 }) {
			continue
		}
		var lib cputime.Library
		var found, wanted bool
		for _, m := range space.Mappings {
			if m.Kind != memory.PrivateFile || m.Prot&unix.PROT_EXEC == 0 {
				continue
			}
			isLibrary := cputime.LibraryName.MatchString(string(opener.File(m.File).Path))
			if isLibrary && found || !isLibrary && wanted {
				continue
			}
			if _, read := objects[m.File]; !read {
				objects[m.File] = cputime.ReadObject(p.Path(fmt.Sprintf("map_files/%x-%x", m.Start, m.End)), isLibrary)
			}
			if wanted = wanted || objects[m.File].Reads; isLibrary {
				lib, found = objects[m.File].At(m.Start, m.End, m.Offset)
			}
		}
		if !found || !wanted {
			continue
		}
		if err := cputime.Carry(p, lib, *past); err != nil {
			return fmt.Errorf("pid %d: %w", p.NSPid, err)
		}
	}
	return nil
}
