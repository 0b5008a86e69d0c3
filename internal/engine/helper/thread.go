package helper

import "runtime"

// Go never ends the main thread, so no goroutine that counts on its thread's end may get it.
// Only during initialisation is the main goroutine sure to be there still.
func init() { runtime.LockOSThread() }

// OnOwnThread runs f on a thread that ends afterwards, and with it whatever f has changed about it.
func OnOwnThread(f func() error) error {
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		done <- f()
	}()
	return <-done
}
