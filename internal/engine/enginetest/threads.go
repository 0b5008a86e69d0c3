package enginetest

import (
	"fmt"
	"os"
	"strings"

	"github.com/stet-run/stet/internal/engine/hostproc"
)

// whereThreadsAre describes the actor's first threads, for the message of a wait that has timed out.
func (a *Actor) whereThreadsAre() string {
	if a.Sandbox == nil {
		return ""
	}
	var b strings.Builder
	tids, _ := a.Sandbox.Cgroup().Threads() // The sandbox may have ended, and so may each thread.
	for _, tid := range tids[:min(len(tids), 16)] {
		status, _ := hostproc.ReadStatus(tid)
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", tid))
		stack, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stack", tid))
		fmt.Fprintf(&b, "\nthread %d, in state %c: %+v\n%s%s", tid, status.State, status, call, stack)
	}
	return b.String()
}
