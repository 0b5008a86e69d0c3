package engine_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/broker"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

// The settings are stand-ins, since no test may change the machine's.
func TestARestoreRaisesOnlyTheSettingsThatAreTooLowForIt(t *testing.T) {
	a := enginetest.New(t)
	a.Start("python3", "-uc", `import fcntl, mmap, os, threading
held = [mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, i % 2) for i in range(900)]
fcntl.fcntl(os.pipe()[1], fcntl.F_SETPIPE_SZ, 1 << 18)
for i in range(400): threading.Thread().start()
threading.Thread(target=input, args=["ready\n"]).start()`).Expect("ready\n")
	dir := t.TempDir()
	engine.WithSettingsIn(t, dir)
	needs := map[string]int{"vm/max_map_count": 900, "fs/pipe-max-size": 1 << 18, "kernel/pid_max": 400}
	for _, before := range []int{301, 1 << 20} {
		for name := range needs {
			path := filepath.Join(dir, name)
			must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, fmt.Append(nil, before), 0o600)))
		}
		a.Move()
		for name, need := range needs {
			text, err := os.ReadFile(filepath.Join(dir, name))
			must(t, err)
			if after, _ := strconv.Atoi(string(text)); after < need || before >= need && after != before {
				t.Errorf("%s went from %d to %s, and the actor needs %d", name, before, text, need)
			}
		}
	}
}

// The test takes the call, as the worker that died had.
func TestAnAbandonedAttachGoesOnWhereTheKernelDoesNotShowIt(t *testing.T) {
	engine.WithAbandonedCallsHidden(t)
	a := enginetest.New(t)
	out := a.StartC("testdata/abandoned.c")
	out.Expect("ready\n")
	a.Detach()
	init, err := unix.PidfdOpen(int(a.Sandbox.Pid()), 0)
	must(t, err)
	defer unix.Close(init)
	var listener *os.File
	for number := 0; listener == nil && number < 64; number++ {
		if link, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", a.Sandbox.Pid(), number)); link == "anon_inode:seccomp notify" {
			fd, err := unix.PidfdGetfd(init, number, 0)
			must(t, err)
			listener = os.NewFile(uintptr(fd), "listener")
		}
	}
	defer listener.Close()
	must(t, os.WriteFile(filepath.Join(a.Sandbox.Root(), "app/go"), nil, 0))
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		if _, err = unix.Poll([]unix.PollFd{{Fd: int32(listener.Fd()), Events: unix.POLLIN}}, int(enginetest.Timeout.Milliseconds())); err == nil {
			_, err = broker.Next(listener)
		}
	}
	must(t, err)
	a.Attach()
	out.Succeed()
}
