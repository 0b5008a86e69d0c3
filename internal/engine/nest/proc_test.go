package nest_test

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/mounts"
)

// A worker of version 6 would restore that mount, and then refuse every checkpoint and move.
func TestNoProcGetsTheBootIDWhileVersion6Runs(t *testing.T) {
	t.Parallel()
	withRealTmpfs(t).Start("unshare", "-Urmpf", "--mount-proc=/mnt", "sh", "-c", "test -e /mnt/1 && ! grep ' /mnt/sys/' /proc/self/mountinfo").Succeed()
}

// The cut finds the mounts that a worker leaves if it dies in that call.
func TestARestoreOpensNoBareProcToASandbox(t *testing.T) {
	t.Parallel()
	a := newActor(t)
	out := a.Start(inBubblewrap("printf inner >/proc/$$/comm; echo ready; read a; test ! -e /proc/fs/nfsd/proc")...)
	out.Expect("ready\n")
	threads, err := a.Sandbox.Cgroup().Threads()
	if err != nil {
		t.Fatal(err)
	}
	shell := threads[slices.IndexFunc(threads, func(tid pidns.HostPID) bool {
		name, _ := os.ReadFile(hostproc.Path(tid, "comm"))
		return string(name) == "inner\n"
	})]
	func() {
		open := func(name string) int {
			fd, err := unix.Open(hostproc.Path(shell, name), unix.O_CLOEXEC, 0)
			if err != nil {
				t.Fatal(err)
			}
			return fd
		}
		proc := mounts.Proc{Namespace: open("ns/mnt"), Root: open("root/proc")}
		defer unix.Close(proc.Namespace)
		defer unix.Close(proc.Root)
		if err := proc.WithoutCovers(a.Sandbox, func() error { a.Cut(); return nil }); err != nil {
			t.Fatal(err)
		}
	}()
	a.Failover()
	out.Send("\n")
	out.Succeed()
}
