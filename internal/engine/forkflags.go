package engine

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/reseed"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A restore of a cut that may have run on before clears the flags by which known random generators notice a fork. To find those takes a
// reading of all a process's code, which a restore would have to fetch. So that is done beside the cuts, and each saves what is known.
// See journal/bugs/a-failover-cleared-a-programs-flag.md.

// flagPointers has an entry for each file that has been searched.
type flagPointers map[fileref.ID][]reseed.FlagPointer

// A flagSearch remembers the files of code that a tree has mapped beside memory under MADV_WIPEONFORK.
type flagSearch struct {
	mu sync.Mutex
	// known has the files of the last cut or restore that have been searched.
	known     map[codeFile][]reseed.FlagPointer
	searching bool
}

// A codeFile identifies a file's content on one host.
type codeFile struct {
	device, inode uint64
	size          int64
	modified      unix.Timespec
}

func codeFileOf(st *unix.Stat_t) codeFile { return codeFile{st.Dev, st.Ino, st.Size, st.Mtim} }

// codeBesideFlags calls f once for each file of code in a process that may have a flag, with a path that leads there while that runs.
func codeBesideFlags(s *state, procs map[pidns.ActorPID]*tracee.Process, f func(id fileref.ID, path string, file codeFile)) {
	seen := map[fileref.ID]bool{}
	for _, space := range s.Memory.Spaces {
		if len(memory.WipedOnFork(space.Mappings)) == 0 {
			continue
		}
		for _, m := range space.Mappings {
			if m.Kind != memory.PrivateFile || m.Prot&unix.PROT_EXEC == 0 || seen[m.File] {
				continue
			}
			var st unix.Stat_t
			if path := mappedFile(procs[space.Pids[0]], m); unix.Stat(path, &st) == nil {
				seen[m.File] = true
				f(m.File, path, codeFileOf(&st))
			}
		}
	}
}

// searchFile fails if the path has come to lead to another file.
func searchFile(ctx context.Context, path string, file codeFile) ([]reseed.FlagPointer, error) {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOATIME|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var st unix.Stat_t
	if err := control(f, func(fd int) error { return unix.Fstat(fd, &st) }); err != nil || codeFileOf(&st) != file {
		return nil, unix.ESTALE
	}
	return reseed.FindFlagPointers(ctx, f)
}

// note returns what is known of the files in s, and begins to search the others unless a search is under way. It waits for none.
func (fs *flagSearch) note(ctx context.Context, s *state, all []*tracee.Process) flagPointers {
	procs := make(map[pidns.ActorPID]*tracee.Process, len(all))
	for _, p := range all {
		procs[p.NSPid] = p
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	saved, known, unknown := flagPointers{}, map[codeFile][]reseed.FlagPointer{}, map[codeFile]string{}
	codeBesideFlags(s, procs, func(id fileref.ID, path string, file codeFile) {
		if pointers, searched := fs.known[file]; searched {
			saved[id], known[file] = pointers, pointers
		} else {
			unknown[file] = path
		}
	})
	if fs.known = known; len(unknown) > 0 && !fs.searching {
		fs.searching = true
		go fs.search(ctx, unknown)
	}
	return saved
}

func (fs *flagSearch) search(ctx context.Context, files map[codeFile]string) {
	for file, path := range files {
		if pointers, err := searchFile(ctx, path, file); err == nil { // Otherwise the next cut tries again.
			fs.mu.Lock()
			fs.known[file] = pointers
			fs.mu.Unlock()
		}
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.searching = false
}

// clearForkFlags takes up what the cut knew of its files, and clears the flags if the cut is repeated. It then searches the other files first.
func (t *Tree) clearForkFlags(ctx context.Context, s *state, procs map[pidns.ActorPID]*tracee.Process, src page.Source) error {
	clears := t.repeated && !t.hollow && !t.forked(s) // A fork has lost all such memory.
	found, known := flagPointers{}, map[codeFile][]reseed.FlagPointer{}
	codeBesideFlags(s, procs, func(id fileref.ID, path string, file codeFile) {
		pointers, searched := s.FlagPointers[id]
		if !searched && clears {
			var err error
			if pointers, err = searchFile(ctx, path, file); err != nil { // One bad block must not keep the actor from running.
				slog.Warn("a random generator in a file that cannot be read is not reseeded", "error", err)
			}
			searched = err == nil
		}
		if searched {
			found[id], known[file] = pointers, pointers
		}
	})
	err := ctx.Err()
	t.flags.mu.Lock()
	t.flags.known = known
	t.flags.mu.Unlock()
	for i := 0; i < len(s.Memory.Spaces) && clears && err == nil; i++ {
		space := &s.Memory.Spaces[i]
		err = found.clear(ctx, space, procs[space.Pids[0]], src.Space(space.Space))
	}
	return err
}

// clear does so in one process. It reads the pointers from the saved pages, which the process may not have yet.
func (found flagPointers) clear(ctx context.Context, space *memory.AddressSpace, p *tracee.Process, saved page.Space) error {
	const flagSize, pointerSize = 4, 8
	wiped, content := memory.WipedOnFork(space.Mappings), make([]byte, page.Size)
	for _, m := range space.Mappings {
		for _, pointer := range found[m.File] {
			variable := m.Start - m.Offset + uint64(pointer.Variable)
			if m.Prot&unix.PROT_EXEC == 0 || uint64(pointer.Code)-m.Offset >= m.End-m.Start || variable%pointerSize != 0 || !saved.Present().Contains(variable) {
				continue
			}
			if err := saved.Read(ctx, content, page.Floor(variable)); err != nil {
				return err
			}
			flag := binary.LittleEndian.Uint64(content[variable%page.Size:])
			if flag%page.Size != 0 || !wiped.Contains(flag) {
				continue
			}
			if _, err := p.WriteAt(make([]byte, flagSize), int64(flag)); err != nil {
				return fmt.Errorf("pid %d: %w", p.NSPid, err)
			}
		}
	}
	return nil
}
