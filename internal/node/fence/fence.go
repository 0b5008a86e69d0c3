// Package fence stops actors whose lease has ended, whatever their worker does.
//
// Each actor's deadline, absolute on the boot clock, lies in one map in the
// kernel. Two things enforce it: a program on the actor's link drops its
// traffic from that instant, and a watchdog process freezes its cgroup. The
// worker only writes the map and only the watchdog freezes and thaws. They
// share no lock and no file, so neither can hold up the other. The watchdog
// remembers nothing of a cgroup's state: each pass compares it with the map.
//
// Lock order: Fence.mu and supervisor.mu are never held together.
package fence

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/node/network"
)

// Now reads the boot clock, which keeps running while the host is suspended.
func Now() time.Duration {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &ts); err != nil {
		panic(err) // every supported kernel has this clock
	}
	return time.Duration(ts.Nano())
}

// A Fence guards the actors of one worker. Goroutines may share it.
type Fence struct {
	table    *ebpf.Map
	filter   *ebpf.Program
	watchdog *supervisor

	mu     sync.Mutex
	actors map[uint32]entry // a copy of the table
	leases map[digest]time.Duration
	onThaw map[digest]func()
}

// Open takes over the actors of the last Fence that used dir, with their
// deadlines, and starts a watchdog in place of that one's. The program's main
// function must call reexec.Init.
func Open(dir string) (_ *Fence, err error) {
	f := &Fence{leases: map[digest]time.Duration{}, onThaw: map[digest]func(){}}
	defer func() {
		if err != nil {
			f.filter.Close()
			f.table.Close()
			err = fmt.Errorf("open fence: %w", err)
		}
	}()
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if f.table, err = openTable(filepath.Join(dir, "table")); err != nil {
		return nil, err
	}
	if f.filter, err = loadFilter(f.table); err != nil {
		return nil, err
	}
	if f.actors, err = readTable(f.table); err != nil {
		return nil, err
	}
	for key, e := range f.actors {
		if e.gone() {
			err = errors.Join(err, f.removeLocked(key))
		}
		f.leases[e.Lease] = max(f.leases[e.Lease], e.Deadline)
	}
	if err != nil {
		return nil, err
	}
	if f.watchdog, err = supervise(f.table, filepath.Join(dir, "watchdog.log"), f.allThawed); err != nil {
		return nil, err
	}
	return f, nil
}

// Extend moves a lease's deadline, on the clock of Now, forward; an earlier
// deadline changes nothing. Actors that were frozen under this lease thaw. It
// waits neither for a disk nor for the watchdog.
func (f *Fence) Extend(lease string, deadline time.Duration) error {
	defer f.watchdog.nudge()
	f.mu.Lock()
	defer f.mu.Unlock()
	now, id := Now(), sha256.Sum256([]byte(lease))
	maps.DeleteFunc(f.leases, func(_ digest, deadline time.Duration) bool { return deadline < now })
	f.leases[id] = max(f.leases[id], deadline)
	var failed error
	for key, e := range f.actors {
		if e.Lease == id && e.Deadline < f.leases[id] {
			e.Deadline = f.leases[id]
			failed = errors.Join(failed, f.putLocked(key, e))
		}
	}
	return failed
}

// Deadline returns until when an actor may run, or 0.
func (f *Fence) Deadline(id string) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	if key, ok := f.keyLocked(sha256.Sum256([]byte(id))); ok {
		return f.actors[key].Deadline
	}
	return 0
}

// Reprieve is Extend for one actor, whatever its lease. It holds until the actor is admitted again.
func (f *Fence) Reprieve(id string, deadline time.Duration) error {
	defer f.watchdog.nudge()
	f.mu.Lock()
	defer f.mu.Unlock()
	key, ok := f.keyLocked(sha256.Sum256([]byte(id)))
	if e := f.actors[key]; ok && e.Deadline < deadline {
		e.Deadline = deadline
		return f.putLocked(key, e)
	}
	return nil
}

// Admit lets an actor run and talk while, and only while, the lease's deadline
// is ahead. Cgroup is its directory in the unified hierarchy, and link is nil
// if it has no network. Admitting an actor again moves it to the new lease. On
// return the cgroup has been told to thaw, or to freeze if the lease is
// unknown or over.
func (f *Fence) Admit(id, cgroup string, link *network.Link, lease string) error {
	if err := f.admit(id, cgroup, link, lease); err != nil {
		return fmt.Errorf("admit to fence: %w", err)
	}
	return nil
}

func (f *Fence) admit(id, cgroup string, link *network.Link, lease string) error {
	e := entry{Actor: sha256.Sum256([]byte(id)), Lease: sha256.Sum256([]byte(lease))}
	if copy(e.Cgroup[:], cgroup) == len(e.Cgroup) {
		return fmt.Errorf("the cgroup's path is longer than %d bytes", len(e.Cgroup)-1)
	}
	if err := unix.Access(e.freezer(), unix.W_OK); err != nil {
		return fmt.Errorf("%s: %w", e.freezer(), err)
	}
	if err := f.record(e, link); err != nil {
		return err
	}
	if link != nil {
		if err := attachFilter(f.filter, link); err != nil {
			return fmt.Errorf("attach filter: %w", err)
		}
		if err := link.Open(); err != nil {
			return err
		}
	}
	return f.watchdog.sync()
}

// record makes e its actor's only entry.
func (f *Fence) record(e entry, link *network.Link) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	key := uint32(firstUnlinked)
	if link != nil {
		key = uint32(link.Index)
	} else {
		for other, used := f.actors[key]; used && other.Actor != e.Actor; other, used = f.actors[key] {
			key++
		}
	}
	if old, ok := f.keyLocked(e.Actor); ok && old != key {
		if err := f.removeLocked(old); err != nil {
			return err
		}
	}
	e.Deadline = f.leases[e.Lease]
	return f.putLocked(key, e)
}

// OnThaw has thawed called, in a goroutine of its own, whenever the actor may have been frozen and has been
// told to thaw. The watchdog has restarted its waits by then, and leaves it to the caller to end those on time.
func (f *Fence) OnThaw(id string, thawed func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.onThaw[sha256.Sum256([]byte(id))] = thawed
}

// allThawed tells every actor's listener, as the watchdog does not say whose freeze it has ended.
func (f *Fence) allThawed() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, e := range f.actors {
		if thawed := f.onThaw[e.Actor]; thawed != nil && e.Deadline > Now() {
			go thawed()
		}
	}
}

// Release forgets an actor that has ended. Its link passes nothing any more,
// and its cgroup stays as it is.
func (f *Fence) Release(id string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.onThaw, sha256.Sum256([]byte(id)))
	if key, ok := f.keyLocked(sha256.Sum256([]byte(id))); ok {
		return f.removeLocked(key)
	}
	return nil
}

// Close lets go of the fence. Actors that are left stay guarded, and the
// watchdog ends with the last of them.
func (f *Fence) Close() error {
	f.mu.Lock()
	empty := len(f.actors) == 0
	f.mu.Unlock()
	f.watchdog.close(empty)
	return errors.Join(f.filter.Close(), f.table.Close())
}

func (f *Fence) keyLocked(actor digest) (uint32, bool) {
	for key, e := range f.actors {
		if e.Actor == actor {
			return key, true
		}
	}
	return 0, false
}

func (f *Fence) putLocked(key uint32, e entry) error {
	if err := f.table.Put(key, &e); err != nil {
		return fmt.Errorf("set deadline: %w", err)
	}
	// The watchdog cannot have frozen it for a deadline that is still ahead now. A new lease may be a new worker's, which has missed a thaw.
	if old, known := f.actors[key]; known && (old.Deadline <= Now() || old.Lease != e.Lease) && e.Deadline > Now() {
		if thawed := f.onThaw[e.Actor]; thawed != nil {
			go func() {
				_ = f.watchdog.sync() // The supervisor reports a failure.
				thawed()
			}()
		}
	}
	f.actors[key] = e
	return nil
}

func (f *Fence) removeLocked(key uint32) error {
	if err := f.table.Delete(key); err != nil {
		return fmt.Errorf("remove deadline: %w", err)
	}
	delete(f.actors, key)
	return nil
}

// Probe reports whether this kernel can enforce deadlines. It changes nothing.
func Probe() error {
	table, err := newTable("stet_probe")
	if err != nil {
		return err
	}
	defer table.Close()
	filter, err := loadFilter(table)
	if err != nil {
		return err
	}
	return filter.Close()
}
