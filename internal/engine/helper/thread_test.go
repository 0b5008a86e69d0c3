package helper

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

// A tracer lets go of its tracees by ending its thread, which the main thread never does.
func TestNoOtherGoroutineGetsTheMainThread(t *testing.T) {
	// A new thread is started only if none is idle, so these take every thread that is to be had.
	const many = 256
	var locked, ended sync.WaitGroup
	var onMain atomic.Bool
	locked.Add(many)
	for range many {
		ended.Go(func() {
			runtime.LockOSThread()
			if unix.Gettid() == os.Getpid() {
				onMain.Store(true)
			}
			locked.Done()
			locked.Wait()
		})
	}
	ended.Wait()
	if onMain.Load() {
		t.Error("a goroutine has locked itself to the main thread")
	}
}
