package nscall

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// A Holder is a sandbox, or processes in one.
type Holder interface {
	// Namespace opens theirs by its name in /proc/pid/ns.
	Namespace(name string) (*os.File, error)
}

// InNamespace runs f on a thread that has joined the holder's "net" or "ipc" namespace.
func InNamespace(holder Holder, name string, f func() error) error {
	inner, err := holder.Namespace(name)
	if err != nil {
		return err
	}
	defer inner.Close()
	done := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		done <- func() error {
			outer, err := os.Open("/proc/thread-self/ns/" + name)
			if err != nil {
				return err
			}
			defer outer.Close()
			if err := unix.Setns(int(inner.Fd()), 0); err != nil {
				return fmt.Errorf("enter %s namespace: %w", name, err)
			}
			err = f()
			// A thread that cannot return stays locked, and so ends with the goroutine.
			if unix.Setns(int(outer.Fd()), 0) == nil {
				runtime.UnlockOSThread()
			}
			return err
		}()
	}()
	return <-done
}
