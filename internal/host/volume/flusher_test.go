package volume

import (
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestAServerNeverWaitsForWritebackToGetMemory(t *testing.T) {
	t.Parallel()
	if _, err := unix.PrctlRetInt(unix.PR_GET_IO_FLUSHER, 0, 0, 0, 0); err != nil {
		t.Skip("no CAP_SYS_RESOURCE")
	}
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_GETPID, 0, 0, 0); errno != 0 {
		t.Skip("built with cgo")
	}
	v, _ := newVolume(t, smallSize)
	threads, err := procfs.AllThreads(v.state.Pid)
	check(t, err)
	for _, thread := range threads {
		const noIO = 0x80000 // PF_MEMALLOC_NOIO
		if stat, err := thread.Stat(); err == nil && stat.Flags&noIO == 0 {
			t.Errorf("thread %d has the flags %#x", thread.PID, stat.Flags)
		}
	}
}

func TestALimitIsRefusedUnlessItsRiskIsAccepted(t *testing.T) {
	t.Setenv(riskVariable, "1")
	check(t, checkLimit(1<<30))
	t.Setenv(riskVariable, "")
	check(t, checkLimit(0))
	if checkLimit(1<<30) == nil {
		t.Error("a limit that can hang the machine is accepted")
	}
}
