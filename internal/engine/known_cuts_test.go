//go:build known

package engine_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/nscall"
)

// A stock program under strace keeps two users' ids, and has no right to set them again.
func TestKnownSomeOrdinaryStatesAreNotSaved(t *testing.T) {
	needProgram(t, "strace")
	a := enginetest.New(t)
	a.Start("strace", "-o", "/dev/null", "setpriv", "--ruid", "1", "--euid", "2", "sh", "-pc", "echo ready; read -r _").Expect("ready\n")
	a.Cut()
}

// A pause's work grows with the crowd, so some size passes 100 ms on any host. Allocations count that work without a clock.
func TestKnownAPauseVisitsEachOfACrowd(t *testing.T) {
	const ample = 20_000
	for name, command := range map[string][]string{
		"threads": {"crowd.c", "1", "2000", "fidget"},
		"sockets": {"known.c", "sockets"},
	} {
		t.Run(name, func(t *testing.T) {
			a := enginetest.New(t)
			a.StartC("testdata/"+command[0], command[1:]...).Expect("ready\n")
			a.Cut()
			var before, after runtime.MemStats
			cut, err := a.TryCut(engine.CutOptions{Before: func(context.Context) error { runtime.ReadMemStats(&before); return nil }}, false)
			if runtime.ReadMemStats(&after); err != nil {
				t.Skip(err)
			} else if count := after.Mallocs - before.Mallocs; count > ample {
				t.Errorf("a cut allocates %d times, and pauses it for %v", count, cut.Pause)
			}
		})
	}
}

func TestKnownANewLimitOnProcessorTimeComesLate(t *testing.T) {
	enginetest.RunC(t, "testdata/known.c", "late_limit")
}

// The test holds the thread between the check of its descriptor and the rest of its write, as a busy host may.
func TestKnownTheRestOfATransferCanGoToAFileThatHasJustGotItsNumber(t *testing.T) {
	a := enginetest.New(t)
	out := a.StartC("testdata/known.c", "reused_number")
	out.Expect("ready\n")
	a.Cut()
	threads, err := a.Sandbox.Cgroup().Threads()
	must(t, err)
	writer := int(threads[slices.IndexFunc(threads, func(tid pidns.HostPID) bool {
		status, _ := hostproc.ReadStatus(tid)
		return status.Tgid != tid
	})])
	runtime.LockOSThread()
	must(t, errors.Join(unix.PtraceSeize(writer), unix.PtraceInterrupt(writer)))
	out.Send("\n")
	for regs := (unix.PtraceRegs{}); ; must(t, unix.PtraceSyscall(writer, 0)) {
		_, err := unix.Wait4(writer, nil, unix.WALL, nil)
		if err != nil || unix.PtraceGetRegs(writer, &regs) != nil || regs.Orig_rax == unix.SYS_EXIT {
			t.Skip("the write was not carried on")
		} else if regs.Orig_rax == unix.SYS_FSTAT && regs.Rax == 0 {
			break
		}
	}
	out.Send("\n")
	out.Expect("replaced\n")
	must(t, unix.PtraceDetach(writer))
	out.Succeed()
}

func TestKnownProcLocksListsTheHostsOFDLocks(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "locked"))
	must(t, err)
	defer file.Close()
	must(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: 123456789, Len: 1}))
	if strings.Contains(enginetest.New(t).Run("cat", "/proc/locks", "/proc/locks", "/proc/locks"), "123456789") { // One reading can skip a line.
		t.Error("an actor sees the range of a lock on the host")
	}
}

// The new sandbox's network stands in for a host without IPv6.
func TestKnownAnActorWithAnIPv6SocketNeedsAHostWithIPv6(t *testing.T) {
	a := enginetest.New(t)
	a.Start("python3", "-uc", `import socket; s = socket.create_server(("::1", 0), family=socket.AF_INET6); c = socket.create_connection(s.getsockname()[:2]); input("ready\n")`).Expect("ready\n")
	a.Cut()
	a.Reboot()
	if err := nscall.InNamespace(a.Sandbox, "net", func() error { return os.WriteFile("/proc/sys/net/ipv6/conf/lo/disable_ipv6", []byte("1"), 0) }); err != nil {
		t.Skip(err)
	}
	must(t, a.Tree.Restore(t.Context(), a.Last.State, a.Store))
}

func TestKnownAThreadAtItsExitEventIsNotSaved(t *testing.T) {
	enginetest.RunC(t, "testdata/events.c", "exit", "attach")
}

func TestKnownARestoredGDBCannotOpenANewExecutable(t *testing.T) {
	needProgram(t, "gdb")
	a := enginetest.New(t)
	a.Install("/app/family", enginetest.CompileC(t, "testdata/family.c", "-g", "-O0"))
	out := a.Start("gdb", "-q", "-nx", "./family")
	out.Send("break spawned\nrun\n")
	out.Expect("spawned (")
	held, err := os.Open(hostproc.Path(a.Sandbox.Pid(), "ns/mnt")) // So the next cannot get its number.
	must(t, err)
	defer held.Close()
	a.Move()
	debugThrough(t, a, out, [][2]string{{"continue", "exited with code 07"}})
}

func TestKnownACutTakesAnEventsMessageAway(t *testing.T) {
	enginetest.RunC(t, "testdata/events.c", "late_message", "attach")
}
