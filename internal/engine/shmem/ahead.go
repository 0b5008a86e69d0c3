package shmem

import (
	"context"
	"errors"
	"os"
	"path"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/parallel"
)

const (
	// leastAhead is the least shared memory that takes longer to copy in the pause than to look for.
	leastAhead = 2 << 20
	// Each stop of Ahead works for stint, and looks at the clock after so many chunks.
	stint, chunksAtOnce = 20 * time.Millisecond, 16
)

// Large reports whether the actor had enough shared memory for the last Ahead to look for it.
func (t *Tracker) Large() bool { return t.large }

// Ahead stages what has changed in the objects that the running processes hold, so that the pause has little to copy.
// It reads them in calls of still, which stops the actor meanwhile. It is only a head start: what it misses, Capture finds.
func (t *Tracker) Ahead(ctx context.Context, pids []pidns.HostPID, still func(func() error) error) error {
	for _, m := range t.mirrors {
		m.recent = false
	}
	has, err := t.sandbox.Cgroup().Resident()
	if t.large = err != nil || has.Shared >= leastAhead; !t.large {
		return nil
	}
	s := &search{Set: t.Begin(), found: map[key]bool{}}
	for _, pid := range pids {
		if err := ctx.Err(); err != nil {
			return err
		}
		nested := ipcNamespace(pid) != ipcNamespace(t.sandbox.Pid())
		s.addAllIn(hostproc.Path(pid, "map_files"), nested)
		s.addAllIn(hostproc.Path(pid, "fd"), nested)
	}
	if t.sandbox.Nests() {
		s.addMounts(pids)
	}
	for first := true; len(s.directories)+len(s.passes) > 0; first = false {
		if !first {
			if err := timers.Sleep(ctx, stint/2); err != nil {
				return err
			}
		}
		if err := still(s.work); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// ipcNamespace returns "" for a process that has gone.
func ipcNamespace(pid pidns.HostPID) string {
	name, _ := os.Readlink(hostproc.Path(pid, "ns/ipc"))
	return name
}

// A search finds the objects of a running actor, and keeps none of them open.
type search struct {
	*Set
	found       map[key]bool
	passes      []*pass
	directories []*directory
	entries     int // Of those that it has listed.
}

// A route is a magic link of /proc, and if that is a root directory, a path under it.
type route struct{ link, path string }

func (r route) child(name string) route { return route{r.link, path.Join(r.path, name)} }

// open returns an O_PATH descriptor for whatever is there now.
func (r route) open() (int, error) {
	fd, err := unix.Open(r.link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil || r.path == "" {
		return fd, err
	}
	defer unix.Close(fd)
	return unix.Openat2(fd, r.path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS})
}

// addAllIn adds the objects behind a directory of magic links that may change at any time.
// Nested says that its process is in another IPC namespace than the actor's.
func (s *search) addAllIn(dir string, nested bool) {
	links, _ := os.ReadDir(dir)
	for _, link := range links {
		to := route{link: path.Join(dir, link.Name())}
		var st unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, to.link, unix.AT_STATX_DONT_SYNC, 0, &st) != nil || !OnDevice(unix.Mkdev(st.Dev_major, st.Dev_minor)) {
			continue
		}
		name, _ := os.Readlink(to.link) // The pass checks what it finds.
		k := key{inode: st.Ino, segment: strings.HasPrefix(name, "/SYSV")}
		if byAddress := k.segment && nested; byAddress || !s.found[k] {
			s.found[k], s.passes = s.found[k] || !byAddress, append(s.passes, &pass{route: to, key: k, byAddress: byAddress})
		}
	}
}

// note adds the large file of a tmpfs behind fd, unless it lies at rest.
func (s *search) note(fd int, k key, to route) {
	m := s.tracker.mirror(k)
	if lost := m.reclaim(s.tracker.stage); !s.found[k] && (!rests(fd, k.address) || !m.whole || len(lost) > 0) {
		m.whole, s.found[k], s.passes = false, true, append(s.passes, &pass{route: to, key: k})
	}
}

// work goes on with the directories and then the passes, for one stint. The actor must be stopped.
func (s *search) work() error {
	defer s.tracker.stage.Hurry()()
	deadline := time.Now().Add(stint)
	for len(s.directories) > 0 && time.Now().Before(deadline) {
		if !s.visit(s.directories[0], deadline) {
			s.directories = s.directories[1:]
		}
	}
	for len(s.passes) > 0 && time.Now().Before(deadline) {
		if more, err := s.passes[0].step(s.tracker); !more || err != nil { // Capture repeats any lasting error.
			s.passes = s.passes[1:]
		}
	}
	return nil
}

// A pass reads one object from its start to its end, in steps between which the actor may run.
type pass struct {
	route
	key key
	// byAddress says that the key still lacks its address.
	byAddress bool

	mirror *mirror // Nil before the first step.
	next   uint64
	data   page.Ranges // What it has read.
}

// step stages the changes in the next chunks that have data, and reports whether any may be left.
func (p *pass) step(t *Tracker) (more bool, _ error) {
	handle, err := p.open()
	if err != nil {
		return false, err
	}
	defer unix.Close(handle)
	var st unix.Statx_t
	if err := unix.Statx(handle, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_SIZE, &st); err != nil {
		return false, err
	}
	if !p.meet(t, &st, inodeAddress(handle)) {
		return false, nil
	}
	fd, err := OpenToRead(handle)
	if err != nil {
		return false, err
	}
	defer unix.Close(fd)
	start, err := unix.Seek(fd, int64(p.next), unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		// A chunk that has lost all its data was passed over. The pause drops it, or finds it new.
		p.mirror.data, p.mirror.recent, p.mirror.whole = p.data, true, true
		return false, nil
	} else if err != nil {
		return false, err
	}
	first := uint64(start) / chunkSize
	p.next = (first + chunksAtOnce) * chunkSize
	data, err := allocatedIn(fd, first*chunkSize, min(p.next, page.Ceil(st.Size)))
	if err != nil || len(data) == 0 {
		return false, err
	}
	for _, r := range data {
		p.data = p.data.Append(r)
	}
	return true, parallel.All(int((data[len(data)-1].End-1)/chunkSize-first+1), func(i int) error {
		n := first + uint64(i)
		within := data.Intersect(page.Ranges{{Start: n * chunkSize, End: (n + 1) * chunkSize}})
		if len(within) == 0 {
			return nil
		}
		return p.mirror.updateChunk(t.stage, fd, n*chunkSize, p.mirror.chunk(n), within, page.All())
	})
}

// meet reports whether the route still leads to the pass's object, and begins the pass if it has not begun.
func (p *pass) meet(t *Tracker, st *unix.Statx_t, inode uint64) bool {
	if p.path != "" && inode != p.key.address || p.path == "" && (st.Ino != p.key.inode || !OnDevice(unix.Mkdev(st.Dev_major, st.Dev_minor))) {
		return false
	} else if p.mirror != nil {
		return inode == p.mirror.inode
	}
	if p.byAddress {
		p.key.address = inode
	}
	m := t.mirror(p.key)
	if m.recent { // Another route has led to it.
		return false
	}
	m.reclaim(t.stage)
	p.mirror, m.inode, m.whole = m, inode, false
	return true
}
