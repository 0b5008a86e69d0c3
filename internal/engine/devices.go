package engine

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/task"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A POSIX lock is a process's, so libraries such as SQLite keep a process's connections to a file apart themselves, and know the
// file by device and inode. Under another device number two of them would write at once. So a restore that cannot
// give a database its number gives the process's memory the new one. See journal/device-numbers.md.

// A movedFile is an open one whose device or inode has another number than it had.
type movedFile struct {
	fds.Held
	was, is shmem.FileID
	// database says that it is surely SQLite's. One that is empty or encrypted can only be suspected.
	database, suspected bool
}

// movedFiles lists the regular ones in a new sandbox. inTmpfs has the old numbers of those in file systems that the actor has made.
func movedFiles(held []fds.Held, before sandbox.Devices, inTmpfs map[string]shmem.FileID, sb *sandbox.Sandbox) (moved []movedFile) {
	old := map[uint64]uint64{}
	note := func(was, is uint64) {
		if was != 0 && was != is {
			old[is] = was
		}
	}
	note(before.Root, sb.Devices().Root)
	for dir, dev := range before.Overlays {
		note(dev, sb.Devices().Overlays[dir])
	}
	for _, h := range held {
		was, known := inTmpfs[h.Path]
		if !known && len(old) == 0 {
			continue
		}
		f, err := sb.Open(h.Path, unix.O_PATH|unix.O_NOFOLLOW)
		if err != nil {
			continue // The restore makes it, or says why not.
		}
		var st unix.Stat_t
		if unix.Fstat(int(f.Fd()), &st) == nil && st.Mode&unix.S_IFMT == unix.S_IFREG {
			is := shmem.FileID{Device: st.Dev, Inode: st.Ino}
			if !known {
				was = shmem.FileID{Device: old[st.Dev], Inode: st.Ino}
			}
			if was.Device != 0 && was != is {
				moved = append(moved, movedFile{h, was, is, isSQLite(sb, h, f, st.Size), h.Writable && st.Size%leastPage == 0})
			}
		}
		f.Close()
	}
	return moved
}

// leastPage divides the size of a database at rest.
const leastPage = 512

// isSQLite tells a database by its beginning, or in its first transaction by its journal.
func isSQLite(sb *sandbox.Sandbox, h fds.Held, handle *os.File, size int64) bool {
	const magic = "SQLite format 3\x00"
	if h.Locked {
		if journal, err := sb.Open(h.Path+"-journal", unix.O_PATH|unix.O_NOFOLLOW); err == nil {
			journal.Close()
			return true
		}
	}
	if size == 0 || size%leastPage != 0 && !h.Writable {
		return false
	}
	f, err := os.OpenFile(fileref.SelfLink(int(handle.Fd())), unix.O_RDONLY|unix.O_NOATIME, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	head, _ := io.ReadAll(io.LimitReader(f, int64(len(magic))))
	return string(head) == magic
}

// CheckDevices fails if sb, which is new, got another device number than a locked file had, and that could lose data.
// With exact, it also fails for a database that a restore could give its new number.
func (n Needs) CheckDevices(sb *sandbox.Sandbox, exact bool) error {
	moved := movedFiles(n.Held, n.Devices, nil, sb)
	for _, f := range moved {
		ofDatabase := func(db movedFile) bool { return db.database && db.Path == strings.TrimSuffix(f.Path, "-shm") }
		if f.Writable && (exact && f.database || f.Locked && !slices.ContainsFunc(moved, ofDatabase)) {
			return fmt.Errorf("the device number of %s, which is locked or an open database, is in use on this machine, and under another writes could be lost", f.Path)
		}
	}
	return nil
}

// movedDatabases includes the suspected ones. Each tmpfs must have been filled.
func (s *state) movedDatabases(sb *sandbox.Sandbox) []movedFile {
	held, private := s.Descriptors.Held(s.Files), map[string]bool{}
	for _, h := range held {
		if mounts.Private(h.Path) {
			private[h.Path] = true
		}
	}
	return slices.DeleteFunc(movedFiles(held, s.Numbers, s.Mounts.FileIDs(private), sb), func(f movedFile) bool { return !f.database && !f.suspected })
}

// renumberDatabases does so in the memory, which must be loaded, and the saved registers of the processes that have them open.
func renumberDatabases(s *state, databases []movedFile, procs map[pidns.ActorPID]*tracee.Process, src page.Source) error {
	for _, space := range s.Memory.Spaces {
		r := renumbering{devices: map[uint64]uint64{}, files: map[shmem.FileID]shmem.FileID{}}
		for _, db := range databases {
			if slices.Contains(space.Pids, db.Pid) {
				r.devices[db.was.Device], r.files[db.was] = db.is.Device, db.is
			}
		}
		if len(r.devices) == 0 {
			continue
		}
		for _, p := range s.Tasks.Processes {
			if slices.Contains(space.Pids, p.Pid) {
				r.inRegisters(p.Threads)
			}
		}
		if err := r.inMemory(procs[space.Pids[0]], writablePages(&space, src)); err != nil {
			return fmt.Errorf("pid %d: %w", space.Pids[0], err)
		}
	}
	return nil
}

func writablePages(space *memory.AddressSpace, src page.Source) (writable page.Ranges) {
	for _, m := range space.Mappings {
		if m.Prot&unix.PROT_WRITE != 0 {
			writable = writable.Append(page.Range{Start: m.Start, End: m.End})
		}
	}
	return writable.Intersect(src.Space(space.Space).Present())
}

// A renumbering has the new numbers of devices and files by the old.
type renumbering struct {
	devices map[uint64]uint64
	files   map[shmem.FileID]shmem.FileID
}

// inMemory changes each aligned pair of words with a file's device and inode, as in SQLite's unixFileId and in a struct stat.
func (r renumbering) inMemory(p *tracee.Process, pages page.Ranges) error {
	const pieceSize, word = 256 << 10, 8
	var pieces []page.Range
	for _, span := range pages {
		for at := span.Start; at < span.End; at += pieceSize {
			pieces = append(pieces, page.Range{Start: at, End: min(at+pieceSize+word, span.End)})
		}
	}
	var buffers pool.Pool[[pieceSize + word]byte]
	return parallel.Each(pieces, 16, func(piece page.Range) error {
		buffer := buffers.Get()
		defer buffers.Put(buffer)
		b := buffer[:piece.Len()]
		if _, err := p.ReadAt(b, int64(piece.Start)); err != nil {
			return err
		}
		for old := range r.devices {
			for at := 0; at+2*word <= len(b); at += word {
				if le.Uint64(b[at:]) != old {
					continue
				}
				is, found := r.files[shmem.FileID{Device: old, Inode: le.Uint64(b[at+word:])}]
				if !found {
					continue
				}
				if _, err := p.WriteAt(amd64.Words(is.Device, is.Inode), int64(piece.Start)+int64(at)); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

var le = binary.LittleEndian

// inRegisters is for a thread that was cut as it compared or copied such a pair.
func (r renumbering) inRegisters(threads []*task.Thread) {
	const generalSize, vectorsAt, vectorsEnd = 15 * 8, 160, 416
	for _, t := range threads {
		for _, registers := range [][]byte{amd64.RegsBytes(&t.Regs)[:generalSize], t.Extended.Legacy[vectorsAt:vectorsEnd]} {
			for word := range slices.Chunk(registers, 8) {
				if device, ok := r.devices[le.Uint64(word)]; ok {
					le.PutUint64(word, device)
				}
			}
		}
	}
}
