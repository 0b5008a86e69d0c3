package volume

import (
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/cgroup"
)

// protect tells the kernel that this process is a disk. When it is short of memory it then never waits for a volume's
// pages to be written, which only it can do, and is the last to be killed. Both need CAP_SYS_RESOURCE.
func protect() {
	_, _, _ = syscall.AllThreadsSyscall6(unix.SYS_PRCTL, unix.PR_SET_IO_FLUSHER, 1, 0, 0, 0, 0) // Later threads inherit it.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("-999"), 0)
}

// riskVariable, if it is 1, lets a worker run under a memory limit of cgroup version 1.
// It is off because reaching the limit can hang the machine. Set it only in a container
// whose limit you cannot change, and which is far above what the worker and its actors use. See
// journal/bugs/guards-memory-limit-deadlock.md.
const riskVariable = "STET_UNDER_MEMORY_LIMIT"

// CheckLimits returns an error if the caller's block servers could deadlock. Under a memory limit of
// cgroup version 1, whoever needs memory waits for pages that are being written. To protect a server
// is not enough, as its writes queue behind reads that wait for the caller to fetch a block.
func CheckLimits() error { return checkLimit(cgroup.LegacyLimitAbove()) }

func checkLimit(limit int64) error {
	if limit > 0 && os.Getenv(riskVariable) != "1" {
		return fmt.Errorf("a cgroup of version 1 holds the worker and its actors to %d MiB, and "+
			"reaching that limit can hang the machine (%s=1 accepts that risk)", limit>>20, riskVariable)
	}
	return nil
}
