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
	cpus []int
	// cpuinfo and online are the host's.
	cpuinfo, online []byte

	// mu guards members and their claims. It is never held over a system call, which an actor might hold up.
	mu      sync.Mutex
	members map[*Member]bool
}

// An Actor is one that has been started with the files in Dir.
type Actor struct {
	Limits
	Dir   string
	Group *cgroup.Group
	// Written says that those files are known to have these limits.
	Written bool
	// Boot is when its machine seems to have started.
	Boot time.Time
	// Init is the pid of its first process.
	Init int
	// HostID is that of its root on the host.
	HostID int
	// Terminals opens the root of its devpts mount.
	Terminals func() (*os.File, error)
}

// A Member is an actor in a table. Goroutines may share it.
type Member struct {
	Actor
	table *Table
	claim // Its count is 0 if it runs on all processors.

	mu   sync.Mutex // guards Limits and what follows; taken before the table's
	gone bool
	// live has the files that follow its usage, and shown is what the others say.
	live  map[string]*liveFile
	shown Limits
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
	t := &Table{cpus: list(own), members: map[*Member]bool{}}
	var infoErr, onlineErr error
	t.cpuinfo, infoErr = os.ReadFile(Covers["cpuinfo"])
	t.online, onlineErr = os.ReadFile(Covers["online"])
	if err := errors.Join(infoErr, onlineErr); err != nil {
		return nil, fmt.Errorf("list processors: %w", err)
	}
	go func() {
		for timers.Sleep(ctx, period) == nil {
			t.update()
		}
	}()
	return t, nil
}

// Add gives an actor its processors, and keeps its share current until ctx ends.
func (t *Table) Add(ctx context.Context, a Actor) (*Member, error) {
	m := &Member{Actor: a, table: t, live: map[string]*liveFile{}}
	if a.Written {
		m.shown = a.Limits
	}
	if err := unix.SchedGetaffinity(a.Init, &m.mask); err != nil {
		return nil, fmt.Errorf("read the actor's processors: %w", err)
	}
	t.mu.Lock()
	t.members[m] = true
	actors := len(t.members)
	t.mu.Unlock()
	_ = m.limitTerminals(freeTerminals(), actors) // It then has the most that any actor may.
	context.AfterFunc(ctx, func() { t.remove(m) })
	return m, m.Resize(a.Limits)
}

// Resize shows the actor other limits, and gives it as many processors.
func (m *Member) Resize(l Limits) error {
	t := m.table
	m.mu.Lock()
	m.Limits = l
	m.mu.Unlock()
	use, count := m.look(), l.processors(len(t.cpus))%len(t.cpus)
	t.mu.Lock()
	if m.use = use; count != m.count {
		if m.count, m.cpus = count, t.cpus; count > 0 {
			m.cpus = nil
			t.balanceLocked()
		}
	}
	t.mu.Unlock()
	return t.pin(m)
}

func (t *Table) remove(m *Member) {
	t.mu.Lock()
	delete(t.members, m)
	t.mu.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.gone = true
	for _, f := range m.live {
		f.file.Close()
	}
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

// look returns how many processors the actor has kept busy, and brings its files up to date.
func (m *Member) look() (use float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	used, err := m.Group.CPUTime()
	if err != nil || m.gone {
		return 0
	}
	ran := used - m.used
	use, m.used, m.looked = ran.Seconds()/time.Since(m.looked).Seconds(), used, time.Now()
	if ran == 0 && m.shown == m.Limits {
		return use
	}
	if m.shown != m.Limits && m.showLimitsLocked() {
		m.shown = m.Limits
	}
	all, allErr := m.Group.MemoryUsage()
	if r, err := m.Group.Resident(); errors.Join(allErr, err) == nil {
		live := files{"stat": stat(m.processors(len(m.table.cpus)), used, m.Boot)}
		maps.Copy(live, usageFiles(m.Limits, usage{all, r.Private, r.Shared}))
		for name, content := range live {
			if m.live[name] == nil {
				m.live[name] = &liveFile{path: filepath.Join(m.Dir, name)}
			}
			_ = m.live[name].overwrite(content) // Not every actor has each.
		}
	}
	return use
}

// showLimitsLocked reports false if the actor has a lease on one of the files.
func (m *Member) showLimitsLocked() bool {
	var errs []error
	for name, content := range m.table.limitFiles(m.Limits) {
		f := liveFile{path: filepath.Join(m.Dir, name)}
		errs = append(errs, f.overwrite(content))
		f.file.Close()
	}
	return !errors.Is(errors.Join(errs...), unix.EWOULDBLOCK)
}

// pin moves the threads to the claimed processors. It looks again for those that were being made meanwhile.
func (t *Table) pin(m *Member) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	t.mu.Lock()
	cpus := m.cpus
	t.mu.Unlock()
	if cpus == nil || slices.Equal(cpus, list(m.mask)) {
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
