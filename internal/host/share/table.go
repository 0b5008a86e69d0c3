package share

import (
	"context"
	"errors"
	"fmt"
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
}

type member struct {
	Actor
	claim // Its count is 0 if it runs on all processors.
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
	m := &member{Actor: a}
	if err := unix.SchedGetaffinity(a.Init, &m.mask); err != nil {
		return fmt.Errorf("read the actor's processors: %w", err)
	}
	if n := a.processors(len(t.cpus)); n < len(t.cpus) {
		m.count = n
	}
	m.look()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.members[m] = true
	context.AfterFunc(ctx, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.members, m)
	})
	if m.count > 0 {
		t.balanceLocked()
	}
	return m.pin()
}

func (t *Table) update() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for m := range t.members {
		m.look()
	}
	t.balanceLocked()
	for m := range t.members {
		_ = m.pin() // It has worked before, so the actor is gone.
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

// look notes how busy the actor is, and rewrites its meminfo if it has run. An actor that is gone keeps the last figures.
func (m *member) look() {
	used, err := m.Group.CPUTime()
	if err != nil {
		return
	}
	ran := used - m.used
	m.use, m.used, m.looked = ran.Seconds()/time.Since(m.looked).Seconds(), used, time.Now()
	if ran == 0 || m.Memory == 0 {
		return
	}
	all, allErr := m.Group.MemoryUsage()
	if r, err := m.Group.Resident(); errors.Join(allErr, err) == nil {
		// An actor that the release before started has no such file.
		_ = overwrite(filepath.Join(m.Dir, "meminfo"), meminfo(m.Memory, usage{all, r.Private, r.Shared}))
	}
}

// pin moves the threads to the claimed processors. It looks again for those that were being made meanwhile.
func (m *member) pin() error {
	if m.count == 0 || slices.Equal(m.cpus, list(m.mask)) {
		return nil
	}
	var next, mask unix.CPUSet
	for _, cpu := range m.cpus {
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
			if unix.SchedGetaffinity(tid, &mask) == nil && mask == m.mask {
				moved = unix.SchedSetaffinity(tid, &next) == nil || moved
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
