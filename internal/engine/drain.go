package engine

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee"
)

// A server that a command has started with & would die of its first line of log if nobody read that.
// So the command's slot stays in use, without a name. See journal/bugs/output-left-behind.md.

// drainRest lies between two reads, and bounds what endless output costs the worker.
const drainRest = 2 * time.Millisecond

// isHeld reports whether a process can still write to the pipe that f reads.
func isHeld(f *os.File) (held bool) {
	_ = control(f, func(fd int) error { // One that is closed has no writer to care for.
		fds := []unix.PollFd{{Fd: int32(fd)}}
		_, err := unix.Poll(fds, 0)
		held = fds[0].Revents&unix.POLLHUP == 0
		return err
	})
	return held
}

// beginDrain throws the session's output away until that ends, and then frees its slot.
func (s *Session) beginDrain(record slot) {
	t := s.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	t.draining[s], s.conduit = record, Direct{}
	go func() {
		note := func(int, bool) error { s.drained.Store(time.Now().UnixNano()); return nil }
		for buf := make([]byte, 64<<10); s.read(s.ctx, nil, buf, note) == nil; {
			time.Sleep(drainRest)
		}
		s.finishForgetting(record)
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.draining, s)
	}()
}

// endQuietestDrain frees the slot of the output that has been silent for longest, and returns its index.
func (t *Tree) endQuietestDrain(init *tracee.Process, used map[int]slot) (int, error) {
	t.mu.Lock()
	maps.DeleteFunc(t.draining, func(s *Session, record slot) bool { return used[s.index] != record })
	drains := slices.Collect(maps.Keys(t.draining))
	t.mu.Unlock()
	if len(drains) == 0 {
		return 0, ErrSessions
	}
	// Of those that never wrote, the newest goes: servers are started first.
	s := slices.MinFunc(drains, func(a, b *Session) int {
		return cmp.Or(cmp.Compare(a.drained.Load(), b.drained.Load()), cmp.Compare(b.pid, a.pid))
	})
	s.cancel(errForgotten)
	return s.index, s.freeSlot(init, used[s.index])
}
