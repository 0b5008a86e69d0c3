// Package watchfs times every call to a file system, so that a node can tell when its disk is stuck.
package watchfs

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// Time is counted in ticks that the process has lived to see. So a lack of processors is not blamed on the disk.
	tick = 100 * time.Millisecond
	// A call still counts for memoryTicks after its end, so that a disk on which every call is slow never looks sound.
	memoryTicks = 20
)

// A Watch knows the calls in progress on one disk. Goroutines may share it.
type Watch struct {
	// gate is read-locked by each call, and locked for good when the disk is abandoned.
	gate      sync.RWMutex
	abandon   sync.Once
	abandoned chan struct{}

	mu      sync.Mutex
	now     int64
	begun   map[int64]int      // how many of the calls in progress began at each tick
	longest [memoryTicks]int64 // of the calls that ended at each recent tick
	locks   map[*lock]struct{}
}

// New returns a watch whose time stands still until it is run.
func New() *Watch {
	return &Watch{abandoned: make(chan struct{}), begun: map[int64]int{}, locks: map[*lock]struct{}{}}
}

// Run lets time pass until ctx ends.
func (w *Watch) Run(ctx context.Context) {
	for timers.Sleep(ctx, timers.UntilBeat(tick)) == nil {
		w.advance()
	}
}

func (w *Watch) advance() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.now++
	w.longest[w.now%memoryTicks] = 0
}

// Stall returns how long the slowest call has taken, of those in progress or just ended.
func (w *Watch) Stall() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	var ticks int64
	for _, took := range w.longest {
		ticks = max(ticks, took)
	}
	for at := range w.begun {
		ticks = max(ticks, w.now-at)
	}
	return time.Duration(ticks) * tick
}

// Time runs a wait for the disk, which counts as one call.
func (w *Watch) Time(wait func()) {
	w.mu.Lock()
	at := w.now
	w.begun[at]++
	w.mu.Unlock()
	wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.begun[at]--; w.begun[at] == 0 {
		delete(w.begun, at)
	}
	w.longest[w.now%memoryTicks] = max(w.longest[w.now%memoryTicks], w.now-at)
}

// Abandon does to the disk what the end of the process would: it lets the calls in progress finish, has all later ones
// wait for ever, and frees the locks.
func (w *Watch) Abandon() {
	w.abandon.Do(func() {
		w.gate.Lock()
		for l := range w.locks {
			l.held.Close()
		}
		close(w.abandoned)
	})
}

// Abandoned returns a channel that is closed once the disk has been abandoned.
func (w *Watch) Abandoned() <-chan struct{} { return w.abandoned }

func (w *Watch) do(call func() error) (err error) {
	w.gate.RLock()
	defer w.gate.RUnlock()
	w.Time(func() { err = call() })
	return err
}

func get[T any](w *Watch, call func() (T, error)) (v T, err error) {
	err = w.do(func() error { v, err = call(); return err })
	return v, err
}

type lock struct {
	w    *Watch
	held io.Closer
}

func (l *lock) Close() error {
	return l.w.do(func() error {
		l.w.mu.Lock()
		delete(l.w.locks, l)
		l.w.mu.Unlock()
		return l.held.Close()
	})
}
