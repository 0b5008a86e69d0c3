package engine

import (
	"fmt"
	"hash/fnv"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// Reads returns a number that changes whenever the sandbox's processes may have read from a disk, if that can be
// had quickly. They must be stopped. A zombie's reads show nowhere, nor do those of a process that was never
// waited for. So it also changes when one has ended, or when an id has been handed out.
func Reads(s *sandbox.Sandbox) (n uint64, known bool) {
	var r kernel.Reader
	lastPid := r.LastPid(r.Task(s.Pid(), 0))
	if r.Err != nil {
		return 0, false
	}
	readers, known := s.Cgroup().Readers()
	sum := fnv.New64a()
	_, _ = fmt.Fprint(sum, lastPid, readers)
	return sum.Sum64(), known
}
