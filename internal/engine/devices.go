package engine

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fds"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/sqlite"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/host/devnum"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A POSIX lock is a process's, so libraries such as SQLite keep a process's connections to a file apart themselves, and know the
// file by device and inode. Under another device number two of them would write at once. So a restore that cannot
// give a database its number gives SQLite the new one. See journal/device-numbers.md.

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

// isSQLite tells a database by its beginning, or by its journal if it is encrypted or in its first transaction.
func isSQLite(sb *sandbox.Sandbox, h fds.Held, handle *os.File, size int64) bool {
	const magic = "SQLite format 3\x00"
	beside := func(suffix string) bool {
		journal, err := sb.Open(h.Path+suffix, unix.O_PATH|unix.O_NOFOLLOW)
		journal.Close()
		return err == nil
	}
	if h.Locked && (beside("-journal") || beside("-wal")) {
		return true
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
			return f.refuse()
		}
	}
	return nil
}

func (f movedFile) refuse() error {
	return fmt.Errorf("the device number of %s, which is locked or an open database, is in use on this machine, and under another writes could be lost", f.Path)
}

// inTmpfs returns the numbers at the cut of those files that are in a sandbox's tmpfs, by their paths.
func (s *state) inTmpfs(held []fds.Held) map[string]shmem.FileID {
	private := map[string]bool{}
	for _, h := range held {
		if mounts.Private(h.Path) {
			private[h.Path] = true
		}
	}
	return s.Mounts.FileIDs(private)
}

func (s *state) lockedTmpfs() (devs []uint64) {
	for _, id := range s.inTmpfs(slices.DeleteFunc(s.Descriptors.Held(s.Files), func(h fds.Held) bool { return !h.Locked })) {
		if devnum.Drawn(id.Device) {
			devs = append(devs, id.Device)
		}
	}
	return devs
}

// RenumberedTmpfs reports whether its restore has given a sandbox's files another device number.
func (t *Tree) RenumberedTmpfs() bool { return t.renumbered }

// movedDatabases includes the suspected ones. Each tmpfs must have been filled.
func (s *state) movedDatabases(sb *sandbox.Sandbox) []movedFile {
	held := s.Descriptors.Held(s.Files)
	return slices.DeleteFunc(movedFiles(held, s.Numbers, s.inTmpfs(held), sb), func(f movedFile) bool { return !f.database && !f.suspected })
}

// renumberDatabases does so in the memory, which must be loaded, and the saved registers of the processes that have them open.
func renumberDatabases(s *state, databases []movedFile, procs map[pidns.ActorPID]*tracee.Process, src page.Source) error {
	for _, space := range s.Memory.Spaces {
		held := slices.DeleteFunc(slices.Clone(databases), func(db movedFile) bool { return !slices.Contains(space.Pids, db.Pid) })
		if len(held) == 0 {
			continue
		}
		files := map[int]sqlite.File{}
		for _, db := range held {
			files[db.FD] = sqlite.File{Path: db.Path, Was: db.was, Is: db.is}
		}
		open, err := s.withSQLite(&space, procs[space.Pids[0]], src).Renumber(files)
		if err != nil {
			return fmt.Errorf("pid %d: %w", space.Pids[0], err)
		}
		for _, db := range held { // Something other than SQLite may hold the lock.
			if db.database && db.Writable && db.Locked && !open[db.is] && !mounts.Private(db.Path) {
				return db.refuse()
			}
		}
	}
	return nil
}

func (s *state) withSQLite(space *memory.AddressSpace, member *tracee.Process, src page.Source) *sqlite.Process {
	const vectorsAt, vectorsEnd = 160, 416
	p := &sqlite.Process{Memory: member}
	for _, m := range space.Mappings {
		if m.Prot&unix.PROT_WRITE != 0 {
			p.Writable = p.Writable.Append(page.Range{Start: m.Start, End: m.End})
		}
		if m.Prot&unix.PROT_EXEC != 0 {
			p.Code = p.Code.Append(page.Range{Start: m.Start, End: m.End})
		}
	}
	p.Written = p.Writable.Intersect(src.Space(space.Space).Present())
	for _, saved := range s.Tasks.Processes {
		if !slices.Contains(space.Pids, saved.Pid) {
			continue
		}
		for _, t := range saved.Threads {
			vectors := slices.AppendSeq([][]byte{t.Extended.Legacy[vectorsAt:vectorsEnd]}, maps.Values(t.Extended.Components))
			p.Threads = append(p.Threads, sqlite.Thread{Regs: &t.Regs, Vectors: vectors})
		}
	}
	return p
}
