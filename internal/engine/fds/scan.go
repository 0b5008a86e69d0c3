package fds

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// A table is a descriptor table of the stopped tree.
type table struct {
	proc  *tracee.Process
	tid   pidns.HostPID // a live thread that has it
	dir   int           // that thread's fdinfo directory
	slots []*slot
	// thread and others are as in a Table.
	thread pidns.ActorPID
	others []pidns.ActorPID
	// addresses are those of the slots' descriptions in the kernel, while that is being read.
	addresses []uint64
}

// A slot is a descriptor of a table or, for one in flight, of this process.
type slot struct {
	table *table // nil for this process
	tid   pidns.HostPID
	fd    int
	info  fdinfo
	open  bool
	long  bool // its fdinfo came from longFiles
	desc  *description
}

// A slotID names a descriptor from one cut to the next.
type slotID struct {
	tid pidns.HostPID
	fd  int
}

func (s *slot) id() slotID { return slotID{s.tid, s.fd} }

func (s *slot) String() string {
	if s.table == nil {
		return "descriptor in flight on a socket"
	}
	return fmt.Sprintf("descriptor %d of pid %d", s.fd, s.table.proc.NSPid)
}

func (s *slot) closesOnExec() bool { return s.info.flags&unix.O_CLOEXEC != 0 }

// take returns a copy of the descriptor, which the caller closes.
func (s *slot) take() (int, error) {
	if s.table == nil {
		return unix.FcntlInt(uintptr(s.fd), unix.F_DUPFD_CLOEXEC, 0)
	}
	return s.table.proc.TakeFD(s.fd)
}

// distinctTables returns each table of procs once, in the order of procs, and then those that only later threads have.
func distinctTables(procs []*tracee.Process) (tables []*table, err error) {
	shared := tracee.Sharing(hostproc.Descriptors, procs)
	for _, p := range procs {
		if shared[p] == nil {
			tables = append(tables, &table{proc: p, tid: p.Pid, dir: -1})
		}
	}
	for _, p := range procs {
		for _, apart := range p.OwnTables() {
			if slices.ContainsFunc(p.Threads, func(t *tracee.Thread) bool { return t.Vforked != nil }) { // The others would make that process's calls.
				return nil, fmt.Errorf("pid %d has a second descriptor table, and waits in a vfork: %w", p.NSPid, obstacle.Busy)
			}
			t := apart.Threads[0]
			switch at := slices.IndexFunc(tables, func(other *table) bool { return t.Shares(hostproc.Descriptors, other.proc.Threads[0]) }); {
			case at < 0:
				tables = append(tables, &table{proc: apart, tid: t.Tid, dir: -1, thread: t.NSTid})
			case tables[at].comesFrom(p):
				tables[at].others = append(tables[at].others, t.NSTid)
			default:
				return nil, tracee.Unsupported("pid %d, which shares a second descriptor table with pid %d but did not start it", p.NSPid, tables[at].proc.NSPid)
			}
		}
	}
	return tables, nil
}

// comesFrom reports whether a restore can make the table in one of p's threads, and hand it down from there.
func (t *table) comesFrom(p *tracee.Process) bool {
	if t.thread != 0 {
		return t.proc.Tgid == p.Tgid
	}
	return slices.ContainsFunc(p.Threads, func(parent *tracee.Thread) bool {
		return slices.Contains(parent.Children, t.proc.Tgid) && parent.Shares(hostproc.Descriptors, t.proc.Threads[0])
	})
}

// list fills t.slots with numbers that may be open. Listing a directory of /proc is
// slow and serial, so it lists only past the number of descriptors, below which nearly
// every number is open.
func (t *table) list() error {
	proc := "/proc/" + strconv.Itoa(int(t.tid))
	var st unix.Stat_t
	err := unix.Stat(proc+"/fd", &st)
	if err == nil {
		t.dir, err = unix.Open(proc+"/fdinfo", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	}
	if err == nil {
		_, err = unix.Seek(t.dir, st.Size+2, unix.SEEK_SET) // "." and ".." come first
	}
	var names []string
	buf := make([]byte, 4096)
	for n := 1; err == nil && n > 0; {
		n, err = unix.Getdents(t.dir, buf)
		_, _, names = unix.ParseDirent(buf[:max(n, 0)], -1, names)
	}
	if err != nil {
		return fmt.Errorf("list the descriptors of pid %d: %w", t.proc.NSPid, err)
	}
	slots := make([]slot, int(st.Size)+len(names))
	for i := range slots {
		slots[i] = slot{table: t, tid: t.tid, fd: i}
		if i >= int(st.Size) {
			if slots[i].fd, err = strconv.Atoi(names[i-int(st.Size)]); err != nil {
				return err
			}
		}
		t.slots = append(t.slots, &slots[i])
	}
	return nil
}

// readProc fills the tables from /proc, and numbers their descriptions.
func (c *capture) readProc(tables []*table) error {
	slots, err := c.scan(tables)
	if err != nil {
		return err
	}
	return c.group(slots)
}

// scan reads the fdinfo of every descriptor in tables, and returns them all.
func (c *capture) scan(tables []*table) ([]*slot, error) {
	defer func() {
		for _, t := range tables {
			if t.dir >= 0 {
				unix.Close(t.dir)
			}
		}
	}()
	if err := parallel.Each(tables, 2, (*table).list); err != nil {
		return nil, err
	}
	var all []*slot
	for _, t := range tables {
		all = append(all, t.slots...)
	}
	err := parallel.Each(all, 32, func(s *slot) (err error) {
		s.info, err = c.long.read(s)
		if s.open = err == nil; err != nil && !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("%v: %w", s, err)
		}
		return nil
	})
	closed := func(s *slot) bool { return !s.open || s.table == tables[0] && slices.Contains(c.LeaveOut, s.fd) }
	for _, t := range tables {
		t.slots = slices.DeleteFunc(t.slots, closed)
	}
	all = slices.DeleteFunc(all, closed)
	c.long.update(all)
	return all, err
}

// longFiles keeps open, from cut to cut, the fdinfo files of large epoll and inotify
// instances. The kernel formats a newly opened one again and again until its buffer
// has grown to fit. An fdinfo file does not hold the descriptor that it describes.
type longFiles map[slotID]longFile

type longFile struct {
	*os.File
	size int
}

const longFdinfo, mostLongFiles = 16 << 10, 32

func (l longFiles) read(s *slot) (fdinfo, error) {
	if f, ok := l[s.id()]; ok {
		if info, err := readOpenFdinfo(int(f.Fd()), make([]byte, f.size+longFdinfo)); err == nil {
			s.long = true
			return info, nil
		}
	}
	if s.table.dir < 0 {
		return readFdinfo(unix.AT_FDCWD, s.table.proc.Path("fdinfo/"+strconv.Itoa(s.fd)))
	}
	return readFdinfo(s.table.dir, strconv.Itoa(s.fd))
}

// update keeps the files that served slots, and opens those that the next cut will want.
func (l *longFiles) update(slots []*slot) {
	next := longFiles{}
	for _, s := range slots {
		if len(s.info.rest) < longFdinfo || len(next) == mostLongFiles {
			continue
		}
		if key := s.id(); s.long {
			next[key] = longFile{(*l)[key].File, len(s.info.rest)}
			delete(*l, key)
		} else if f, err := os.Open(s.table.proc.Path("fdinfo/" + strconv.Itoa(s.fd))); err == nil {
			next[key] = longFile{f, len(s.info.rest)}
		}
	}
	for _, f := range *l {
		f.Close()
	}
	*l = next
}

// growOwnTable makes room in this process's descriptor table once. Each growth
// waits for a grace period of the kernel, milliseconds that a pause cannot spare.
var growOwnTable = sync.OnceFunc(func() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if fd, err := unix.FcntlInt(os.Stdin.Fd(), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, 1<<16))-1); err == nil {
		unix.Close(fd)
	}
})
