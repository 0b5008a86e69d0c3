package fence

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
)

// An actor's splice or sendfile keeps its pipe locked while it waits, and not even SIGKILL ends a worker's read of that pipe.
// A living worker interrupts the call itself. For a dying one the watchdog must, or no successor could start.

// freeDyingWorker returns once the process worker, which started this one, has ended.
func freeDyingWorker(worker int, table *ebpf.Map) {
	for ; os.Getppid() == worker; time.Sleep(checkEvery) {
		if !dying(worker) {
			continue
		}
		actors, _ := readTable(table) // The watchdog's own loop reports a failure.
		var tids []pidns.HostPID
		for _, e := range actors {
			tids = append(tids, splicing(filepath.Dir(e.freezer()))...)
		}
		if len(tids) > 0 && os.Getppid() == worker {
			interrupt(tids)
		}
	}
}

// dying reports whether the first thread of a process has ended, or would if it could.
func dying(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "\nSigPnd:")
	var pending uint64
	_, _ = fmt.Sscanf(rest, "%x", &pending)
	return strings.Contains(string(status), "\nState:\tZ") || pending&(1<<(unix.SIGKILL-1)) != 0
}

// splicing lists the threads of a cgroup that wait in splice, or in a sendfile to a pipe.
func splicing(cgroup string) []pidns.HostPID {
	return slices.DeleteFunc(threadsOf(cgroup), func(tid pidns.HostPID) bool { return !mayHoldAPipe(tid) })
}

func threadsOf(cgroup string) (tids []pidns.HostPID) {
	threads, _ := os.ReadFile(filepath.Join(cgroup, "cgroup.threads"))
	for name := range strings.FieldsSeq(string(threads)) {
		if tid, err := pidns.Parse[pidns.HostPID](name); err == nil {
			tids = append(tids, tid)
		}
	}
	return tids
}

// mayHoldAPipe leaves out other calls of sendfile, which a stop would shorten. One to a pipe returns after its first bytes anyway.
func mayHoldAPipe(tid pidns.HostPID) bool {
	call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", tid))
	var number int
	var out uint64
	if _, err := fmt.Sscanf(string(call), "%d %v", &number, &out); err != nil || number != unix.SYS_SENDFILE {
		return err == nil && number == unix.SYS_SPLICE
	}
	target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", tid, uint32(out)))
	return strings.HasPrefix(target, "pipe:")
}

// interrupt stops threads for a moment, after which they make their calls again.
// The end of the tracing thread lets them go in whatever state they are, with any signal that they have taken.
func interrupt(tids []pidns.HostPID) {
	const moment = 20 * time.Millisecond
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if unix.Gettid() == unix.Getpid() { // That thread never ends.
			defer runtime.UnlockOSThread()
			interrupt(tids)
			return
		}
		for _, tid := range tids {
			if unix.PtraceSeize(int(tid)) == nil {
				_ = unix.PtraceInterrupt(int(tid)) // It may have ended.
			}
		}
		time.Sleep(moment)
	}()
	<-done
}
