package tracee_test

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestAFailedStopShortensNoWriteThatWaitsForALock(t *testing.T) {
	v := startVictim(t, "testdata/locked.c")
	_, tids := tracee.Walk(v.pid)
	splices := func(tid pidns.HostPID) bool {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", tid))
		return strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_SPLICE, " "))
	}
	for began := time.Now(); !slices.ContainsFunc(tids, splices); time.Sleep(time.Millisecond) {
		if time.Since(began) > enginetest.Timeout {
			t.Fatal("no thread holds the pipe")
		}
	}
	must(t, tracee.Prepare())
	time.AfterFunc(100*time.Millisecond, func() { _, _ = io.WriteString(v.input, "\n") })
	// Only on a busy machine is the lock free in time.
	if g, err := tracee.StopThread(t.Context(), v.pid, tracee.Options{Limit: time.Millisecond}); err == nil {
		_, err = g.Release()
		must(t, err)
	}
	v.expect("after the stop")
}
