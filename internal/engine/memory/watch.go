package memory

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// Shared memory is hashed ahead of a pause, and again in it. For a large object that only mappings lead to, a watch says
// which pages the second time needs. It write-protects all those mappings from before the first. Whatever could hide a write from
// that spoils it, and the pause hashes everything: a fork, a discard, a move, an unmapping, or the end of an address space.

// A watch is worth its stop from leastShared bytes of shared memory, and for an object with a mapping of leastWatched.
const leastShared, leastWatched = 128 << 20, 16 << 20

type watch struct {
	since    time.Time
	watchers []*watcher
	spoilt   atomic.Bool
	serving  sync.WaitGroup
}

// A watcher is a watch's part of one address space.
type watcher struct {
	proc     *tracee.Process
	mappings []vma
	pagemap  int
	uffd     userfault
	file     *os.File // owns uffd
}

// WorthWatching reports whether the actor has enough shared memory for Watch.
func (t *Tracker) WorthWatching() bool { return t.seen.Shared >= leastShared }

// onlyMapped reports whether a mapping can write to an object that has no descriptor.
func (v *vma) onlyMapped() bool {
	return v.Flags&MayWrite != 0 && (v.Kind == Segment || v.Kind == SharedFile && shmem.OnDevice(v.dev) && !strings.HasPrefix(v.path, "/memfd:"))
}

// Watch begins a watch on all the stopped processes. Protect must follow, then another stop, and then [shmem.Tracker.Ahead].
// Call Unwatch after any error from those or from this, and before Arm. Without a watch, a pause only takes longer.
func (t *Tracker) Watch(procs []*tracee.Process) error {
	t.Unwatch()
	w := &watch{since: time.Now()}
	for _, group := range byAddressSpace(procs) {
		w.watchers = append(w.watchers, &watcher{proc: group[0], pagemap: -1})
	}
	err := parallel.All(len(w.watchers), func(i int) error {
		vmas, err := listMappings(w.watchers[i].proc.Pid, true)
		w.watchers[i].mappings = slices.DeleteFunc(vmas, func(v vma) bool { return !v.onlyMapped() })
		return err
	})
	if err != nil {
		return err
	}
	// Protection takes page tables for all that is mapped, which count against the actor's limit.
	const pagesPerTable = page.Size / entrySize
	room := t.seen.Shared / 16
	if t.seen.Limit > 0 {
		room = min(room, (t.seen.Limit-t.seen.Private-t.seen.Shared)/4)
	}
	if size := w.keepLarge(); size == 0 || int64(size/pagesPerTable) > room {
		return errors.New("no shared memory is worth watching")
	}
	t.watch = w
	return parallel.All(len(w.watchers), func(i int) error { return w.begin(w.watchers[i]) })
}

// keepLarge leaves out the small objects, and returns the size of the mappings that remain.
func (w *watch) keepLarge() (size uint64) {
	type object struct {
		inode uint64
		kind  Kind
	}
	large := map[object]bool{}
	for _, one := range w.watchers {
		for _, v := range one.mappings {
			if v.span().Len() >= leastWatched {
				large[object{v.inode, v.Kind}] = true
			}
		}
	}
	w.watchers = slices.DeleteFunc(w.watchers, func(one *watcher) bool {
		one.mappings = slices.DeleteFunc(one.mappings, func(v vma) bool { return !large[object{v.inode, v.Kind}] })
		size += one.spans().Len()
		return len(one.mappings) == 0
	})
	return size
}

func (one *watcher) spans() page.Ranges {
	return spansOf(one.mappings, func(*vma) bool { return true })
}

func (w *watch) begin(one *watcher) (err error) {
	if one.pagemap, err = openProc(one.proc.Path("pagemap")); err != nil {
		return err
	}
	if one.uffd, err = takeUserfault(one.proc, uffdFeatureEvents|uffdFeatureUnmap); err != nil {
		return err
	}
	one.file = os.NewFile(uintptr(one.uffd), "userfaultfd")
	w.serving.Go(func() { w.serve(one.file) })
	for _, r := range one.spans() {
		err = errors.Join(err, one.uffd.register(r))
	}
	return err
}

// serve lets each call that raises an event go on, once the watch is spoilt. It ends when the file is closed.
func (w *watch) serve(file *os.File) {
	conn, _ := file.SyscallConn() // It fails only for nil.
	message := make([]byte, uffdMessageSize)
	_ = conn.Read(func(fd uintptr) bool {
		for {
			if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); err == nil && n == 0 {
				return false
			}
			w.spoilt.Store(true)
			switch _, err := unix.Read(int(fd), message); {
			case err == nil && message[0] == uffdEventFork:
				unix.Close(int(binary.LittleEndian.Uint32(message[8:])))
			case err != nil && err != unix.EINTR:
				return false // The call waits for the next event or for Unwatch.
			}
		}
	})
}

// Protect protects the watched mappings, while the actor runs.
func (t *Tracker) Protect() error {
	return parallel.All(len(t.watch.watchers), func(i int) (err error) {
		one := t.watch.watchers[i]
		for _, r := range one.spans() {
			err = errors.Join(err, one.uffd.protect(r))
		}
		return err
	})
}

// SharedWrites returns what the watch has seen, or nil. The processes must be stopped.
func (t *Tracker) SharedWrites() *shmem.Writes {
	w := t.watch
	if w == nil || w.spoilt.Load() {
		return nil
	}
	var mu sync.Mutex
	writes := shmem.NewWrites(w.since)
	err := parallel.All(len(w.watchers), func(i int) error {
		one := w.watchers[i]
		if err := one.checkMappings(); err != nil {
			return err
		}
		for _, v := range one.mappings {
			// An entry that is empty has lost its protection.
			clean, err := matches(one.pagemap, v.span(), query{inverted: isWritten, all: isWritten | isTracked, any: isPresent | isSwapped, report: isTracked})
			if err != nil {
				return err
			}
			mu.Lock()
			writes.Add(v.inode, v.Kind == Segment, shift(page.Ranges{v.span()}.Subtract(clean), v.Offset-v.Start))
			mu.Unlock()
		}
		return nil
	})
	if err != nil {
		return nil
	}
	return writes
}

// checkMappings finds the changes that raise no event: a mapping that has grown in place or been replaced, or an address space that has ended.
func (one *watcher) checkMappings() error {
	now, err := listMappings(one.proc.Pid, true)
	now = slices.DeleteFunc(now, func(v vma) bool { return !v.onlyMapped() || !v.tracked })
	if err == nil && !slices.EqualFunc(one.mappings, now, func(v, w vma) bool { return v.span() == w.span() && v.Offset == w.Offset && v.inode == w.inode }) {
		err = errors.New("the mappings have changed")
	}
	return err
}

// Unwatch ends the watch, if there is one.
func (t *Tracker) Unwatch() {
	if t.watch == nil {
		return
	}
	for _, one := range t.watch.watchers {
		if one.file != nil {
			one.file.Close()
		}
		if one.pagemap >= 0 {
			unix.Close(one.pagemap)
		}
	}
	t.watch.serving.Wait()
	t.watch = nil
}
