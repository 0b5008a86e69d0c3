// Package cgroup gives each actor a control group below the caller's own.
//
// The unified hierarchy is required: it lists, freezes and kills the processes and
// counts their processor time. The memory, pids and cpu controllers are used wherever
// the host has them, in that hierarchy or in version 1 ones.
package cgroup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/base/retry"
)

// removeTimeout bounds the wait for killed processes to end.
const removeTimeout = 30 * time.Second

// Unbounded is a limit on memory that only enables the controller, for a group that will hold others.
const Unbounded = 1 << 60

// Limits bound a group. Zero is no limit.
type Limits struct {
	Memory int64 // bytes, page cache and swap included
	Pids   int   // processes and threads
	// Extra is added to Memory. See [Group.Extend].
	Extra int64 `json:",omitempty"`
}

// A Group is one actor's cgroup. Goroutines may share it.
type Group struct {
	paths  Paths
	limits Limits
	quota  quota
	swaps  atomic.Bool

	mu       sync.Mutex
	headroom int64 // guarded by mu, as are limits.Memory and limits.Extra
}

// Create makes the group at p, in place of an empty one that was left there.
func Create(p Paths, l Limits) (*Group, error) {
	if err := p.delegate(l); err != nil {
		return nil, fmt.Errorf("enable cgroup controllers: %w", err)
	}
	p.delegateCPU()
	for _, dir := range p.all() {
		if err := os.Remove(dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("cgroup is in use: %w", err)
		}
		if err := os.Mkdir(dir, 0o755); err != nil {
			return nil, fmt.Errorf("create cgroup: %w", err)
		}
	}
	if err := p.limitTasks(l.Pids); err != nil {
		return nil, err
	}
	if err := p.limitSockets(l.Memory); err != nil {
		return nil, err
	}
	return Open(p, l)
}

// limitSockets is for version 1, which counts TCP's buffers apart, and only if they have a limit. Any that a cut can save fit in the least.
func (p Paths) limitSockets(memory int64) error {
	const least = 1 << 30
	if memory == 0 || p.Memory == p.Unified {
		return nil
	}
	if err := write(p.Memory, "memory.kmem.tcp.limit_in_bytes", strconv.FormatInt(max(memory, least), 10)); err != nil {
		return fmt.Errorf("limit socket memory: %w", err)
	}
	return nil
}

// Open returns the existing group at p, and takes back any headroom, boost or throttle that an
// earlier process left it. Swap that it was allowed stays open, as the host may depend on that.
func Open(p Paths, l Limits) (*Group, error) {
	g := &Group{paths: p, limits: l}
	p.weigh(ordinaryWeight)
	_ = p.setQuota(0) // It only changes who waits.
	if err := g.adjust(0); err != nil {
		return nil, fmt.Errorf("limit memory: %w", err)
	}
	open, _ := readNumber(p.Memory, "memory.swap.max") // A new group has no number there.
	g.swaps.Store(open > 0)
	return g, g.settleSwap()
}

// UnifiedPath returns the group's directory in the unified hierarchy.
func (g *Group) UnifiedPath() string { return g.paths.Unified }

// Procs lists the host pids of the group's processes. Zombies are not among them.
func (g *Group) Procs() ([]pidns.HostPID, error) { return procs(g.paths.Unified) }

// Threads lists the host ids of the group's threads.
func (g *Group) Threads() ([]pidns.HostPID, error) {
	return readPids(g.paths.Unified, "cgroup.threads")
}

// CPUTime returns the processor time that the group has used.
func (g *Group) CPUTime() (time.Duration, error) {
	n, err := readKey(g.paths.Unified, "cpu.stat", "usage_usec")
	return time.Duration(n) * time.Microsecond, err
}

// MemoryUsage returns the bytes charged to the group, page cache and swap included.
func (g *Group) MemoryUsage() (int64, error) {
	usage, err := readNumber(g.paths.Memory, g.memoryFile("memory.usage_in_bytes", "memory.current"))
	if slots, _ := readNumber(g.paths.Memory, g.memoryFile("memory.memsw.usage_in_bytes", "memory.swap.current")); slots == 0 {
		return usage, err // A kernel without swap lacks those files.
	} else if g.paths.Memory != g.paths.Unified {
		return slots, nil
	}
	stat, statErr := readStat(g.paths.Memory)
	return usage + g.swapped(stat), errors.Join(err, statErr)
}

// OOMKills counts the processes that were killed for want of memory.
func (g *Group) OOMKills() (int64, error) {
	return readKey(g.paths.Memory, g.memoryFile("memory.oom_control", "memory.events"), "oom_kill")
}

// Headroom raises the memory limit by n bytes until release. Free the memory that
// needed the room first: the kernel enforces the lower limit at once.
func (g *Group) Headroom(n int64) (release func(), err error) {
	// A refusal to lower the limit is put right by the next adjustment.
	release = sync.OnceFunc(func() { _ = g.adjust(-n) })
	if err := g.adjust(n); err != nil {
		release()
		return nil, fmt.Errorf("raise memory limit: %w", err)
	}
	return release, nil
}

// Extend adds n bytes to the memory limit, in place of any added before, but does no more than double it.
// It returns the limits with which to open the group from now on.
func (g *Group) Extend(n int64) (Limits, error) {
	g.mu.Lock()
	g.limits.Extra = min(n, g.limits.Memory)
	l := g.limits
	g.mu.Unlock()
	return l, g.adjust(0)
}

// Limits returns those with which to open the group.
func (g *Group) Limits() Limits {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.limits
}

// Resize changes the limit on memory. If the group holds more, version 1 refuses that, and version 2 kills.
func (g *Group) Resize(memory int64) error {
	return errors.Join(g.resize(memory), g.settleSwap())
}

func (g *Group) resize(memory int64) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.limitLocked(memory); err != nil {
		return fmt.Errorf("limit memory: %w", err)
	}
	g.limits.Memory = memory
	return g.paths.limitSockets(memory)
}

// CountsTCPApart reports whether TCP's buffers are outside the memory limit, as in version 1.
func (g *Group) CountsTCPApart() bool { return g.paths.Memory != g.paths.Unified }

// AllowHelpers doubles the limit on tasks until dismiss. It is for a restore, in which no code of the actor's runs.
func (g *Group) AllowHelpers() (dismiss func() error, err error) {
	return func() error { return g.paths.limitTasks(g.limits.Pids) }, g.paths.limitTasks(2 * g.limits.Pids)
}

func (p Paths) limitTasks(n int) error {
	if n == 0 {
		return nil
	}
	if err := write(p.Pids, "pids.max", strconv.Itoa(n)); err != nil {
		return fmt.Errorf("limit tasks: %w", err)
	}
	return nil
}

func (g *Group) adjust(delta int64) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.headroom += delta
	return g.limitLocked(g.limits.Memory)
}

func (g *Group) limitLocked(memory int64) error {
	if memory == 0 {
		return nil
	}
	bytes := memory + g.limits.Extra + g.headroom
	if g.paths.Memory != g.paths.Unified {
		return g.paths.setLegacyLimits(bytes)
	}
	return write(g.paths.Memory, "memory.max", strconv.FormatInt(bytes, 10))
}

func (g *Group) memoryFile(v1, v2 string) string {
	if g.paths.Memory == g.paths.Unified {
		return v2
	}
	return v1
}

// Kill sends SIGKILL to every process, frozen or not, and does not wait.
func (g *Group) Kill() error { return kill(g.paths) }

func kill(p Paths) error {
	if err := write(p.Unified, "cgroup.kill", "1"); err != nil && !gone(err) {
		return fmt.Errorf("kill cgroup: %w", err)
	}
	return nil
}

// Remove kills the processes of the group at p, frozen or not, and removes it.
// Parts that are already gone are no error.
func Remove(p Paths) error {
	if err := kill(p); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), removeTimeout)
	defer cancel()
	for _, dir := range slices.Backward(p.all()) {
		err := retry.Do(ctx, time.Millisecond, 20*time.Millisecond, func() error {
			if err := os.Remove(dir); !gone(err) {
				return err
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("killed processes do not end: %w", err)
		}
	}
	return nil
}
