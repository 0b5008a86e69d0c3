package nscall

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/sandbox"
)

// InNamespace runs f on a thread that has joined the sandbox's "net" or "ipc" namespace.
func InNamespace(sb *sandbox.Sandbox, name string, f func() error) error {
	inner, err := sb.Namespace(name)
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
