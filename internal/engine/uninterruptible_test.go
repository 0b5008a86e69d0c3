package engine_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/policy"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// expectPutOff passes over stops that a busy host has made too slow to get that far.
func expectPutOff(t *testing.T, a *enginetest.Actor, reason string) {
	t.Helper()
	must(t, tracee.Prepare())
	var err error = obstacle.SlowStop
	for began := time.Now(); errors.Is(err, obstacle.SlowStop) && time.Since(began) < a.Timeout; {
		var group *tracee.Group
		if group, err = tracee.Stop(t.Context(), a.Sandbox.Pid(), tracee.Options{Limit: policy.FirstLimit}); err == nil {
			_, err = group.Release()
		}
	}
	if !errors.Is(err, obstacle.Busy) || !strings.Contains(err.Error(), reason) {
		t.Errorf("want a stop that is put off for %q, got %v", reason, err)
	}
}

func TestACutWaitsForALingeringClose(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/uninterruptible.c", "linger")
	out.Expect("begun")
	expectPutOff(t, a, "lingers")
	out.Send("x")
	out.Succeed()
	a.Cut()
}

func TestARequestedCutEndsALingeringClose(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.StartC("testdata/uninterruptible.c", "linger").Expect("begun")
	if _, err := a.TryCut(engine.CutOptions{}, true); err != nil {
		t.Fatal(err)
	}
}

func needCores(t *testing.T) {
	t.Helper()
	needKernel(t)
	var limit unix.Rlimit
	if pattern, _ := os.ReadFile("/proc/sys/kernel/core_pattern"); !bytes.HasPrefix(pattern, []byte("core")) || unix.Getrlimit(unix.RLIMIT_CORE, &limit) != nil || limit.Max < 1<<30 {
		t.Skip("this host writes no cores to the working directory")
	}
}

// The parent reaps its child only when it is told to.
func TestAStopGivesAParentTimeToReapACoreDump(t *testing.T) {
	t.Parallel()
	needCores(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/uninterruptible.c", "unreaped")
	out.Expect("begun")
	expectPutOff(t, a, "has just written a core dump")
	a.Cut()
	out.Send("x")
	out.Succeed()
}

func TestACutWaitsForACoreDump(t *testing.T) {
	t.Parallel()
	needCores(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/uninterruptible.c", "dump")
	out.Expect("begun")

	// The dump waits for as long as the volume is frozen.
	const freeze, thaw = 0xc0045877, 0xc0045878
	volume, err := os.Open(a.Volume.Path())
	if err == nil {
		defer volume.Close()
		err = unix.IoctlSetInt(int(volume.Fd()), freeze, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	release := sync.OnceValue(func() error { return unix.IoctlSetInt(int(volume.Fd()), thaw, 0) })
	defer release() //nolint:errcheck // It is checked below.
	out.Send("x")
	dumps := func(pid pidns.HostPID) bool {
		status, _ := hostproc.ReadFile(hostproc.Path(pid, "status"))
		return bytes.Contains(status, []byte("CoreDumping:\t1"))
	}
	for pids, began := []pidns.HostPID(nil), time.Now(); !slices.ContainsFunc(pids, dumps); time.Sleep(time.Millisecond) {
		if pids, err = a.Sandbox.Cgroup().Procs(); err != nil || time.Since(began) > a.Timeout {
			t.Fatalf("no dump begins: %v", err)
		}
	}
	expectPutOff(t, a, "core dump")
	if err := release(); err != nil {
		t.Fatal(err)
	}
	out.Succeed()
	a.Cut()
}
