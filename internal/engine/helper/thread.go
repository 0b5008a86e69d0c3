package helper

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// OnOwnThread runs f on a thread that ends afterwards, and with it whatever f has changed about it.
func OnOwnThread(f func() error) error {
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != os.Getpid() {
			done <- f()
			return
		}
		// The main thread never ends. Occupy it until another one has started.
		defer runtime.UnlockOSThread()
		started := make(chan struct{})
		go func() { done <- OnOwnThread(func() error { close(started); return f() }) }()
		<-started
	}()
	return <-done
}
