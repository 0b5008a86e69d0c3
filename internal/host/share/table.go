package share

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/host/cgroup"
)

// period is how often a table looks at its actors.
const period = time.Second

// A Table keeps the shares of a host's actors current. Goroutines may share it.
type Table struct {
	cpus    []int
	cpuinfo func() ([]byte, error)

	// mu guards members and their claims. It is never held over a system call, which an actor might hold up.
	mu      sync.Mutex
	members map[*member]bool
}

// An Actor is one that has been started with the files in Dir.
type Actor struct {
	Limits
	Dir   string
	Group *cgroup.Group
	// Init is the pid of its first process.
	Init int
	// HostID is that of its root on the host.
	HostID int
	// Terminals opens the root of its devpts mount.
	Terminals func() (*os.File, error)
}

type member struct {
	Actor
	claim // Its count is 0 if it runs on all processors.

	mu      sync.Mutex // guards what follows; taken before the table's
	gone    bool
	meminfo liveFile
	// terminals is the limit that its mount was last given.
	terminals int
	// mask is that of its threads, unless they have chosen their own.
	mask unix.CPUSet
	// used is its processor time at the last look.
	used   time.Duration
	looked time.Time
}

// NewTable returns a table of the caller's processors, which works until ctx ends.
func NewTable(ctx context.Context) (*Table, error) {
	var own unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		return nil, fmt.Errorf("list processors: %w", err)
	}
	t := &Table{cpus: list(own), members: map[*member]bool{}}
	t.cpuinfo = sync.OnceValues(func() ([]byte, error) { return os.ReadFile(Covers["cpuinfo"]) })
	go func() {
		for timers.Sleep(ctx, period) == nil {
			t.update()
		}
	}()
	return t, nil
}

// Add gives an actor its processors, and keeps its share current until ctx ends.
func (t *Table) Add(ctx context.Context, a Actor) error {
	m := &member{Actor: a, meminfo: liveFile{path: filepath.Join(a.Dir, "meminfo")}}
	if err := unix.SchedGetaffinity(a.Init, &m.mask); err != nil {
		return fmt.Errorf("read the actor's processors: %w", err)
	}
	if n := a.processors(len(t.cpus)); n < len(t.cpus) {
		m.count = n
	}
	m.use = m.look()
	t.mu.Lock()
	if t.members[m] = true; m.count > 0 {
		t.balanceLocked()
	}
	actors := len(t.members)
	t.mu.Unlock()
	_ = m.limitTerminals(freeTerminals(), actors) // It then has the most that any actor may.
	context.AfterFunc(ctx, func() { t.remove(m) })
	return t.pin(m)
}

func (t *Table) remove(m *member) {
	t.mu.Lock()
	delete(t.members, m)
	t.mu.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.gone = true
	m.meminfo.file.Close()
}

func (t *Table) update() {
	t.mu.Lock()
	members := slices.Collect(maps.Keys(t.members))
	t.mu.Unlock()
	uses := make([]float64, len(members))
	for i, m := range members {
		uses[i] = m.look()
	}
	t.mu.Lock()
	for i, m := range members {
		m.use = uses[i]
	}
	t.balanceLocked()
	t.mu.Unlock()
	free := freeTerminals()
	for _, m := range members {
		_ = errors.Join(t.pin(m), m.limitTerminals(free, len(members))) // They have worked before, so the actor is gone.
	}
}

func (t *Table) balanceLocked() {
	var claims []*claim
	for m := range t.members {
		if m.count > 0 {
			claims = append(claims, &m.claim)
		}
	}
	balance(t.cpus, claims)
}

// look returns how many processors the actor has kept busy, and rewrites its meminfo if it has run.
func (m *member) look() (use float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	used, err := m.Group.CPUTime()
	if err != nil || m.gone {
		return 0
	}
	ran := used - m.used
	use, m.used, m.looked = ran.Seconds()/time.Since(m.looked).Seconds(), used, time.Now()
	if ran == 0 || m.Memory == 0 {
		return use
	}
	all, allErr := m.Group.MemoryUsage()
	if r, err := m.Group.Resident(); errors.Join(allErr, err) == nil {
		// An actor that the release before started has no such file.
		_ = m.meminfo.overwrite(meminfo(m.Memory, usage{all, r.Private, r.Shared}))
	}
	return use
}

// pin moves the threads to the claimed processors. It looks again for those that were being made meanwhile.
func (t *Table) pin(m *member) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	t.mu.Lock()
	cpus := m.cpus
	t.mu.Unlock()
	if m.count == 0 || slices.Equal(cpus, list(m.mask)) {
		return nil
	}
	var next, mask unix.CPUSet
	for _, cpu := range cpus {
		next.Set(cpu)
	}
	const looks = 4 // A program can choose its old processors again without end.
	for look, moved := 0, true; moved && look < looks; look++ {
		threads, err := m.Group.Threads()
		if err != nil {
			return fmt.Errorf("choose the actor's processors: %w", err)
		}
		moved = false
		for _, tid := range threads {
			if unix.SchedGetaffinity(int(tid), &mask) == nil && mask == m.mask {
				moved = unix.SchedSetaffinity(int(tid), &next) == nil || moved
			}
		}
	}
	m.mask = next
	return nil
}

func list(set unix.CPUSet) (cpus []int) {
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}
