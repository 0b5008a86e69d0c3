//go:build known

package sandbox

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// What is not listed is hidden by whiteouts, which are written at the start.
func TestKnownANameThatTheHostAddsToEtcIsShown(t *testing.T) {
	c, etc := newConfig(t), t.TempDir()+"/etc"
	put(t, etc+"/services", "", 0o644)
	runtime.LockOSThread()
	check(t, unshareMounts())
	check(t, unix.Mount(etc, "/etc", "", unix.MS_BIND, ""))
	s := run(t, c, "true", "")
	put(t, "/etc/agent.conf", "SECRET", 0o644)
	if f, err := s.Open("/etc/agent.conf", unix.O_RDONLY); err == nil {
		f.Close()
		t.Error("the actor can read a file that is not on the list")
	}
}
