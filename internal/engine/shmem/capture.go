package shmem

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// MaxObjects is how many objects an actor may have. A cut holds a descriptor for each.
const MaxObjects = 2048

// A Set collects the objects of one cut.
type Set struct {
	tracker *Tracker

	mu      sync.Mutex
	members []*member
	byKey   map[key]ID
	nested  map[uint64]bool // The inodes of the segments in other namespaces than the actor's.

	hashed, large atomic.Uint64
}

type member struct {
	Object
	key key
	fd  int // the worker's own, for reading
	// attached is when a segment was last attached, in Unix seconds.
	attached int64
	// inode is from inodeAddress. Segments of different IPC namespaces can have one key.
	inode uint64
}

// Begin starts a cut. The caller must close the set.
func (t *Tracker) Begin() *Set {
	t.archive.begin()
	return &Set{tracker: t, byKey: map[key]ID{}}
}

// AddLink is like Add for a magic link of /proc.
func (s *Set) AddLink(link string) (ID, error) {
	fd, err := unix.Open(link, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open %s: %w", link, err)
	}
	defer unix.Close(fd)
	return s.Add(fd)
}

// Add names the object behind fd, which may be O_PATH and is not kept.
// Goroutines may call it at once, but not after Capture has begun.
func (s *Set) Add(fd int) (ID, error) {
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		return 0, fmt.Errorf("stat shared memory: %w", err)
	}
	if !OnDevice(st.Dev) {
		return 0, tracee.Unsupported("shared memory in huge or secret pages")
	}
	name, err := os.Readlink(selfLink(fd))
	if err != nil {
		return 0, err
	}
	k, object := key{inode: st.Ino, segment: strings.HasPrefix(name, "/SYSV")}, Object{}
	if k.segment && s.nested != nil {
		if address := inodeAddress(fd); s.nested[address] {
			k.address = address
		}
	} else if name, ok := strings.CutPrefix(name, "/memfd:"); ok {
		object.Memfd = &Memfd{Name: []byte(strings.TrimSuffix(name, " (deleted)"))}
	}
	return s.add(fd, &st, k, object)
}

func (s *Set) add(fd int, st *unix.Stat_t, k key, object Object) (_ ID, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if id := s.byKey[k]; id != 0 {
		return id, nil
	}
	if len(s.members) == MaxObjects {
		return 0, tracee.Unsupported("more than %d objects of shared memory", MaxObjects)
	}
	m := &member{key: k, Object: object, inode: inodeAddress(fd)}
	m.Size, m.Mode = uint64(st.Size), st.Mode&^unix.S_IFMT
	m.UID, m.GID = s.tracker.inside(st.Uid), s.tracker.inside(st.Gid)
	if m.fd, err = OpenToRead(fd); err != nil {
		return 0, err
	}
	if m.Memfd != nil {
		if m.Memfd.Seals, err = unix.FcntlInt(uintptr(m.fd), unix.F_GET_SEALS, 0); err != nil {
			unix.Close(m.fd)
			return 0, fmt.Errorf("read seals: %w", err)
		}
	}
	s.members = append(s.members, m)
	s.byKey[k] = ID(len(s.members))
	return s.byKey[k], nil
}

func (t *Tracker) inside(hostID uint32) uint32 { return t.sandbox.IDMap().Inner(hostID) }

// Capture stages the content of every object that was added, and of every
// System V segment. The actor must be stopped.
func (s *Set) Capture(writes *Writes) error {
	defer s.tracker.stage.Hurry()()
	if err := s.addSegments(); err != nil {
		return fmt.Errorf("System V shared memory: %w", err) //nolint:staticcheck // a proper name
	}
	if s.nested != nil { // It knows segments only by their ids.
		writes = nil
	}
	if err := s.update(writes); err != nil {
		return fmt.Errorf("shared memory: %w", err)
	}
	return nil
}

func (s *Set) update(writes *Writes) error {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, m := range s.members {
		mirror := s.tracker.mirror(m.key)
		m.Space = mirror.space
		suspects := page.All()
		if m.Path != "" && rests(m.fd, m.key.address) && mirror.whole {
			suspects = nil
		} else if m.Path == "" && mirror.recent && mirror.inode == m.inode {
			suspects = writes.suspects(m)
		}
		s.hashed.Add(suspects.Intersect(page.Ranges{{End: m.Size}}).Len())
		g.Go(func() error {
			err := mirror.update(s.tracker.stage, m.fd, m.Size, suspects)
			if mirror.recent, mirror.whole = false, err == nil; m.Memfd != nil {
				m.Memfd.Reserved = reserved(m.fd, mirror.data)
			}
			return err
		})
	}
	return g.Wait()
}

// Hashed returns at most how many bytes Capture has had to look at.
func (s *Set) Hashed() uint64 { return s.hashed.Load() }

// Finish returns the saved form of a captured set, and the spaces that it needs.
func (s *Set) Finish() (state *State, spaces []string) {
	state = &State{}
	for _, m := range s.members {
		state.Objects, spaces = append(state.Objects, m.Object), append(spaces, m.Space)
	}
	if state.Archive = s.tracker.archive.finish(); state.Archive != "" {
		spaces = append(spaces, state.Archive)
	}
	for k := range s.tracker.mirrors {
		if s.byKey[k] == 0 {
			delete(s.tracker.mirrors, k)
		}
	}
	return state, spaces
}

// Close lets go of the actor's objects. It must come before the actor runs again, and so before Finish.
func (s *Set) Close() {
	for _, m := range s.members {
		if m.fd >= 0 {
			unix.Close(m.fd)
			m.fd = -1
		}
	}
}
