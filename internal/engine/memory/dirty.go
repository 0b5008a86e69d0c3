package memory

import (
	"time"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/pidns"
)

// Dirty returns about how many bytes of memory the running processes have written since the last cut.
func (t *Tracker) Dirty(pids []pidns.HostPID) (n uint64) {
	for _, pid := range t.unarmed(pids) {
		n += privateSize(pid)
	}
	began := time.Now()
	for _, s := range t.spaces {
		if s.uffd >= 0 && time.Since(began) < longestLook {
			vmas, _ := listMappings(s.tid, false) // A process may end at any time.
			n += s.heat.estimate(s.owed.Union(s.unprotected(anonymousAreas(vmas))))
		}
	}
	return n
}

// privateSize returns the bytes of a process's own memory, or 0 if it has gone.
func privateSize(pid pidns.HostPID) uint64 {
	proc, err := procfs.NewProc(int(pid))
	if err != nil {
		return 0
	}
	status, _ := proc.NewStatus()
	return status.RssAnon + status.VmSwap
}
