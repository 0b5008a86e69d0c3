package engine

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cilium/ebpf/features"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
)

// An actor may hold more than a new node image allows. A restore then raises the host's setting, since otherwise the actor might run nowhere.

// hostLimits is where those settings are, and which of them bind a restore.
type hostLimits struct {
	dir         string
	pids, pipes bool
}

var localLimits = sync.OnceValue(func() hostLimits {
	const ownPidMaxSince = 6<<16 | 14<<8 // Each pid namespace has had one since.
	kernel, unknown := features.LinuxVersionCode()
	own, _ := hostproc.ReadStatus(pidns.Self()) // It has not gone.
	return hostLimits{"/proc/sys", unknown == nil && kernel < ownPidMaxSince, own.CapEffective&(1<<unix.CAP_SYS_RESOURCE) == 0}
})

// makeRoom raises each that is below what s holds.
func (h hostLimits) makeRoom(s *state) {
	const slack = 4096 // For the restore's own mappings and helpers, and the actor's next.
	var mappings, pid, pipe int
	for _, space := range s.Memory.Spaces {
		mappings = max(mappings, len(space.Mappings))
	}
	h.raise("vm/max_map_count", mappings, slack)
	if h.pipes {
		for _, p := range s.Descriptors.Pipes {
			pipe = max(pipe, p.Capacity)
		}
		h.raise("fs/pipe-max-size", pipe, 0)
	}
	if h.pids {
		for id := range s.Tasks.UsedIDs() {
			pid = max(pid, int(id))
		}
		if s.Tasks.Nested != nil {
			for _, inner := range s.Tasks.Nested.Pids {
				pid = max(pid, int(slices.Max(append([]int32{0}, inner.IDs...))))
			}
		}
		h.raise("kernel/pid_max", pid+1, slack)
	}
}

var raising sync.Mutex // Keeps one restore from lowering what another has raised.

func (h hostLimits) raise(name string, need, slack int) {
	raising.Lock()
	defer raising.Unlock()
	var has int
	path := filepath.Join(h.dir, name)
	text, _ := os.ReadFile(path) // The scan fails too.
	if _, err := fmt.Sscan(string(text), &has); err == nil && has < need {
		err = os.WriteFile(path, fmt.Append(nil, need+slack), 0) // The restore tells what it lacks.
		slog.Warn("an actor needs a higher setting of the host's", "setting", name, "was", has, "wanted", need+slack, "error", err)
	}
}
